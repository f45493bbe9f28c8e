// A client that trusts the genesis and no endpoint. A faulty endpoint costs time, never a wrong answer.

import { check, checkBody, computeTransactionId, normalizeHash } from "./encoding.js";
import { ApiError, Attempt, fetchJson, MAX_RESPONSE_BYTES, readEvents } from "./http.js";
import type { Finality, Genesis, Level, Transaction, TransactionProof } from "./types.js";
import { Verifier } from "./verifier.js";

const RETRY_DELAY_MS = 200;
const DEFAULT_MAX_BLOCK_BYTES = 2 << 20;
/** An upper bound on the JSON size of a block body, relative to its binary size. */
const MAX_JSON_EXPANSION = 6;
const PERMANENT_CODES = ["invalid_request", "expired", "too_large"];

export interface ClientOptions {
  /** The timeout of one request to one endpoint, including a wait for finality. Default 4,000. */
  requestTimeoutMs?: number;
  /** How long a stream may deliver no byte. Validators send a heartbeat every second. Default 2,000. */
  heartbeatTimeoutMs?: number;
  /** How far a stream may fall behind the block schedule before the next endpoint is tried. Default 2,000. */
  maxStreamLagMs?: number;
  /** Called each time that the client leaves an endpoint. */
  onFailover?: (endpoint: string, error: unknown) => void;
}

export interface FollowOptions {
  level?: Level;
  /** The first height, which may be in the future. The default is the latest. */
  fromHeight?: number;
  /** The `block_hash` of the block before `fromHeight`, when resuming. */
  parentHash?: string;
  signal?: AbortSignal;
}

export interface Served<T> {
  value: T;
  endpoint: string;
}

function sleep(delayMs: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, delayMs));
}

export class Client {
  readonly verifier: Verifier;
  readonly #genesis: Genesis;
  readonly #endpoints: string[];
  readonly #options: ClientOptions;
  #preferredIndex = 0;

  constructor(genesis: Genesis, endpoints: string[], options: ClientOptions = {}) {
    if (endpoints.length === 0) throw new RangeError("at least one endpoint is required");
    this.verifier = new Verifier(genesis);
    this.#genesis = genesis;
    this.#endpoints = endpoints.map((endpoint) => new URL(endpoint).href.replace(/\/+$/, ""));
    this.#options = options;
  }

  /**
   * Returns the transaction's verified proof. Every retry sends the same payload and expiry, so the chain includes
   * it at most once. After an error the transaction may still be final.
   */
  submit(
    transaction: Transaction,
    level: Level = "full",
    timeoutMs = 15_000,
  ): Promise<Served<TransactionProof>> {
    const id = computeTransactionId(transaction);
    const body = JSON.stringify({ payload: transaction.payload, expires_at_ms: transaction.expires_at_ms });
    return this.#requestAny(timeoutMs, async (endpoint, signal) => {
      const init = { method: "POST", headers: { "content-type": "application/json" }, body, signal };
      const proof = await fetchJson<TransactionProof>(`${endpoint}/v1/transactions?wait=${level}`, init);
      this.verifier.verifyTransaction(proof, id, level);
      return proof;
    });
  }

  /** Returns the transactions of `finality`, which the caller has obtained from this client or verified itself. */
  getTransactions({ header }: Finality, timeoutMs = 15_000): Promise<Served<Transaction[]>> {
    const maxBodyBytes = this.#genesis.parameters?.max_block_bytes ?? DEFAULT_MAX_BLOCK_BYTES;
    const maxBytes = MAX_JSON_EXPANSION * maxBodyBytes + MAX_RESPONSE_BYTES;
    return this.#requestAny(timeoutMs, async (endpoint, signal) => {
      const url = `${endpoint}/v1/blocks/${header.height}`;
      const block = await fetchJson<{ transactions: Transaction[] }>(url, { signal }, maxBytes);
      return checkBody(block.transactions, header);
    });
  }

  /**
   * Yields verified finality objects at consecutive heights, and retries until `signal` aborts. It throws if a
   * certified block has an unexpected parent: either `parentHash` is wrong, or more than f validators are faulty.
   */
  async *follow(options: FollowOptions = {}): AsyncGenerator<Served<Finality>, never> {
    const { level = "full", fromHeight, signal } = options;
    if (fromHeight !== undefined && !(Number.isSafeInteger(fromHeight) && fromHeight >= 1)) {
      throw new RangeError(`fromHeight must be a positive integer, not ${fromHeight}`);
    }
    let parentHash = options.parentHash ?? (fromHeight === 1 ? this.#genesis.chain_id : undefined);
    for await (const served of this.#readConsecutive(level, fromHeight, signal)) {
      const { header, block_hash } = served.value;
      const actual = normalizeHash("parent_hash", header.parent_hash);
      const isLinked = parentHash === undefined || actual === normalizeHash("parentHash", parentHash);
      check(
        isLinked,
        `the certified block at height ${header.height} has parent_hash ${actual}, expected ${parentHash}`,
      );
      parentHash = block_hash;
      yield served;
    }
    throw signal?.reason;
  }

  /** Ends only when `signal` aborts. */
  async *#readConsecutive(level: Level, fromHeight: number | undefined, signal: AbortSignal | undefined) {
    const { heartbeatTimeoutMs = 2000, maxStreamLagMs = 2000 } = this.#options;
    const intervalMs = this.#genesis.block_interval_ms;
    let nextHeight = fromHeight;
    for (let index = this.#preferredIndex; !signal?.aborted; index++) {
      const [endpoint, attempt] = [this.#getEndpoint(index), new Attempt(signal)];
      const start = nextHeight === undefined ? "" : `&from_height=${nextHeight}`;
      const url = `${endpoint}/v1/finality/stream?level=${level}${start}`;
      const events = readEvents<Finality>(url, attempt.signal, heartbeatTimeoutMs);
      try {
        // `lagMs` accumulates, which also exposes an endpoint that delivers steadily, but slower than the chain.
        for (let lagMs = 0; ;) {
          const startMs = performance.now();
          attempt.startTimeout(Math.ceil(intervalMs + maxStreamLagMs - lagMs), "no block");
          const finality: Finality = (await events.next()).value;
          attempt.stopTimeout();
          lagMs = Math.max(0, lagMs + performance.now() - startMs - intervalMs);
          this.verifier.verifyFinality(finality, level);
          const { height } = finality.header;
          check(
            height === (nextHeight ?? height),
            `expected height ${nextHeight}, received height ${height}`,
          );
          nextHeight = height + 1;
          yield { value: finality, endpoint };
          // Buffered events resolve as microtasks, which would block the event loop for a whole replay.
          await sleep(0);
          signal?.throwIfAborted();
        }
      } catch (error) {
        if (!signal?.aborted) this.#leaveEndpoint(index, error);
      } finally {
        attempt.close();
      }
      await sleep(RETRY_DELAY_MS);
    }
  }

  #getEndpoint(index: number): string {
    return this.#endpoints[index % this.#endpoints.length] as string;
  }

  #leaveEndpoint(index: number, error: unknown): void {
    this.#preferredIndex = (index + 1) % this.#endpoints.length;
    this.#options.onFailover?.(this.#getEndpoint(index), error);
  }

  /** Tries the endpoints in turn until one succeeds, `timeoutMs` passes, or all that answer reject the request. */
  async #requestAny<T>(
    timeoutMs: number,
    request: (endpoint: string, signal: AbortSignal) => Promise<T>,
  ): Promise<Served<T>> {
    const [deadlineMs, errors] = [performance.now() + timeoutMs, new Map<string, unknown>()];
    for (
      let index = this.#preferredIndex, attemptCount = 1;
      performance.now() < deadlineMs;
      index++, attemptCount++
    ) {
      const [endpoint, attempt] = [this.#getEndpoint(index), new Attempt(undefined)];
      const remainingMs = Math.ceil(deadlineMs - performance.now());
      attempt.startTimeout(Math.min(this.#options.requestTimeoutMs ?? 4000, remainingMs), "no response");
      try {
        return { value: await request(endpoint, attempt.signal), endpoint };
      } catch (error) {
        errors.set(endpoint, error);
        this.#leaveEndpoint(index, error);
      } finally {
        attempt.close();
      }
      if (attemptCount % this.#endpoints.length > 0) continue;
      const refusals = [...errors.values()].filter((error) => error instanceof ApiError);
      if (refusals.length > 0 && refusals.every(({ code }) => PERMANENT_CODES.includes(code))) break;
      await sleep(RETRY_DELAY_MS);
    }
    const details = [...errors].map(([endpoint, error]) => `; ${endpoint}: ${error}`).join("");
    throw new AggregateError(errors.values(), `no endpoint gave a verified answer${details}`);
  }
}
