// Decides when a block is requested from two endpoints at once, to find a faster one.
//
// An endpoint that takes almost a block interval for each body keeps up with the chain, but a reader that is behind
// barely catches up there. Only a race for the same block shows whether another is faster.

/** The consecutive slow downloads before the first race. */
const FIRST_RACE_PERIOD = 8;
/** Each race that changes nothing doubles the period, up to this many times. All endpoints may be equally distant. */
const MAX_DOUBLING_COUNT = 3;

export class RaceSchedule {
  #slowCount = 0;
  #doublingCount = 0;
  #raceCount = 0;

  /** A download is slow if it allows less than twice the chain's rate. */
  recordDownload(durationMs: number, blockIntervalMs: number): void {
    this.#slowCount = durationMs > blockIntervalMs / 2 ? this.#slowCount + 1 : 0;
  }

  /** If a race is due, returns the one of `others` that takes part. */
  startRace<T>(others: T[]): T | undefined {
    if (this.#slowCount < FIRST_RACE_PERIOD << this.#doublingCount) return undefined;
    this.#slowCount = 0;
    this.#doublingCount = Math.min(this.#doublingCount + 1, MAX_DOUBLING_COUNT);
    return others[this.#raceCount++ % others.length];
  }

  recordChange(): void {
    this.#doublingCount = 0;
  }
}
