// The client's timeouts. The options hold for the default genesis, and a slower chain adds to them.

import { check } from "./encoding.js";
import type { Genesis } from "./types.js";

const DEFAULT_BLOCK_INTERVAL_MS = 500;
const DEFAULT_MAX_DELAY_MS = 150;
const MAX_DELAY_LIMIT_MS = 10_000;

export interface TimeoutOptions {
  /** The time for one endpoint to answer, and to send each further MiB. Default 4,000. */
  requestTimeoutMs?: number;
  /** How long a request may be unanswered before the client checks whether its endpoint is frozen. Default 300. */
  probeDelayMs?: number;
  /** How long a stream may deliver no byte. Validators send a heartbeat every second. Default 2,000. */
  heartbeatTimeoutMs?: number;
  /** How far a stream may fall behind the block schedule before the next endpoint is tried. Default 2,000. */
  maxStreamLagMs?: number;
}

export function computeTiming(genesis: Genesis, options: TimeoutOptions) {
  const { requestTimeoutMs = 4000, heartbeatTimeoutMs = 2000, maxStreamLagMs = 2000 } = options;
  // The chain id does not cover this parameter.
  const maxDelayMs = genesis.parameters?.max_delay_ms ?? DEFAULT_MAX_DELAY_MS;
  check(
    Number.isInteger(maxDelayMs) && maxDelayMs >= 1 && maxDelayMs <= MAX_DELAY_LIMIT_MS,
    `parameters.max_delay_ms is ${maxDelayMs}, but must be 1 to ${MAX_DELAY_LIMIT_MS}`,
  );
  const extraDelayMs = Math.max(0, maxDelayMs - DEFAULT_MAX_DELAY_MS);
  // TCP, TLS and the request take three round trips. A view takes at most eight one-way delays.
  const extraConnectMs = 6 * extraDelayMs;
  const extraFinalityMs =
    Math.max(0, genesis.block_interval_ms - DEFAULT_BLOCK_INTERVAL_MS) + 8 * extraDelayMs;
  const probeDelayMs = (options.probeDelayMs ?? 300) + extraConnectMs;
  // The cap leaves time for other endpoints before the expiry.
  const waitTimeoutMs = requestTimeoutMs + extraConnectMs + Math.min(extraFinalityMs / 4, 15_000);
  return {
    heartbeatTimeoutMs,
    requestTimeoutMs: requestTimeoutMs + extraConnectMs,
    probeDelayMs,
    /** With longer downloads, a reader of every block falls behind. */
    maxDownloadMs: Math.max(genesis.block_interval_ms, probeDelayMs),
    /** For one address of a name that has several: a round trip, and a margin for the client's own link. */
    connectTimeoutMs: 750 + 2 * extraDelayMs,
    /** After this time a block is also requested from the next endpoint, since a slow answer may be padding. */
    downloadHedgeMs: 2.5 * (requestTimeoutMs + extraConnectMs),
    /** Likewise for a result, which may wait for the next block. */
    resultHedgeMs: waitTimeoutMs / 2,
    streamOpenTimeoutMs: heartbeatTimeoutMs + extraConnectMs,
    maxStreamLagMs: maxStreamLagMs + 8 * extraDelayMs,
    /** The wait for finality at one endpoint, as a value of the parameter `timeout_ms`. */
    waitTimeoutMs: Math.ceil(Math.min(waitTimeoutMs, 2 ** 31)),
    /** A proved query has no retry, and waits for the block that certifies the state. */
    provedQueryTimeoutMs: requestTimeoutMs + extraConnectMs + extraFinalityMs,
    /** The default timeout of an operation with retries. It allows for two failed proposers. */
    operationTimeoutMs: 15_000 + 3 * extraFinalityMs,
    /** Validators accept 120 s. The remainder is for clock differences. */
    lifetimeMs: Math.min(60_000 + 2 * extraFinalityMs, 115_000),
  };
}

export type Timing = ReturnType<typeof computeTiming>;
