// Tells a frozen endpoint from a slow chain or a slow link, by comparing the response times of status requests.
//
// A request moves only if its endpoint is silent while another one answers. All requests of a client share the probes,
// so their rate does not depend on the load.

import { sleep } from "./attempt.js";
import { ApiError, type Endpoint } from "./http.js";
import type { SubmissionPolicy } from "./overload.js";

/** The endpoints that are probed in the first round. Each further round triples their total. */
const FIRST_CANDIDATE_COUNT = 4;
const MAX_CANDIDATE_COUNT = 36;
/** An endpoint that is silent for this many probe delays is left without a token. A busy one answers sooner. */
const FROZEN_DELAY_COUNT = 3;

/** Orders by index: the first few, then the powers of two, because neighbours in a list tend to fail together. */
export function orderCandidates(endpoints: Endpoint[]): Endpoint[] {
  const first = endpoints.filter((_, index) => index < FIRST_CANDIDATE_COUNT || (index & (index - 1)) === 0);
  return [...new Set([...first, ...endpoints])];
}

/** Keeps at most one probe of an endpoint outstanding, for as long as a request waits for it. */
class Prober {
  usualResponseMs = 0;
  /** The start of the outstanding probe. */
  startMs = 0;
  #answer = { timeMs: -Infinity, responseMs: 0 };
  #probe: { controller: AbortController; result: Promise<number>; waiterCount: number } | undefined;

  constructor(
    private readonly endpoint: Endpoint,
    private readonly periodMs: number,
  ) {}

  /** Returns the response time, once the endpoint has a recent answer. */
  async waitForAnswer(signal: AbortSignal): Promise<number> {
    signal.throwIfAborted();
    if (performance.now() - this.#answer.timeMs <= this.periodMs) return this.#answer.responseMs;
    if (!this.#probe || this.#probe.controller.signal.aborted) {
      const controller = new AbortController();
      this.startMs = performance.now();
      const result = this.#probeUntilAnswer(controller.signal).finally(() => controller.abort());
      this.#probe = { controller, result, waiterCount: 0 };
    }
    const probe = this.#probe;
    const leave = () => --probe.waiterCount === 0 && probe.controller.abort();
    probe.waiterCount++;
    signal.addEventListener("abort", leave);
    return probe.result.finally(() => signal.removeEventListener("abort", leave));
  }

  async #probeUntilAnswer(signal: AbortSignal): Promise<number> {
    for (; ; await sleep(3 * this.periodMs, signal)) {
      const startMs = performance.now();
      try {
        await this.endpoint.fetchJson("/v1/status", { signal });
      } catch (error) {
        if (!(error instanceof ApiError)) continue;
      }
      const responseMs = performance.now() - startMs;
      this.#answer = { timeMs: startMs + responseMs, responseMs };
      // The answer at the end of a freeze must not become the usual response time.
      this.usualResponseMs = Math.min(responseMs, this.periodMs + 2 * this.usualResponseMs);
      return responseMs;
    }
  }
}

export class Liveness {
  /** The least time that an endpoint gets to answer a probe, and the time for which an answer counts. */
  readonly periodMs: number;
  readonly #probers = new Map<Endpoint, Prober>();

  constructor(private readonly probeDelayMs: number) {
    this.periodMs = probeDelayMs / 3;
  }

  /**
   * Resolves once `endpoint` is silent and one of `candidates` answers, with that one. The first probe starts after
   * `delayMs`, and the time until each further one doubles. The caller must abort `signal`, which ends the probes.
   * With `policy` it also needs a token, or a longer silence.
   */
  async findSubstitute(
    endpoint: Endpoint,
    candidates: Endpoint[],
    signal: AbortSignal,
    delayMs = this.probeDelayMs,
    policy?: SubmissionPolicy,
  ): Promise<Endpoint> {
    const prober = this.#getProber(endpoint);
    await sleep(candidates.length > 0 ? delayMs : Infinity, signal);
    for (let intervalMs = this.probeDelayMs; ; intervalMs *= 2) {
      // One signal for each candidate, because Node.js warns of a leak at more than 10 listeners.
      const rounds = orderCandidates(candidates)
        .slice(0, MAX_CANDIDATE_COUNT)
        .map((candidate) => [candidate, new AbortController()] as const);
      const abortRounds = () => {
        for (const [, controller] of rounds) controller.abort();
      };
      signal.addEventListener("abort", abortRounds);
      try {
        const answer = prober.waitForAnswer(signal).then(() => undefined);
        let substitute = await Promise.race([
          answer,
          ...rounds.map(([candidate, { signal }], index) =>
            this.#probeCandidate(prober, candidate, index, signal),
          ),
        ]);
        if (substitute && policy && !policy.chargeAttempt(substitute)) {
          const silence = sleep(
            prober.startMs + FROZEN_DELAY_COUNT * this.probeDelayMs - performance.now(),
            signal,
          );
          substitute = await Promise.race([answer, silence.then(() => substitute)]);
        }
        if (substitute) return substitute;
      } finally {
        signal.removeEventListener("abort", abortRounds);
        abortRounds();
      }
      await sleep(intervalMs, signal);
    }
  }

  /** Resolves when the probe of `suspect` has taken twice as long as that of `candidate`. */
  async #probeCandidate(suspect: Prober, candidate: Endpoint, index: number, signal: AbortSignal) {
    const sleepUntil = (offsetMs: number) => sleep(suspect.startMs + offsetMs - performance.now(), signal);
    await sleepUntil(this.periodMs + suspect.usualResponseMs);
    for (let count = FIRST_CANDIDATE_COUNT; count <= index; count *= 3) await sleep(this.periodMs, signal);
    await sleepUntil(2 * (await this.#getProber(candidate).waitForAnswer(signal)));
    return candidate;
  }

  #getProber(endpoint: Endpoint): Prober {
    const prober = this.#probers.get(endpoint) ?? new Prober(endpoint, this.periodMs);
    this.#probers.set(endpoint, prober);
    return prober;
  }
}
