// Submission. Every retry sends the same payload and expiry, so the chain includes it at most once.

import { computeTransactionId, decodeHex, normalizeHash } from "./encoding.js";
import { PrunedError, type Served } from "./endpoints.js";
import { type Endpoint, getErrorCode } from "./http.js";
import { OutcomeSearch } from "./outcome.js";
import { SubmissionPolicy } from "./overload.js";
import type { Reader } from "./reader.js";
import type { Finality, Level, Outcome, Transaction, TransactionProof } from "./types.js";

/** Verified: no block holds the transaction, and none ever will. It is safe to submit it with a new expiry. */
export class NeverIncludedError extends Error {
  override name = "NeverIncludedError";
  /** `clockLagMs` is positive if the transaction has expired although the local clock is before its expiry. */
  constructor(
    readonly height: number,
    readonly clockLagMs = 0,
  ) {
    const cause = clockLagMs > 0 ? `; the local clock is at least ${clockLagMs} ms behind the chain` : "";
    super(
      `never_included: no block holds the transaction, and its expiry passed before height ${height}${cause}`,
    );
  }
}

const MAX_PAYLOAD_BYTES = 65_536;
const REJECTION_CODES: unknown[] = ["wrong_chain", "invalid_request", "too_large"];

/** Throws if the payload is too large. */
export function decodePayload({ payload }: Transaction): Uint8Array {
  const bytes = decodeHex("payload", payload);
  if (bytes.length > MAX_PAYLOAD_BYTES)
    throw new RangeError(
      `too_large: the payload has ${bytes.length} bytes, and the limit is ${MAX_PAYLOAD_BYTES}`,
    );
  return bytes;
}

function isRejection(error: unknown): boolean {
  return REJECTION_CODES.includes(getErrorCode(error));
}

/** Whether `error` is the refusal of the query parameter `chain_id`, and not the log of a CheckTx. */
function isUnknownParameter(error: unknown): boolean {
  if (getErrorCode(error) !== "invalid_request") return false;
  return (
    String(error).includes("unknown field `chain_id`") && !String(error).includes("the application rejected")
  );
}

/**
 * An older validator, which knows no `chain_id`, would ignore it in the body, but refuses the query parameter. Its chain
 * id is then read from its first block, and the transaction is sent again only if that matches.
 */
async function postTransaction(
  reader: Reader,
  endpoint: Endpoint,
  { payload, expires_at_ms }: Transaction,
  level: Level,
  signal: AbortSignal,
): Promise<TransactionProof> {
  const { genesis, timing } = reader;
  const chainId = normalizeHash("chain_id", genesis.chain_id);
  const body = JSON.stringify({ payload, expires_at_ms, chain_id: chainId });
  const path = `/v1/transactions?wait=${level}&timeout_ms=${timing.waitTimeoutMs}`;
  const options = { body, timeoutMs: timing.waitTimeoutMs, signal };
  try {
    return await endpoint.fetchJson(`${path}&chain_id=${chainId}`, options);
  } catch (error) {
    if (!isUnknownParameter(error)) throw error;
  }
  const first = await endpoint.fetchJson<Finality>("/v1/finality/1?level=preliminary", { signal });
  reader.checkSameChain(first?.header?.parent_hash);
  return endpoint.fetchJson(path, options);
}

export async function submitTransaction(
  reader: Reader,
  transaction: Transaction,
  level: Level,
  timeoutMs: number | undefined,
): Promise<Served<TransactionProof>> {
  const id = computeTransactionId(transaction);
  decodePayload(transaction);
  // A later rejection does not undo an attempt that may have passed the transaction on. Even a 503 may end a wait.
  let mayBeSubmitted = false;
  // No rejection is verified, so it takes those of all endpoints.
  const isPermanent = (errors: unknown[]) => !mayBeSubmitted && errors.every(isRejection);
  // It returns an error that no retry cures.
  const submit = async (endpoint: Endpoint, signal: AbortSignal): Promise<Served<Outcome> | Error> => {
    try {
      const post = () => postTransaction(reader, endpoint, transaction, level, signal);
      const answer = await reader.endpoints.overloads.runAttempt(endpoint, post).catch((error) => {
        mayBeSubmitted ||= !isRejection(error) && getErrorCode(error) !== "overloaded";
        throw error;
      });
      const proof = await reader.checkProof(endpoint, answer, id, level, signal);
      return { value: { ...proof, outcome: "included" }, endpoint: endpoint.url };
    } catch (error) {
      // Validators forget an id soon after its expiry, but the blocks remain, and they are served without a quorum.
      if (getErrorCode(error) !== "expired" && transaction.expires_at_ms >= Date.now()) throw error;
      const search = new OutcomeSearch(reader, id, transaction.expires_at_ms, level, signal);
      const outcome = await search
        .getOutcomeIfExpired()
        .catch((cause) => (cause instanceof PrunedError ? cause : undefined));
      if (!outcome) throw error;
      return outcome;
    }
  };
  const { endpoints, timing } = reader;
  // A correct endpoint answers within `waitTimeoutMs`, but a faulty one can chain further requests to its answer.
  const [hedgeMs, policy] = [timing.waitTimeoutMs, new SubmissionPolicy(endpoints.overloads)];
  const options = { ...endpoints.buildRetryOptions(timeoutMs), isPermanent, hedgeMs, policy };
  const result = (await endpoints.requestAny(submit, options)).value;
  if (result instanceof Error) throw result;
  const { value, endpoint } = result;
  if (value.outcome !== "included") {
    throw new NeverIncludedError(
      value.height,
      Date.now() < transaction.expires_at_ms ? reader.getClockLagMs() : 0,
    );
  }
  return { value: { id, index: value.index, path: value.path, finality: value.finality }, endpoint };
}
