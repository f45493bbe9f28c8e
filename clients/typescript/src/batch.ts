// Submission of many transactions in one request.

import { concatBytes } from "@noble/hashes/utils.js";
import { check, computeTransactionId, encodeInteger, normalizeHash } from "./encoding.js";
import type { Served } from "./endpoints.js";
import { ApiError, type Endpoint, getErrorCode } from "./http.js";
import { SubmissionPolicy } from "./overload.js";
import type { Reader } from "./reader.js";
import { decodePayload } from "./submit.js";
import type { Transaction } from "./types.js";

const MAX_BATCH_LENGTH = 4096;
const MAX_BATCH_BYTES = 1 << 20;
const MAX_BATCH_RESPONSE_BYTES = 2 << 20;
/** `expires_at_ms:u64 | payload_length:u32` precedes each payload. */
const ENTRY_HEADER_BYTES = 12;

/** The codes of a response, and those of a connection in Node.js, after which nothing of the batch was passed on. */
const REFUSAL_CODES: unknown[] = [
  "overloaded",
  "syncing",
  "no_quorum",
  "wrong_chain",
  "invalid_request",
  "too_large",
  "not_found",
];
const CONNECT_CODES: unknown[] = ["ECONNREFUSED", "ENOTFOUND"];

/**
 * `error` is the endpoint's unverified refusal. Without it, the transaction is accepted or final. With the code `timeout`
 * its outcome is unknown, as for each one that the serving endpoint refuses after another may have received the batch. A
 * browser can never exclude that. The refusal is then the error's `cause`.
 */
export interface BatchResult {
  id: string;
  error?: ApiError;
}

/** Cuts `transactions` into the longest runs that `submitBatch` takes. */
export function splitBatches(transactions: Transaction[]): Transaction[][] {
  const batches: Transaction[][] = [];
  let [batch, batchBytes] = [[] as Transaction[], Infinity];
  for (const transaction of transactions) {
    const byteCount = ENTRY_HEADER_BYTES + decodePayload(transaction).length;
    if (batch.length === MAX_BATCH_LENGTH || batchBytes + byteCount > MAX_BATCH_BYTES) {
      [batch, batchBytes] = [[], 0];
      batches.push(batch);
    }
    batch.push(transaction);
    batchBytes += byteCount;
  }
  return batches;
}

function encodeEntry(transaction: Transaction): Uint8Array {
  const payload = decodePayload(transaction);
  const expiry = encodeInteger("expires_at_ms", transaction.expires_at_ms, 8);
  return concatBytes(expiry, encodeInteger("payload_length", payload.length, 4), payload);
}

/**
 * A browser repeats a request whose response is lost, and shows only the answer to the copy. That may come from another
 * process, so no refusal shows that the original was refused too.
 */
function mayRepeatRequests(): boolean {
  return !globalThis.process?.versions?.node;
}

function isRefusal(error: unknown): boolean {
  if (mayRepeatRequests()) return false;
  const cause = error instanceof TypeError ? (error.cause as { code?: unknown } | undefined) : undefined;
  return REFUSAL_CODES.includes(getErrorCode(error)) || CONNECT_CODES.includes(cause?.code);
}

function markUnknown({ id, error }: BatchResult): BatchResult {
  if (!error) return { id };
  if (error.code === "expired" || error.code === "timeout") return { id, error };
  const message = `an earlier request may have passed it on, and this one got ${error.message}`;
  return { id, error: Object.assign(new ApiError("timeout", message), { cause: error }) };
}

export async function submitBatch(
  reader: Reader,
  transactions: Transaction[],
): Promise<Served<BatchResult[]>> {
  const body = transactions.length <= MAX_BATCH_LENGTH && concatBytes(...transactions.map(encodeEntry));
  if (!body || body.length > MAX_BATCH_BYTES) {
    throw new RangeError(
      `too_large: a batch has at most ${MAX_BATCH_LENGTH} transactions and ${MAX_BATCH_BYTES} bytes: use splitBatches`,
    );
  }
  const ids = transactions.map(computeTransactionId);
  const path = `/v1/transactions/batch?chain_id=${normalizeHash("chain_id", reader.genesis.chain_id)}`;
  // The attempts that may have passed a transaction on.
  let attemptCount = 0;
  const { overloads } = reader.endpoints;
  const submit = async (endpoint: Endpoint, signal: AbortSignal): Promise<BatchResult[]> => {
    attemptCount++;
    const options = { body, maxBytes: MAX_BATCH_RESPONSE_BYTES, signal };
    const answers = await endpoint
      .fetchJson<{ id: string; error?: unknown }[]>(path, options)
      .catch((error) => {
        if (isRefusal(error)) attemptCount--;
        throw error;
      });
    check(Array.isArray(answers) && answers.length === ids.length, `expected ${ids.length} results`);
    const results = ids.map((id, index): BatchResult => {
      const answer = answers[index];
      if (answer?.error) return { id, error: endpoint.convertError(answer.error) };
      check(normalizeHash("id", answer?.id as string) === id, `expected id ${id} at index ${index}`);
      return { id };
    });
    const pending = transactions.filter(
      (_, index) => (results[index]?.error?.code ?? "timeout") === "timeout",
    );
    if (pending.length > 0 && !signal.aborted)
      overloads.pinEndpoint(endpoint, Math.max(...pending.map(({ expires_at_ms }) => expires_at_ms)));
    return results;
  };
  const policy = new SubmissionPolicy(overloads, overloads.getPinned());
  const served = await reader.endpoints.requestAny(submit, { policy });
  return attemptCount > 1 || mayRepeatRequests()
    ? { ...served, value: served.value.map(markUnknown) }
    : served;
}
