// Detects a stream that keeps the client behind the chain, although no single block is late.
//
// A stream that is behind the schedule must gain more time on it than it makes the client wait, which takes twice the
// chain's rate. Otherwise other endpoints are asked for their latest height. Only their certificate ends the stream,
// so a slow chain or a wrong clock ends none.

import { sleep } from "./attempt.js";
import { FrozenError } from "./endpoints.js";
import type { Endpoint } from "./http.js";
import type { Reader } from "./reader.js";
import type { Finality, Header, Level } from "./types.js";

/** The endpoints that one check asks. The next check asks the next ones. */
const ENDPOINTS_PER_CHECK = 3;
/** Where the client's own link is the limit, every endpoint is slow, and each failover costs a connection. */
const MAX_BACKOFF_FACTOR = 16;
/** While a block is overdue, one endpoint is asked in this time. The stream gets as long to follow it. */
const POLL_INTERVAL_MS = 1000;

export class LagMonitor {
  /** Set from a stream's timeout until a block is in time. The next streams would probably be as late. */
  isChainLate = false;
  /** The time spent waiting, less the time gained on the schedule. */
  #deficitMs = 0;
  #backoffFactor = 1;
  #checkCount = 0;
  /** The monotonic time of the last delivery, less the time of its slot. */
  #offsetMs = Infinity;
  #highest: { height: number; endpoint: Endpoint } | undefined;

  constructor(
    private readonly reader: Reader,
    private readonly level: Level,
  ) {}

  /** Call it for each new stream. */
  reset(): void {
    [this.#deficitMs, this.#highest] = [0, undefined];
  }

  /** Accounts for a wait of `waitMs` that ended with `header`. Throws if one of `others` has proved to be far ahead. */
  checkDelivery(header: Header, waitMs: number, others: Endpoint[], signal: AbortSignal): void {
    const { genesis, timing } = this.reader;
    const slotTimeMs = this.reader.getSlotTimeMs(header);
    const offsetMs = performance.now() - slotTimeMs;
    const gainMs = Math.max(0, this.#offsetMs - offsetMs);
    this.#offsetMs = offsetMs;
    this.#deficitMs = Math.max(0, this.#deficitMs + waitMs - gainMs);
    if (Date.now() <= slotTimeMs + genesis.block_interval_ms + timing.maxStreamLagMs) {
      [this.#deficitMs, this.#backoffFactor] = [0, 1];
      this.isChainLate = false;
    }
    const minHeight = header.height + 2 + Math.floor(timing.maxStreamLagMs / genesis.block_interval_ms);
    if (this.#highest && this.#highest.height >= minHeight) {
      const { height, endpoint } = this.#highest;
      this.#backoffFactor = Math.min(2 * this.#backoffFactor, MAX_BACKOFF_FACTOR);
      throw new FrozenError(
        endpoint,
        `at height ${header.height}, while ${endpoint.url} is at height ${height}`,
      );
    }
    if (this.#deficitMs <= this.#backoffFactor * timing.maxStreamLagMs) return;
    this.#deficitMs = 0;
    for (let count = 0; count < Math.min(ENDPOINTS_PER_CHECK, others.length); count++) {
      const endpoint = others[this.#checkCount++ % others.length] as Endpoint;
      // An endpoint that fails is not ahead.
      this.#fetchHeight(endpoint, minHeight, signal).catch(() => {});
    }
  }

  /** Returns the result of `work`, unless that takes over `delayMs` and one of `others` proves `height` well before it. */
  async rejectIfBehind<T>(
    work: Promise<T>,
    height: number,
    others: Endpoint[],
    delayMs: number,
    maxOpenCount = Infinity,
  ): Promise<T> {
    const polled = new Set<Endpoint>();
    const controller = new AbortController();
    const { signal } = controller;
    const poll = async (): Promise<never> => {
      for (await sleep(others.length > 0 ? delayMs : Infinity, signal); ;) {
        const highest = this.#highest;
        const endpoint = others[this.#checkCount++ % others.length] as Endpoint;
        const isBehind = highest !== undefined && highest.height >= height;
        if (!isBehind && polled.size < maxOpenCount) {
          polled.add(endpoint);
          this.#fetchHeight(endpoint, height, signal)
            .catch(() => {})
            .finally(() => polled.delete(endpoint));
        }
        await sleep(POLL_INTERVAL_MS, signal);
        if (isBehind)
          throw new FrozenError(highest.endpoint, `no block, while ${highest.endpoint.url} has one`);
      }
    };
    return Promise.race([work, poll()]).finally(() => controller.abort());
  }

  async #fetchHeight(endpoint: Endpoint, minHeight: number, signal: AbortSignal): Promise<void> {
    const options = { signal, timeoutMs: this.reader.timing.streamOpenTimeoutMs };
    const finality = await endpoint.fetchJson<Finality>(`/v1/finality/latest?level=${this.level}`, options);
    if (!(finality.header.height >= minHeight)) return;
    const { height } = (await this.reader.checkFinality(endpoint, finality, this.level, signal)).header;
    if (!signal.aborted && height > (this.#highest?.height ?? 0)) this.#highest = { height, endpoint };
  }
}
