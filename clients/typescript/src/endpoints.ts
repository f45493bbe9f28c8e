// A list of endpoints, and the failover rule of single requests.

import { Attempt, sleep } from "./attempt.js";
import { Endpoint } from "./http.js";
import type { Timing } from "./timing.js";

export const RETRY_DELAY_MS = 200;
/** The most endpoint errors that one message lists. */
const MAX_LISTED_ERRORS = 8;

export interface Served<T> {
  value: T;
  /** The endpoint's URL, without credentials. */
  endpoint: string;
}

export type FailoverListener = (endpoint: string, error: unknown) => void;

export interface RequestOptions {
  /** The time during which new attempts start. By default, each endpoint gets one. */
  retryMs?: number;
  /** The time after which a running attempt is aborted too. */
  timeoutMs?: number;
  /** Whether to stop retrying, given each endpoint's latest error. */
  isPermanent?: (errors: unknown[]) => boolean;
  signal?: AbortSignal;
}

export function combineErrors(errors: Map<Endpoint, unknown>): AggregateError {
  const details = [...errors].slice(0, MAX_LISTED_ERRORS).map(([{ url }, error]) => `; ${url}: ${error}`);
  if (errors.size > details.length) details.push(`; and ${errors.size - details.length} more`);
  return new AggregateError(errors.values(), `no endpoint gave a verified answer${details.join("")}`);
}

export class Endpoints {
  readonly #list: Endpoint[];
  readonly #timing: Timing;
  readonly #onFailover: FailoverListener | undefined;
  #preferredIndex = 0;

  constructor(urls: string[], timing: Timing, onFailover?: FailoverListener) {
    if (urls.length === 0) throw new RangeError("at least one endpoint is required");
    this.#list = urls.map((url, index) => new Endpoint(url, index, timing));
    this.#timing = timing;
    this.#onFailover = onFailover;
  }

  /** Returns the endpoint at which requests start. */
  getPreferred(): Endpoint {
    return this.#list[this.#preferredIndex] as Endpoint;
  }

  /** Returns every endpoint, the preferred one first. */
  listInOrder(): Endpoint[] {
    return [...this.#list.slice(this.#preferredIndex), ...this.#list.slice(0, this.#preferredIndex)];
  }

  /** Returns the endpoint after `endpoint`, which becomes the preferred one. */
  leaveEndpoint(endpoint: Endpoint, error: unknown): Endpoint {
    this.#preferredIndex = (this.#list.indexOf(endpoint) + 1) % this.#list.length;
    const next = this.getPreferred();
    this.#onFailover?.(endpoint.url, error);
    return next;
  }

  /** Runs `request` on the endpoints in turn, until it succeeds. */
  async requestAny<T>(
    request: (endpoint: Endpoint, signal: AbortSignal) => Promise<T>,
    { retryMs, timeoutMs = Infinity, isPermanent, signal }: RequestOptions = {},
  ): Promise<Served<T>> {
    const [operation, errors] = [new Attempt(signal), new Map<Endpoint, unknown>()];
    const deadlineMs = performance.now() + (retryMs ?? Infinity);
    operation.startTimeout(timeoutMs, "no response");
    try {
      for (let endpoint = this.getPreferred(), attemptCount = 1; ; attemptCount++) {
        try {
          return { value: await request(endpoint, operation.signal), endpoint: endpoint.url };
        } catch (error) {
          signal?.throwIfAborted();
          errors.set(endpoint, error);
          endpoint = this.leaveEndpoint(endpoint, error);
        }
        if (attemptCount % this.#list.length === 0) {
          if (retryMs === undefined || isPermanent?.([...errors.values()])) break;
          await sleep(RETRY_DELAY_MS);
        }
        if (operation.signal.aborted || performance.now() >= deadlineMs) break;
      }
    } finally {
      operation.close();
    }
    throw combineErrors(errors);
  }

  /** Like `requestAny` with retries. Without `timeoutMs`, an attempt that makes progress is never aborted. */
  retryAny<T>(
    request: (endpoint: Endpoint, signal: AbortSignal) => Promise<T>,
    timeoutMs: number | undefined,
    isPermanent?: RequestOptions["isPermanent"],
  ): Promise<Served<T>> {
    const retryMs = timeoutMs ?? this.#timing.operationTimeoutMs;
    return this.requestAny(request, { retryMs, timeoutMs, isPermanent });
  }
}
