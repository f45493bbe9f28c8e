// A list of endpoints, and the failover rule of single requests.

import { Attempt, rejectOnAbort, sleep, TimeoutError } from "./attempt.js";
import { ApiError, Endpoint, getErrorCode } from "./http.js";
import { Liveness } from "./liveness.js";
import { isTransientRefusal, Overloads, type SubmissionPolicy } from "./overload.js";
import { RaceSchedule } from "./race.js";
import type { Timing } from "./timing.js";

export const RETRY_DELAY_MS = 200;
/** Each refusal of a submission doubles its delay, up to the `Retry-After` of a validator. */
export const MAX_REFUSAL_DELAY_MS = 1000;
/** The most endpoint errors that one message lists. */
const MAX_LISTED_ERRORS = 8;
/** The greatest tolerated lag of the downloads from one endpoint, in units of `maxDownloadMs`. */
const MAX_TOLERATED_INTERVALS = 8;

export interface Served<T> {
  value: T;
  /** The endpoint's URL, without its credentials and its path. */
  endpoint: string;
}

export type FailoverListener = (endpoint: string, error: unknown) => void;

export interface RequestOptions {
  /** The time during which endpoints get further attempts. Each gets its first in any case. */
  retryMs?: number;
  /** The time after which a running attempt is aborted too. */
  timeoutMs?: number;
  /** The time after which one more attempt starts, although none has failed. */
  hedgeMs?: number;
  /** Whether to stop retrying, given each endpoint's latest error. */
  isPermanent?: (errors: unknown[]) => boolean;
  /** For a submission, the limits on further endpoints. */
  policy?: SubmissionPolicy;
  signal?: AbortSignal;
}

/** Every endpoint claims to have pruned a block that the operation needs. */
export class PrunedError extends AggregateError {
  override name = "PrunedError";
  constructor(
    errors: unknown[],
    readonly earliestHeight: number,
  ) {
    super(
      errors,
      `pruned: no endpoint has the blocks below height ${earliestHeight}; add an archive as an endpoint`,
    );
  }
}

export function isPruned(error: unknown): boolean {
  return getErrorCode(error) === "pruned";
}

/** Returns the lowest retained height of the endpoints that have answered `pruned`, if any has. */
export function findEarliestHeight(errors: unknown[]): number | undefined {
  const heights = errors.flatMap((error) => (error instanceof ApiError ? (error.earliestHeight ?? []) : []));
  return heights.length > 0 ? Math.min(...heights) : undefined;
}

export function combineErrors(errors: Map<Endpoint, unknown>): AggregateError {
  const causes = [...errors.values()];
  const earliestHeight = findEarliestHeight(causes);
  if (earliestHeight !== undefined && causes.every(isPruned)) return new PrunedError(causes, earliestHeight);
  const details = [...errors].slice(0, MAX_LISTED_ERRORS).map(([{ url }, error]) => `; ${url}: ${error}`);
  if (errors.size > details.length) details.push(`; and ${errors.size - details.length} more`);
  return new AggregateError(causes, `no endpoint gave a verified answer${details.join("")}`);
}

/** An endpoint answers no probe or stays behind, whereas `substitute` does not. */
export class FrozenError extends TimeoutError {
  constructor(
    readonly substitute: Endpoint,
    message = `no response, while ${substitute.url} answers`,
  ) {
    super(message);
  }
}

type Settled<T> = { endpoint: Endpoint } & ({ value: T } | { error: unknown });

export class Endpoints {
  readonly liveness: Liveness;
  readonly overloads = new Overloads();
  readonly #list: Endpoint[];
  readonly #timing: Timing;
  readonly #onFailover: FailoverListener | undefined;
  readonly #raceSchedule = new RaceSchedule();
  #preferredIndex = 0;
  /** By how much the latest downloads together have exceeded `maxDownloadMs` each. */
  #downloadLagMs = 0;
  #toleratedIntervalCount = 0;

  constructor(urls: string[], timing: Timing, onFailover?: FailoverListener) {
    if (urls.length === 0) throw new RangeError("at least one endpoint is required");
    this.#list = urls.map((url, index) => new Endpoint(url, index, timing));
    this.#timing = timing;
    this.liveness = new Liveness(timing.probeDelayMs);
    this.#onFailover = onFailover;
  }

  /** Returns the endpoint at which requests start. */
  getPreferred(): Endpoint {
    return this.#list[this.#preferredIndex] as Endpoint;
  }

  /** Returns every endpoint, from `first` on. */
  listInOrder(first = this.getPreferred()): Endpoint[] {
    const index = this.#list.indexOf(first);
    return [...this.#list.slice(index), ...this.#list.slice(0, index)];
  }

  /**
   * Returns the substitute or the successor of `endpoint`, or the first after that which is not in `excluded`. It
   * becomes the preferred one.
   */
  leaveEndpoint(endpoint: Endpoint, error: unknown, excluded?: Set<Endpoint>): Endpoint {
    this.#preferredIndex =
      error instanceof FrozenError
        ? this.#list.indexOf(error.substitute)
        : (this.#list.indexOf(endpoint) + 1) % this.#list.length;
    const next = this.listInOrder().find((other) => !excluded?.has(other)) ?? this.getPreferred();
    this.#preferredIndex = this.#list.indexOf(next);
    this.#onFailover?.(endpoint.url, error);
    return next;
  }

  /**
   * Takes a download that has just ended. The next request starts after `url` if a caller that reads every block would
   * fall behind the chain there. Each change raises the tolerance, because a new connection is in TCP slow start.
   */
  recordDownload(url: string, startMs: number, blockCount = 1): void {
    if (this.getPreferred().url !== url) return;
    const maxDownloadMs = blockCount * this.#timing.maxDownloadMs;
    this.#raceSchedule.recordDownload(performance.now() - startMs, maxDownloadMs);
    this.#downloadLagMs = Math.max(0, this.#downloadLagMs + performance.now() - startMs - maxDownloadMs);
    if (this.#downloadLagMs <= this.#toleratedIntervalCount * maxDownloadMs) return;
    this.#downloadLagMs = 0;
    this.#toleratedIntervalCount = Math.min(this.#toleratedIntervalCount + 2, MAX_TOLERATED_INTERVALS);
    this.#preferredIndex = (this.#preferredIndex + 1) % this.#list.length;
  }

  /** Returns the result of `work`, unless `endpoint` freezes first while one of `candidates` answers. */
  async rejectIfFrozen<T>(
    work: Promise<T>,
    endpoint: Endpoint,
    candidates: Endpoint[],
    delayMs?: number,
    policy?: SubmissionPolicy,
  ): Promise<T> {
    const controller = new AbortController();
    const search = this.liveness.findSubstitute(endpoint, candidates, controller.signal, delayMs, policy);
    try {
      return await Promise.race([
        work,
        search.then((substitute) => Promise.reject(new FrozenError(substitute))),
      ]);
    } finally {
      controller.abort();
    }
  }

  /**
   * Runs `request` on the endpoints in turn, until it succeeds. The attempt at a frozen endpoint keeps running. With
   * `retryMs`, an endpoint that has failed returns to the end of the queue, so that no retry waits for a frozen one.
   */
  async requestAny<T>(
    request: (endpoint: Endpoint, signal: AbortSignal) => Promise<T>,
    { retryMs, timeoutMs = Infinity, hedgeMs, isPermanent, policy, signal }: RequestOptions = {},
  ): Promise<Served<T>> {
    const [operation, errors] = [new Attempt(signal), new Map<Endpoint, unknown>()];
    const deadlineMs = performance.now() + (retryMs ?? Infinity);
    operation.startTimeout(timeoutMs, "no response");
    const running = new Map<Endpoint, Promise<Settled<T>>>();
    const retryTimesMs = new Map<Endpoint, number>();
    const isRejected = () => retryTimesMs.size === this.#list.length && isPermanent?.([...errors.values()]);
    // A slow liar must not use up `retryMs`, so it ends only the repeated attempts.
    const listCandidates = () =>
      operation.signal.aborted || isRejected()
        ? []
        : remaining.filter((endpoint) => performance.now() < deadlineMs || !retryTimesMs.has(endpoint));
    const getBackoffMs = (endpoint: Endpoint) =>
      Math.max(0, (retryTimesMs.get(endpoint) ?? 0) - performance.now());
    let latest = policy?.pinned ?? this.getPreferred();
    let [remaining, refusalDelayMs] = [this.listInOrder(latest), RETRY_DELAY_MS];
    const runAttempt = async (endpoint: Endpoint): Promise<Settled<T>> => {
      const backoffMs = getBackoffMs(endpoint);
      // A timeout during the backoff must not replace the endpoint's own error.
      if (backoffMs > 0)
        await sleep(backoffMs, operation.signal).catch(() => Promise.reject(errors.get(endpoint)));
      return { endpoint, value: await request(endpoint, operation.signal) };
    };
    const startAttempt = (endpoint: Endpoint) => {
      [latest, remaining] = [endpoint, remaining.filter((other) => other !== endpoint)];
      running.set(
        endpoint,
        runAttempt(endpoint).catch((error) => ({ endpoint, error })),
      );
    };
    // It stays pending if the operation ends first.
    const hedges =
      hedgeMs === undefined
        ? []
        : [
            sleep(hedgeMs, operation.signal).then(
              () => undefined,
              () => new Promise<never>(() => {}),
            ),
          ];
    try {
      for (startAttempt(latest); running.size > 0;) {
        const settled: Settled<T> | undefined = await this.rejectIfFrozen(
          Promise.race([...running.values(), ...hedges]),
          latest,
          listCandidates(),
          getBackoffMs(latest) + this.#timing.probeDelayMs,
          policy,
        ).catch((error) => ({ endpoint: latest, error }));
        if (!settled) {
          hedges.pop();
          const candidates = running.size === 1 ? listCandidates() : [];
          const next = policy ? policy.selectHedge(candidates) : candidates[0];
          if (next) startAttempt(next);
          continue;
        }
        if ("value" in settled) {
          policy?.recordSuccess(settled.endpoint);
          this.#preferredIndex = this.#list.indexOf(settled.endpoint);
          return { value: settled.value, endpoint: settled.endpoint.url };
        }
        signal?.throwIfAborted();
        const { endpoint, error } = settled;
        if (!(error instanceof FrozenError)) running.delete(endpoint);
        errors.set(endpoint, error);
        this.leaveEndpoint(endpoint, error);
        if (retryMs !== undefined && !running.has(endpoint)) {
          const isRefused = policy !== undefined && isTransientRefusal(error);
          if (isRefused && retryTimesMs.has(endpoint))
            refusalDelayMs = Math.min(2 * refusalDelayMs, MAX_REFUSAL_DELAY_MS);
          retryTimesMs.set(endpoint, performance.now() + (isRefused ? refusalDelayMs : RETRY_DELAY_MS));
          remaining.push(endpoint);
        }
        const candidates = listCandidates();
        let next = candidates.find((other) => !(error instanceof FrozenError) || other === error.substitute);
        if (policy && !(error instanceof FrozenError)) next = policy.selectNext(endpoint, error, candidates);
        if (next) startAttempt(next);
      }
    } finally {
      operation.close();
    }
    throw combineErrors(errors);
  }

  /** Like `requestAny`, with a hedge: a faulty endpoint can chain slow requests for epochs to its answer. */
  readAny<T>(request: (endpoint: Endpoint, signal: AbortSignal) => Promise<T>): Promise<Served<T>> {
    return this.requestAny(request, { hedgeMs: this.#timing.downloadHedgeMs });
  }

  /**
   * The one failover rule of what a reader needs for every block: bodies, ranges and results. The next request starts
   * elsewhere if the endpoint is slower than the chain, or has lost a race.
   *
   * `countBlocks` returns what the duration counts against. Without it the request may wait for the chain, so only a race
   * shows that an endpoint is slow. With `isRace`, `request` must fail instead of waiting.
   */
  async download<T>(
    request: (endpoint: Endpoint, signal: AbortSignal, isRace: boolean) => Promise<T>,
    options: RequestOptions,
    countBlocks?: (value: T) => number,
  ): Promise<Served<T>> {
    const timeRequest = async (endpoint: Endpoint, signal: AbortSignal, isRace = false) => ({
      startMs: performance.now(),
      response: await request(endpoint, signal, isRace),
    });
    const { value, endpoint } = await this.#requestWithRace(timeRequest, {
      hedgeMs: this.#timing.downloadHedgeMs,
      isPermanent: (errors) => errors.every(isPruned),
      ...options,
    });
    if (countBlocks) this.recordDownload(endpoint, value.startMs, countBlocks(value.response));
    else this.#raceSchedule.recordDownload(performance.now() - value.startMs, this.#timing.maxDownloadMs);
    return { value: value.response, endpoint };
  }

  /** After a series of slow downloads, another endpoint gets the request too, and the faster one wins. */
  async #requestWithRace<T>(
    request: (endpoint: Endpoint, signal: AbortSignal, isRace?: boolean) => Promise<T>,
    options: RequestOptions,
  ): Promise<Served<T>> {
    const other = this.#raceSchedule.startRace(this.listInOrder().slice(1));
    if (!other) return this.requestAny(request, options);
    const race = new Attempt(options.signal);
    const { signal } = race;
    const regular = this.requestAny(request, { ...options, signal });
    const changeEndpoint = (value: T) => {
      this.#preferredIndex = this.#list.indexOf(other);
      this.#raceSchedule.recordChange();
      return { value, endpoint: other.url };
    };
    const competitor = rejectOnAbort(request(other, signal, true), signal).then(
      changeEndpoint,
      () => regular,
    );
    return Promise.race([regular, competitor]).finally(() => race.close());
  }

  /** Returns the options of an operation with retries. Without `timeoutMs`, an attempt that makes progress is never aborted. */
  buildRetryOptions(timeoutMs: number | undefined): RequestOptions {
    return { retryMs: timeoutMs ?? this.#timing.operationTimeoutMs, timeoutMs };
  }
}
