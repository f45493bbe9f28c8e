// Keeps submissions from multiplying an overload, and from overtaking each other.
//
// The validators of a slow chain all refuse or answer late. If each submission went on to every endpoint, the requests would
// grow with their number, and take the processors from the chain.

import { ApiError, type Endpoint, getErrorCode } from "./http.js";

/** By code, how long an endpoint that has answered so gets no submission that another has refused. */
const REFUSAL_DURATIONS_MS = new Map<unknown, number>([
  ["overloaded", 3000],
  ["syncing", 1000],
  ["no_quorum", 1000],
  // A validator that stops being ready ends all its waits with this code.
  ["timeout", 1000],
]);
/** The capacity of the budget, and what a submission and a second add to it. A further attempt takes one token. */
const MAX_TOKEN_COUNT = 32;
const TOKENS_PER_SUBMISSION = 0.125;
const TOKENS_PER_SECOND = 1;
/** Without retries, only a 429 within this time leads to a second endpoint. So a refusal takes at most 2.5 s. */
const MAX_FAILOVER_DELAY_MS = 400;
const MAX_LIFETIME_MS = 120_000;
/** A client with fewer open submissions at an endpoint is never refused locally. */
const MIN_OPEN_COUNT = 64;
/** The limit on those ends this long after the endpoint's last 429. */
const LIMIT_DURATION_MS = 3000;

/** Whether `error` is a 429, 503 or 504 of a validator. */
export function isTransientRefusal(error: unknown): boolean {
  return REFUSAL_DURATIONS_MS.has(getErrorCode(error));
}

/** Limits the open submissions at an endpoint that answers 429, since a refusal costs it nearly as much as an acceptance. */
class SubmissionLimit {
  #openCount = 0;
  #maxCount = 0;
  #limitedUntilMs = 0;

  #isLimited(): boolean {
    return performance.now() < this.#limitedUntilMs;
  }

  /** A 429 lowers the limit by one and a success raises it by one. So a flood sends about twice what is accepted. */
  async runAttempt<T>(attempt: () => Promise<T>): Promise<T> {
    if (this.#isLimited() && this.#openCount >= this.#maxCount) {
      const reason = `the endpoint has just answered 429 and has ${this.#openCount} open submissions of this client`;
      throw new ApiError("overloaded", `not sent, since ${reason}`);
    }
    this.#openCount++;
    try {
      const value = await attempt();
      if (this.#maxCount < 2 * this.#openCount) this.#maxCount++;
      return value;
    } catch (error) {
      if (getErrorCode(error) === "overloaded") {
        this.#maxCount = Math.max((this.#isLimited() ? this.#maxCount : this.#openCount) - 1, MIN_OPEN_COUNT);
        this.#limitedUntilMs = performance.now() + LIMIT_DURATION_MS;
      }
      throw error;
    } finally {
      this.#openCount--;
    }
  }
}

/** What all submissions of a client share. Its times are monotonic. */
export class Overloads {
  /** No endpoint speaks for another. */
  readonly #refusedUntilMs = new Map<Endpoint, number>();
  readonly #limits = new Map<Endpoint, SubmissionLimit>();
  #tokenCount = MAX_TOKEN_COUNT;
  #refillTimeMs = performance.now();
  #pinned: Endpoint | undefined;
  #pinnedUntilMs = 0;

  /** Fails with `overloaded`, and does not call `attempt`, while `endpoint` is at its limit. */
  runAttempt<T>(endpoint: Endpoint, attempt: () => Promise<T>): Promise<T> {
    const limit = this.#limits.get(endpoint) ?? new SubmissionLimit();
    this.#limits.set(endpoint, limit);
    return limit.runAttempt(attempt);
  }

  recordError(endpoint: Endpoint, error: unknown): void {
    const durationMs = REFUSAL_DURATIONS_MS.get(getErrorCode(error));
    if (durationMs) this.#refusedUntilMs.set(endpoint, performance.now() + durationMs);
  }

  /** Returns the one of `candidates` whose refusal is the oldest, so that endpoints which lie hide no other for long. */
  selectEndpoint(candidates: Endpoint[]): Endpoint | undefined {
    const getTimeMs = (endpoint: Endpoint) => this.#refusedUntilMs.get(endpoint) ?? 0;
    const available = candidates.filter((endpoint) => getTimeMs(endpoint) <= performance.now());
    return available.sort((left, right) => getTimeMs(left) - getTimeMs(right))[0];
  }

  addTokens(tokenCount: number): void {
    this.#tokenCount = Math.min(this.#tokenCount + tokenCount, MAX_TOKEN_COUNT);
  }

  tryTakeToken(): boolean {
    const nowMs = performance.now();
    this.addTokens(((nowMs - this.#refillTimeMs) / 1000) * TOKENS_PER_SECOND);
    this.#refillTimeMs = nowMs;
    if (this.#tokenCount < 1) return false;
    this.#tokenCount--;
    return true;
  }

  /** Records that `endpoint` may hold a transaction until `expiresAtMs`, which a later one elsewhere could overtake. */
  pinEndpoint(endpoint: Endpoint, expiresAtMs: number): void {
    const untilMs = performance.now() + Math.min(expiresAtMs - Date.now(), MAX_LIFETIME_MS);
    [this.#pinned, this.#pinnedUntilMs] = [endpoint, Math.max(this.#pinnedUntilMs, untilMs)];
  }

  getPinned(): Endpoint | undefined {
    return performance.now() < this.#pinnedUntilMs ? this.#pinned : undefined;
  }
}

/** The further endpoints of one submission. */
export class SubmissionPolicy {
  readonly #failoverDeadlineMs = performance.now() + MAX_FAILOVER_DELAY_MS;
  /** The endpoints whose attempt has taken a token. */
  readonly #charged = new Set<Endpoint>();
  #overloadCount = 0;

  /** The submission starts at `pinned`, and leaves it only if it fails. A 429 is no failure. */
  constructor(
    private readonly overloads: Overloads,
    readonly pinned?: Endpoint,
  ) {
    overloads.addTokens(TOKENS_PER_SUBMISSION);
  }

  /** Returns `endpoint` if the budget allows an attempt there. */
  chargeAttempt(endpoint: Endpoint | undefined): Endpoint | undefined {
    if (!endpoint || !this.overloads.tryTakeToken()) return undefined;
    this.#charged.add(endpoint);
    return endpoint;
  }

  /** Refunds a further attempt that has succeeded first. Behind a faulty endpoint all do, so the budget lasts. */
  recordSuccess(endpoint: Endpoint): void {
    if (this.#charged.has(endpoint)) this.overloads.addTokens(1);
  }

  selectHedge(candidates: Endpoint[]): Endpoint | undefined {
    return this.chargeAttempt(this.overloads.selectEndpoint(candidates));
  }

  /** Returns the endpoint after `error` at `endpoint`, which is itself among `candidates` if it may be retried. */
  selectNext(endpoint: Endpoint, error: unknown, candidates: Endpoint[]): Endpoint | undefined {
    const code = getErrorCode(error);
    const retry = candidates.find((other) => other === endpoint);
    // An attempt that has timed out needs no token for its successor, since the open requests do not grow.
    if (!isTransientRefusal(error)) return candidates[0];
    this.overloads.recordError(endpoint, error);
    const selected = this.overloads.selectEndpoint(candidates);
    if (retry) return selected ?? retry;
    if (code !== "overloaded") return selected ?? this.chargeAttempt(candidates[0]);
    const isFinal = ++this.#overloadCount > 1 || performance.now() >= this.#failoverDeadlineMs;
    return isFinal || endpoint === this.pinned ? undefined : selected;
  }
}
