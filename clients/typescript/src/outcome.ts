// Proving whether a transaction was included.
//
// A block may hold a transaction only if `slot_time <= expires_at_ms <= slot_time + 125 s`, and slots strictly
// increase. So the blocks of that window, and one later header, decide. A 404 or an `expired` decides nothing.

import { Attempt, sleep } from "./attempt.js";
import { buildAuditPath, computeBlockHash } from "./encoding.js";
import { combineErrors, findEarliestHeight, isPruned, RETRY_DELAY_MS, type Served } from "./endpoints.js";
import { ApiError, type Endpoint, getErrorCode, Progress } from "./http.js";
import { orderCandidates } from "./liveness.js";
import {
  type Block,
  checkBlock,
  MAX_BLOCK_RESPONSE_BYTES,
  type Reader,
  type UnverifiedBlock,
} from "./reader.js";
import type { Finality, Header, Level, Outcome, Status } from "./types.js";

const MAX_BLOCK_EXPIRY_MS = 125_000;
/** Node.js warns of a leak at more listeners on one signal, and a browser queues requests beyond six. */
const MAX_CONCURRENT_REQUESTS = 10;
/** The size of the bodies that are requested together. A validator refuses readers beyond 12 MiB of JSON. */
const BATCH_BYTES = 2 << 20;

/** Whether a validator or its proxy is busy, `fetch` has lost a connection, or a load balancer may have chosen a validator that lags. */
function isTransient(error: unknown): boolean {
  return (
    error instanceof TypeError ||
    /^(overloaded|not_found|syncing|no_quorum|http_(429|50[234]))$/.test(getErrorCode(error) ?? "")
  );
}

/** Returns undefined unless `candidate` is the block with `blockHash`. */
function checkCandidate(candidate: UnverifiedBlock | undefined, blockHash: string): Block | undefined {
  try {
    return candidate && computeBlockHash(candidate.header) === blockHash ? checkBlock(candidate) : undefined;
  } catch {
    return undefined;
  }
}

export class OutcomeSearch {
  /** The endpoint that served the last single block. */
  #servingUrl: string | undefined;

  constructor(
    private readonly reader: Reader,
    private readonly id: string,
    private readonly expiresAtMs: number,
    private readonly level: Level,
    private readonly signal: AbortSignal | undefined,
  ) {}

  async getOutcome(): Promise<Served<Outcome>> {
    const { reader, id, level, signal } = this;
    // The lookup only saves the search, so the first refusal ends it, unless another endpoint may be an archive.
    const fetchProof = (endpoint: Endpoint, signal: AbortSignal) =>
      reader.fetchProof(endpoint, id, level, signal, this.expiresAtMs).catch((error) => {
        if (!(error instanceof ApiError) || isPruned(error)) throw error;
      });
    const lookup = await reader.endpoints
      .requestAny(fetchProof, { timeoutMs: reader.timing.requestTimeoutMs, signal })
      .catch(() => undefined);
    if (lookup?.value) return { value: { ...lookup.value, outcome: "included" }, endpoint: lookup.endpoint };
    for (
      const deadlineMs = performance.now() + reader.timing.operationTimeoutMs;
      ;
      await sleep(RETRY_DELAY_MS, signal)
    ) {
      const highest = await this.#findHighestHeader().catch((error) => {
        const canRetry = error instanceof AggregateError && error.errors.some(isTransient);
        if (!canRetry || performance.now() >= deadlineMs) throw error;
      });
      if (highest) return this.#searchWindow(highest);
    }
  }

  /** Returns undefined, and reads no block, unless a certified header is past the expiry. */
  async getOutcomeIfExpired(): Promise<Served<Outcome> | undefined> {
    const highest = await this.#findHighestHeader();
    return this.#isPastExpiry(highest.value) ? this.#searchWindow(highest) : undefined;
  }

  #isPastExpiry(header: Header): boolean {
    return this.reader.getSlotTimeMs(header) > this.expiresAtMs;
  }

  /** Only the wait for a higher header depends on this, so a wrong local clock changes no proof. */
  #isRecent(header: Header): boolean {
    return Date.now() - this.reader.getSlotTimeMs(header) < this.reader.timing.operationTimeoutMs;
  }

  /** One refusal among the hundreds of requests of a search must not end it. */
  #requestWithRetries<T>(
    request: (endpoint: Endpoint, signal: AbortSignal) => Promise<T>,
  ): Promise<Served<T>> {
    const { endpoints, timing } = this.reader;
    return endpoints.requestAny(request, {
      retryMs: timing.operationTimeoutMs,
      hedgeMs: timing.downloadHedgeMs,
      isPermanent: (errors) => !errors.some(isTransient),
      signal: this.signal,
    });
  }

  #getFinality(height: number): Promise<Served<Finality>> {
    return this.#requestWithRetries((endpoint, signal) =>
      this.reader.fetchFinality(endpoint, height, this.level, signal),
    );
  }

  async #getBlock(height: number, blockHash: string): Promise<Block> {
    const progress = new Progress();
    const { value, endpoint } = await this.#requestWithRetries(async (endpoint, signal) => ({
      startMs: performance.now(),
      block: await this.reader.fetchBlockByHash(endpoint, height, blockHash, { signal, progress }),
    }));
    this.reader.endpoints.recordDownload(endpoint, value.startMs);
    this.#servingUrl = endpoint;
    return value.block;
  }

  async #searchWindow({ value: highest, endpoint }: Served<Header>): Promise<Served<Outcome>> {
    const isExpired = this.#isPastExpiry(highest);
    const newest = isExpired ? await this.#findFirstHeaderPastExpiry(highest) : highest;
    for await (const { header, ids } of this.#readAncestors(newest)) {
      const index = ids.indexOf(this.id);
      if (index >= 0) {
        const { value: finality, endpoint } = await this.#getFinality(header.height);
        const path = buildAuditPath(ids, index);
        return { value: { outcome: "included", id: this.id, index, path, finality }, endpoint };
      }
      if (this.reader.getSlotTimeMs(header) < this.expiresAtMs - MAX_BLOCK_EXPIRY_MS) break;
    }
    return { value: { outcome: isExpired ? "never_included" : "pending", height: newest.height }, endpoint };
  }

  /**
   * Returns a verified header past the expiry, or else the highest that any endpoint has. Once one endpoint has
   * answered, the others get half a request timeout to do better. A silent endpoint holds up no other.
   *
   * That time is for a response, and not for the download of the keys that verify it. A stale header needs fewer of those
   * than a current one, so it wins only after every response has been verified or has failed.
   */
  async #findHighestHeader(): Promise<Served<Header>> {
    const { endpoints, timing } = this.reader;
    const [attempt, errors] = [new Attempt(this.signal), new Map<Endpoint, unknown>()];
    const remaining = orderCandidates(endpoints.listInOrder()).values();
    // One signal for each request, because Node.js warns of a leak at more than 10 listeners.
    const [controllers, requests]: [AbortController[], Promise<void>[]] = [[], []];
    attempt.signal.addEventListener("abort", () => {
      for (const controller of controllers) controller.abort(attempt.signal.reason);
    });
    let highest: Served<Header> | undefined;
    let [unverifiedCount, isGraceOver] = [0, false];
    const closeIfDecided = () => {
      if (!highest) return;
      const isDecided = isGraceOver && (unverifiedCount === 0 || this.#isRecent(highest.value));
      if (isDecided || this.#isPastExpiry(highest.value)) attempt.close();
    };
    const endGrace = () => {
      isGraceOver = true;
      closeIfDecided();
    };
    const askEndpoint = async (endpoint: Endpoint, controller: AbortController) => {
      try {
        const tip = await this.#fetchUnverifiedTip(endpoint, controller.signal);
        unverifiedCount++;
        const { header } = await this.reader
          .checkFinality(endpoint, tip, this.level, controller.signal)
          .finally(() => unverifiedCount--);
        if (!highest) sleep(timing.requestTimeoutMs / 2, attempt.signal).then(endGrace, () => {});
        if (header.height > (highest?.value.height ?? 0)) highest = { value: header, endpoint: endpoint.url };
      } catch (error) {
        errors.set(endpoint, error);
      }
      closeIfDecided();
      controller.abort();
    };
    const runWorker = async () => {
      for (const endpoint of remaining) {
        if (attempt.signal.aborted) return;
        const controller = new AbortController();
        controllers.push(controller);
        requests.push(askEndpoint(endpoint, controller));
        await sleep(timing.probeDelayMs, controller.signal).catch(() => {});
      }
    };
    await Promise.all(Array.from({ length: MAX_CONCURRENT_REQUESTS }, runWorker));
    await Promise.all(requests);
    attempt.close();
    this.signal?.throwIfAborted();
    if (!highest) throw combineErrors(errors);
    return highest;
  }

  /** A validator without a quorum refuses `latest`, but still serves the height that its status names. */
  async #fetchUnverifiedTip(endpoint: Endpoint, signal: AbortSignal): Promise<Finality> {
    try {
      return await this.reader.fetchUnverifiedFinality(endpoint, "latest", this.level, signal);
    } catch (error) {
      if (!(error instanceof ApiError)) throw error;
      const height = (await endpoint.fetchJson<Status>("/v1/status", { signal }))[`${this.level}_height`];
      if (!(Number.isSafeInteger(height) && height >= 1)) throw error;
      return this.reader.fetchUnverifiedFinality(endpoint, height, this.level, signal);
    }
  }

  /** Bisects the retained heights, given that `upper` is past the expiry. */
  async #findFirstHeaderPastExpiry(upper: Header): Promise<Header> {
    // Each height uses at least one slot, so no height below `lower` can be the answer.
    const lateMs = this.reader.getSlotTimeMs(upper) - this.expiresAtMs;
    let lower = Math.max(1, upper.height - Math.ceil(lateMs / this.reader.genesis.block_interval_ms));
    while (lower < upper.height) {
      const height = Math.floor((lower + upper.height) / 2);
      try {
        const { header } = (await this.#getFinality(height)).value;
        if (this.#isPastExpiry(header)) upper = header;
        else lower = height + 1;
      } catch (error) {
        const earliestHeight = error instanceof AggregateError ? findEarliestHeight(error.errors) : undefined;
        if (earliestHeight === undefined) throw error;
        lower = Math.max(height + 1, earliestHeight);
      }
    }
    return upper;
  }

  /**
   * Yields the blocks from `newest` downwards. Parent hashes authenticate them, so no signature is verified.
   * A batch shares the size limit of one block, and what it fails to provide is requested alone, with failover.
   */
  async *#readAncestors(newest: Header): AsyncGenerator<Block> {
    const { reader, signal } = this;
    let [height, expectedHash, batchLength] = [newest.height, computeBlockHash(newest), 1];
    while (height >= 1) {
      const attempt = new Attempt(signal);
      attempt.startTimeout(reader.timing.requestTimeoutMs, "no batch");
      const options = {
        maxBytes: Math.floor(MAX_BLOCK_RESPONSE_BYTES / batchLength),
        signal: attempt.signal,
      };
      const [endpoint, startMs] = [reader.endpoints.getPreferred(), performance.now()];
      const candidates = await Promise.all(
        Array.from({ length: Math.min(batchLength, height) }, (_, offset) =>
          batchLength > 1
            ? reader.fetchBlock(endpoint, height - offset, options).catch(() => undefined)
            : undefined,
        ),
      );
      if (batchLength > 1) reader.endpoints.recordDownload(endpoint.url, startMs);
      attempt.close();
      let largestBytes = 1;
      for (const candidate of candidates) {
        const block = checkCandidate(candidate, expectedHash) ?? (await this.#getBlock(height, expectedHash));
        yield block;
        const bodyBytes = block.transactions.reduce((sum, { payload }) => sum + 12 + payload.length / 2, 0);
        largestBytes = Math.max(largestBytes, bodyBytes);
        [height, expectedHash] = [height - 1, block.header.parent_hash];
      }
      batchLength = Math.min(MAX_CONCURRENT_REQUESTS, Math.ceil(BATCH_BYTES / largestBytes));
      // A batch has no probe, so a new endpoint first serves a single block.
      if (reader.endpoints.getPreferred().url !== this.#servingUrl) batchLength = 1;
    }
  }
}
