// Following finality across endpoints.
//
// Invariant: delivered headers are authenticated, have consecutive heights, and each names the previous one as its
// parent, whatever the endpoints do.

import { Attempt, sleep, yieldToEventLoop } from "./attempt.js";
import { check, computeBlockHash, normalizeHash } from "./encoding.js";
import {
  combineErrors,
  FrozenError,
  isPruned,
  MAX_REFUSAL_DELAY_MS,
  RETRY_DELAY_MS,
  type Served,
} from "./endpoints.js";
import type { Endpoint } from "./http.js";
import { LagMonitor } from "./lag.js";
import { isTransientRefusal } from "./overload.js";
import { keepProvedParts, type Reader } from "./reader.js";
import type { Finality, Header, Level } from "./types.js";

export interface FollowOptions {
  level?: Level;
  /** The first height, which may be in the future. The default is the latest. */
  fromHeight?: number;
  /** The `block_hash` of the block before `fromHeight`, when resuming. */
  parentHash?: string;
  signal?: AbortSignal;
}

/** Which certificates are verified, of those that arrive together. */
type Coverage = "each" | "last";

/** A larger batch gains little, and blocks the event loop for longer. */
const MAX_BATCH_LENGTH = 8;

/** This many refusals in a row cause the usual pause. Each further one doubles it, until all endpoints take the next time. */
const PROMPT_RECONNECT_COUNT = 3;
const REFUSAL_CYCLE_MS = 4000;
/** At once. Each endpoint that is asked beside a slow download of handovers downloads them too, over the same link. */
const MAX_EPOCH_COMPETITOR_COUNT = 2;
/** In a late chain, a stream that has only heartbeats ends after this many timeouts, or with another endpoint's proof. */
const LATE_TIMEOUT_FACTOR = 8;

/** It has jitter, since all subscribers of a validator lose their streams together. */
function drawReconnectDelayMs(refusalCount: number, endpointCount: number): number {
  const maxDelayMs = Math.min(REFUSAL_CYCLE_MS / endpointCount, MAX_REFUSAL_DELAY_MS);
  const delayMs = Math.min(RETRY_DELAY_MS * 2 ** (refusalCount - PROMPT_RECONNECT_COUNT), maxDelayMs);
  return Math.max(delayMs, RETRY_DELAY_MS) * (0.5 + Math.random());
}

function splitIntoBatches(events: Finality[]): Finality[][] {
  return Array.from({ length: Math.ceil(events.length / MAX_BATCH_LENGTH) }, (_, index) =>
    events.slice(index * MAX_BATCH_LENGTH, (index + 1) * MAX_BATCH_LENGTH),
  );
}

function checkParent(header: Header, expected: string, subject: string): void {
  const actual = normalizeHash("parent_hash", header.parent_hash);
  check(
    actual === expected,
    `${subject} at height ${header.height} has parent_hash ${actual}, expected ${expected}`,
  );
}

/** With the coverage "last", parent hashes authenticate the other headers, and nothing else of their objects. */
function checkSegment(
  reader: Reader,
  segment: Finality[],
  coverage: Coverage,
  level: Level,
  firstHeight: number | undefined,
): Finality[] {
  const provedLevels = reader.verifier.verifyFinalities(
    coverage === "each" ? segment : segment.slice(-1),
    level,
  );
  for (const [index, { header }] of segment.entries()) {
    const parent = segment[index - 1]?.header;
    if (parent) checkParent(header, computeBlockHash(parent), "the block");
    const expected = parent ? parent.height + 1 : (firstHeight ?? header.height);
    check(header.height === expected, `expected height ${expected}, received height ${header.height}`);
  }
  if (coverage === "last") return segment;
  return segment.map((finality, index) => keepProvedParts(finality, provedLevels[index] as Level));
}

/** Ends only when `signal` aborts, or every endpoint has pruned the next height. */
async function* readConsecutive(reader: Reader, options: FollowOptions, coverage: Coverage) {
  const { level = "full", signal } = options;
  const { endpoints, timing, genesis } = reader;
  const lagMonitor = new LagMonitor(reader, level);
  // Every endpoint gets a turn before any gets a second one. Otherwise two faulty ones could alternate for good.
  const visited = new Set<Endpoint>();
  const prunedErrors = new Map<Endpoint, unknown>();
  let nextHeight = options.fromHeight;
  const endpointCount = endpoints.listInOrder().length;
  // The refusals since the last delivery.
  let refusalCount = 0;
  for (
    let endpoint = endpoints.getPreferred();
    !signal?.aborted;
    await sleep(drawReconnectDelayMs(refusalCount, endpointCount))
  ) {
    const attempt = new Attempt(signal);
    const start = nextHeight === undefined ? "" : `&from_height=${nextHeight}`;
    const stream = endpoint.readEvents<Finality>(
      `/v1/finality/stream?level=${level}${start}`,
      attempt.signal,
    );
    const others = endpoints.listInOrder().filter((other) => other !== endpoint);
    if (others.every((other) => visited.has(other))) visited.clear();
    visited.add(endpoint);
    others.sort((left, right) => Number(visited.has(left)) - Number(visited.has(right)));
    // The time spent waiting, less the chain time delivered. It also exposes a steady, but slow endpoint.
    let lagMs = 0;
    let slotTimeMs: number | undefined;
    lagMonitor.reset();
    try {
      await endpoints.rejectIfFrozen(stream.next(), endpoint, others);
      for (;;) {
        const startMs = performance.now();
        const [timeoutMs, { isChainLate }] = [genesis.block_interval_ms + timing.maxStreamLagMs, lagMonitor];
        attempt.startTimeout(isChainLate ? LATE_TIMEOUT_FACTOR * timeoutMs : timeoutMs - lagMs, "no block");
        const delayMs =
          slotTimeMs === undefined ? undefined : genesis.block_interval_ms + endpoints.liveness.periodMs;
        const read = isChainLate
          ? lagMonitor.rejectIfBehind(stream.next(), nextHeight ?? 1, others, timeoutMs)
          : stream.next();
        const events = (await endpoints.rejectIfFrozen(read, endpoint, others, delayMs)).value;
        attempt.stopTimeout();
        const waitMs = performance.now() - startMs;
        lagMs += waitMs;
        const segments = coverage === "each" ? splitIntoBatches(events) : [events];
        for (let segment = segments.shift(); segment; segment = segments.shift()) {
          try {
            const certified = coverage === "each" ? segment : segment.slice(-1);
            const loading = reader.epochLoader.loadKeys(endpoint, certified, level, attempt.signal);
            // A faulty endpoint can claim a distant epoch, and serve each level of the search slowly.
            await lagMonitor.rejectIfBehind(
              loading,
              nextHeight ?? 1,
              others,
              timing.downloadHedgeMs,
              MAX_EPOCH_COMPETITOR_COUNT,
            );
            segment = checkSegment(reader, segment, coverage, level, nextHeight);
          } catch (error) {
            if (coverage === "last" || segment.length === 1 || error instanceof FrozenError) throw error;
            // The objects before the invalid one are still delivered.
            segments.unshift(...segment.map((finality) => [finality]));
            continue;
          }
          for (const finality of segment) {
            const previousMs = slotTimeMs ?? -Infinity;
            slotTimeMs = reader.getSlotTimeMs(finality.header);
            lagMs = Math.max(0, lagMs - (slotTimeMs - previousMs));
            nextHeight = finality.header.height + 1;
            prunedErrors.clear();
            refusalCount = 0;
            yield {
              value: finality,
              endpoint: endpoint.url,
            };
            signal?.throwIfAborted();
          }
          // Buffered events resolve as microtasks, which would block the event loop for a whole replay.
          await yieldToEventLoop();
          signal?.throwIfAborted();
        }
        lagMonitor.checkDelivery((events.at(-1) as Finality).header, waitMs, others, attempt.signal);
      }
    } catch (error) {
      if (isTransientRefusal(error)) refusalCount++;
      // The attempt has one timeout, which is that of a block.
      if (attempt.signal.aborted) lagMonitor.isChainLate = true;
      if (isPruned(error)) prunedErrors.set(endpoint, error);
      if (!signal?.aborted) endpoint = endpoints.leaveEndpoint(endpoint, error, visited);
      if (prunedErrors.size > others.length) throw combineErrors(prunedErrors);
    } finally {
      attempt.close();
    }
  }
}

export async function* followChain(
  reader: Reader,
  options: FollowOptions,
  coverage: Coverage,
): AsyncGenerator<Served<Finality>, never> {
  const { fromHeight, signal } = options;
  if (fromHeight !== undefined && !(Number.isSafeInteger(fromHeight) && fromHeight >= 1)) {
    throw new RangeError(`fromHeight must be a positive integer, not ${fromHeight}`);
  }
  let parentHash = options.parentHash ?? (fromHeight === 1 ? reader.genesis.chain_id : undefined);
  for await (const served of readConsecutive(reader, options, coverage)) {
    const { header } = served.value;
    if (parentHash !== undefined)
      checkParent(header, normalizeHash("parentHash", parentHash), "the certified block");
    parentHash = computeBlockHash(header);
    yield served;
  }
  throw signal?.reason;
}
