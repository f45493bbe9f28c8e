// A client that trusts the genesis and no endpoint. A faulty endpoint costs time, never a wrong answer.

import { ApplicationReader } from "./application.js";
import { type BatchResult, submitBatch } from "./batch.js";
import { type BlockRange, ReadAhead, readBlockRange } from "./block-range.js";
import {
  computeBlockHash,
  computeTransactionId,
  encodeInteger,
  normalizeHash,
  normalizeHeader,
  normalizeHex,
} from "./encoding.js";
import type { FailoverListener, Served } from "./endpoints.js";
import { type FollowOptions, followChain } from "./follow.js";
import { Progress } from "./http.js";
import { OutcomeSearch } from "./outcome.js";
import { Reader } from "./reader.js";
import { ExecutionFailedError, SUCCESS_CODE } from "./result.js";
import { submitTransaction } from "./submit.js";
import type { TimeoutOptions } from "./timing.js";
import type {
  FinalHeader,
  Finality,
  Genesis,
  Level,
  Outcome,
  Query,
  QueryResponse,
  ResultProof,
  Status,
  Transaction,
  TransactionProof,
} from "./types.js";
import type { Verifier } from "./verifier.js";

/** The timeouts hold for the default genesis. A longer `block_interval_ms` or `max_delay_ms` adds to them. */
export interface ClientOptions extends TimeoutOptions {
  /** Called each time that the client leaves an endpoint. */
  onFailover?: FailoverListener;
}

export class Client {
  readonly verifier: Verifier;
  readonly #reader: Reader;

  /**
   * Throws unless `genesis` matches its `chain_id`. With a compact one, the first proof of level preliminary or saved in
   * epoch 0 downloads the complete genesis, which authenticates the vote keys.
   *
   * Credentials in a URL are sent as basic authentication, and appear in no result or error.
   */
  constructor(genesis: Genesis, endpoints: string[], options: ClientOptions = {}) {
    this.#reader = new Reader(genesis, endpoints, options);
    this.verifier = this.#reader.verifier;
  }

  /**
   * Returns a transaction that expires in 60 s, or in up to 115 s on a slow chain. Store it before submitting it.
   * If verified blocks have shown that the local clock is slow, that time counts from theirs.
   */
  createTransaction(payload: string): Transaction {
    return {
      payload,
      expires_at_ms: Date.now() + this.#reader.getClockLagMs() + this.#reader.timing.lifetimeMs,
    };
  }

  /**
   * Returns the transaction's verified proof, however long ago it became final. Only a `NeverIncludedError` proves
   * that it was left out: after any other error it may be final.
   */
  submit(
    transaction: Transaction,
    level: Level = "full",
    timeoutMs?: number,
  ): Promise<Served<TransactionProof>> {
    return submitTransaction(this.#reader, transaction, level, timeoutMs);
  }

  /**
   * Submits up to 4,096 transactions of up to 1 MiB together, as `splitBatches` returns them, without waiting for
   * finality. After an `overloaded` result no later transaction has entered the pool, so resending from there keeps the order.
   * If the call throws, only `getOutcome` shows that one was left out.
   *
   * The order holds at one endpoint. So until its accepted transactions have expired, the client leaves that only if it
   * fails, and not after a 429. After a change of `endpoint`, resend what is not final.
   */
  submitBatch(transactions: Transaction[]): Promise<Served<BatchResult[]>> {
    return submitBatch(this.#reader, transactions);
  }

  /**
   * Returns the proof that the transaction has executed with code 0, certified by a block of `level` or higher. Any other
   * code throws `ExecutionFailedError`. The other errors are those of `submit`.
   */
  async submitAndExecute(
    transaction: Transaction,
    level: Level = "full",
    timeoutMs?: number,
  ): Promise<Served<ResultProof>> {
    this.#checkApplication();
    const startMs = performance.now();
    // Level full precedes the result too, and saves the download of the complete genesis.
    const firstLevel = this.verifier.hasUncheckedVoteKeys ? "full" : "preliminary";
    const { header } = (await this.submit(transaction, firstLevel, timeoutMs)).value.finality;
    const remainingMs = timeoutMs && Math.max(1, timeoutMs - (performance.now() - startMs));
    const served = await this.waitForResult(transaction, header.height, level, remainingMs);
    if (served.value.code !== SUCCESS_CODE) throw new ExecutionFailedError(served.value);
    return served;
  }

  /** Returns the verified result, with any code, of a transaction in the block at `height`. */
  async waitForResult(
    transaction: Transaction,
    height: number,
    level: Level = "full",
    timeoutMs?: number,
  ): Promise<Served<ResultProof>> {
    this.#checkApplication();
    const id = computeTransactionId(transaction);
    const { endpoints, timing } = this.#reader;
    return endpoints.download(
      (endpoint, signal, isRace) =>
        new ApplicationReader(this.#reader, endpoint, signal).fetchResult(id, height, level, !isRace),
      { ...endpoints.buildRetryOptions(timeoutMs), hedgeMs: timing.resultHedgeMs },
    );
  }

  /**
   * Returns the application's answer. With `prove` and code 0, it has the verified `execution` of its `app_height`.
   * The rest is the endpoint's claim until the caller has checked `proof_ops` against `execution.app_hash`.
   */
  async queryApplication({ path, data, app_height, prove = false }: Query): Promise<Served<QueryResponse>> {
    this.#checkApplication();
    const query = { path, data: normalizeHex("data", data), app_height, prove };
    return this.#reader.endpoints.readAny((endpoint, signal) =>
      new ApplicationReader(this.#reader, endpoint, signal).fetchQueryResponse(query),
    );
  }

  #checkApplication(): void {
    if (this.#reader.genesis.application == null) {
      throw new Error("the genesis has no application, so the chain has neither results nor queries");
    }
  }

  /**
   * Proves the outcome of a transaction of any age, by the blocks that have reached `level`. Prefer the payload to
   * the id: an id cannot be checked against an expiry, and a wrong expiry selects the wrong blocks.
   */
  async getOutcome(
    transaction: Transaction | { id: string; expires_at_ms: number },
    level: Level = "full",
    signal?: AbortSignal,
  ): Promise<Served<Outcome>> {
    encodeInteger("expires_at_ms", transaction.expires_at_ms, 8);
    const id =
      "payload" in transaction ? computeTransactionId(transaction) : normalizeHash("id", transaction.id);
    return new OutcomeSearch(this.#reader, id, transaction.expires_at_ms, level, signal).getOutcome();
  }

  /** Returns the proof of a recent transaction. Validators forget an id a minute after its expiry. */
  async getProof(id: string, level: Level = "full"): Promise<Served<TransactionProof>> {
    const normalizedId = normalizeHash("id", id);
    return this.#reader.endpoints.readAny((endpoint, signal) =>
      this.#reader.fetchProof(endpoint, normalizedId, level, signal),
    );
  }

  /** Returns the finality object of `height`, at `level` or higher. */
  getFinality(height: number, level: Level = "full"): Promise<Served<Finality>> {
    return this.#reader.endpoints.readAny((endpoint, signal) =>
      this.#reader.fetchFinality(endpoint, height, level, signal),
    );
  }

  /** Returns an endpoint's latest finality object. It is valid, but nothing proves that none is newer. */
  getLatestFinality(level: Level = "full"): Promise<Served<Finality>> {
    return this.#reader.endpoints.readAny((endpoint, signal) =>
      this.#reader.fetchFinality(endpoint, "latest", level, signal),
    );
  }

  /** Returns the unverified status of the first endpoint of this chain that answers. */
  getStatus(): Promise<Served<Status>> {
    return this.#reader.endpoints.readAny(async (endpoint, signal) => {
      const status = await endpoint.fetchJson<Status>("/v1/status", { signal });
      if (status?.chain_id != null) this.#reader.checkSameChain(status.chain_id);
      return status;
    });
  }

  /** Returns the transactions of a block that the caller has obtained from this client or verified itself. */
  getTransactions(
    { header }: FinalHeader,
    timeoutMs?: number,
    signal?: AbortSignal,
  ): Promise<Served<Transaction[]>> {
    const [{ endpoints }, progress] = [this.#reader, new Progress()];
    return endpoints.download(
      (endpoint, signal) => this.#reader.fetchTransactions(endpoint, header, { signal, progress }),
      { ...endpoints.buildRetryOptions(timeoutMs), signal },
      () => 1,
    );
  }

  /**
   * Returns up to `limit` blocks from `fromHeight` on that have reached `level`, with one check of a certificate. An
   * endpoint sends at least one block, and at most 1,000 or 8 MiB of JSON, so a short range does not mark the chain's end.
   */
  getBlocks(fromHeight: number, limit = 100, level: Level = "full"): Promise<Served<BlockRange>> {
    return readBlockRange(this.#reader, fromHeight, limit, level);
  }

  /**
   * Yields verified finality objects at consecutive heights, and retries until `signal` aborts. It throws if a
   * certified block has an unexpected parent: either `parentHash` is wrong, or more than f validators are faulty.
   * It throws a `PrunedError` if every endpoint has pruned the next height.
   */
  follow(options: FollowOptions = {}): AsyncGenerator<Served<Finality>, never> {
    return followChain(this.#reader, options, "each");
  }

  /**
   * Like `follow`, without the certificates. It verifies one for all the blocks that arrive together, so it keeps up
   * with a chain whose block interval is shorter than a verification.
   */
  async *followHeaders(options: FollowOptions = {}): AsyncGenerator<Served<FinalHeader>, void> {
    for await (const { value, endpoint } of followChain(this.#reader, options, "last")) {
      yield {
        value: { header: normalizeHeader(value.header), block_hash: computeBlockHash(value.header) },
        endpoint,
      };
    }
  }

  /** Like `followHeaders`, with each block's transactions. While it is behind the chain, it reads those in ranges. */
  async *followBlocks(
    options: FollowOptions = {},
  ): AsyncGenerator<Served<FinalHeader & { transactions: Transaction[] }>, void> {
    const readAhead = new ReadAhead(this.#reader, options.level ?? "full", options.signal);
    for await (const { value, endpoint } of this.followHeaders(options)) {
      const transactions =
        (await readAhead.findTransactions(value)) ??
        (await this.getTransactions(value, Infinity, options.signal)).value;
      yield { value: { ...value, transactions }, endpoint };
    }
  }
}
