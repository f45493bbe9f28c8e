// Verified reads from one endpoint.

import {
  check,
  checkAuditPath,
  checkBody,
  checkProofId,
  computeBlockHash,
  normalizeFinality,
  normalizeHash,
  normalizeHeader,
  normalizeProof,
} from "./encoding.js";
import { Endpoints, type FailoverListener } from "./endpoints.js";
import { EpochLoader } from "./epochs.js";
import {
  ApiError,
  type Endpoint,
  type FetchOptions,
  MAX_RESPONSE_BYTES,
  raiseConnectTimeout,
} from "./http.js";
import { computeTiming, type TimeoutOptions, type Timing } from "./timing.js";
import type { Finality, Genesis, Header, Level, Transaction, TransactionProof } from "./types.js";
import { Verifier } from "./verifier.js";

/**
 * The limit of every genesis, 16 MiB, times the most that JSON expands a body. The genesis's own `max_block_bytes`
 * is no limit for old blocks, since operators may have lowered it.
 */
export const MAX_BLOCK_RESPONSE_BYTES = 5 * (16 << 20) + MAX_RESPONSE_BYTES;

const MAX_CACHED_FINALITY_COUNT = 256;

export interface Block {
  header: Header;
  transactions: Transaction[];
  ids: string[];
}

/** A block as an endpoint has sent it. Its `header` is well-formed, and nothing is authenticated. */
export type UnverifiedBlock = Omit<Block, "ids">;

const TRANSACTION_FIELD = String.raw`\s*"(?:payload"\s*:\s*"[0-9a-fA-FxX]*"|expires_at_ms"\s*:\s*\d+)\s*`;
const TRANSACTION_PATTERN = new RegExp(
  String.raw`\{${TRANSACTION_FIELD},${TRANSACTION_FIELD}\}\s*,?\s*`,
  "g",
);

/** Other JSON of a block's size can exhaust the heap, or block `JSON.parse` for minutes. */
export function parseBlocks<T>(text: string, maxOtherBytes = MAX_RESPONSE_BYTES): T {
  check(
    text.replace(TRANSACTION_PATTERN, "").length <= maxOtherBytes,
    `a block has over ${maxOtherBytes} bytes that are not transactions`,
  );
  return JSON.parse(text);
}

async function downloadBlock(
  endpoint: Endpoint,
  height: number,
  options: FetchOptions,
): Promise<UnverifiedBlock> {
  const text = await endpoint.fetchText(`/v1/blocks/${height}`, options);
  // Node.js frees a connection one turn of the event loop later. Consecutive downloads would otherwise alternate between
  // two, each of which idles long enough to restart TCP slow start.
  if (typeof setImmediate === "function") await new Promise((resolve) => setImmediate(resolve));
  return parseBlocks(text);
}

/** Checks the body, which takes seconds in a large block. So the caller authenticates the header first. */
export function checkBlock({ header, transactions }: UnverifiedBlock): Block {
  return { header, ...checkBody(transactions, header) };
}

/** A caller may take a present part for a proved one, but the store votes of a compact genesis prove nothing. */
export function keepProvedParts(finality: Finality, provedLevel: Level): Finality {
  return normalizeFinality(provedLevel === "saved" ? finality : { ...finality, saved: undefined });
}

export class Reader {
  /** A copy, so that the caller cannot change the schedule after its check. */
  readonly genesis: Genesis;
  readonly verifier: Verifier;
  readonly epochLoader: EpochLoader;
  readonly timing: Timing;
  readonly endpoints: Endpoints;
  /** Without it, each proof of one block would block the thread for a pairing check, while other requests time out. */
  readonly #verifiedFinalities = new Map<string, Finality>();
  /** Added to `performance.now()`, a lower bound of the Unix time: validators certify no block before its slot. */
  #chainTimeOriginMs = -Infinity;

  constructor(genesis: Genesis, urls: string[], options: TimeoutOptions & { onFailover?: FailoverListener }) {
    this.genesis = { ...genesis };
    this.timing = computeTiming(genesis, options);
    this.endpoints = new Endpoints(urls, this.timing, options.onFailover);
    this.verifier = new Verifier(genesis);
    this.epochLoader = new EpochLoader(this.verifier, genesis);
    raiseConnectTimeout(this.timing.connectTimeoutMs);
  }

  getSlotTimeMs({ slot }: Header): number {
    return this.genesis.genesis_time_ms + slot * this.genesis.block_interval_ms;
  }

  /** Returns by how much the local clock is behind at least, according to the verified blocks. */
  getClockLagMs(): number {
    return Math.max(0, Math.floor(this.#chainTimeOriginMs + performance.now()) - Date.now());
  }

  #recordSlotTime(header: Header): void {
    this.#chainTimeOriginMs = Math.max(
      this.#chainTimeOriginMs,
      this.getSlotTimeMs(header) - performance.now(),
    );
  }

  /** Throws `wrong_chain` unless `chainId`, which an endpoint has sent, is that of the genesis. */
  checkSameChain(chainId: string): void {
    const [actual, expected] = [chainId, this.genesis.chain_id].map((id) => normalizeHash("chain_id", id));
    if (actual !== expected) {
      throw new ApiError("wrong_chain", `the endpoint serves chain ${actual}, but chain_id is ${expected}`);
    }
  }

  async checkFinality(
    endpoint: Endpoint,
    finality: Finality,
    level: Level,
    signal?: AbortSignal,
  ): Promise<Finality> {
    await this.epochLoader.loadKeys(endpoint, [finality], level, signal);
    // A handover invalidates the heights beyond it, so the key has their number.
    const [cache, key] = [
      this.#verifiedFinalities,
      JSON.stringify([this.verifier.handoverCount, level, finality]),
    ];
    if (!cache.has(key)) {
      const provedLevel = this.verifier.verifyFinality(finality, level);
      this.#recordSlotTime(finality.header);
      if (cache.size === MAX_CACHED_FINALITY_COUNT) cache.delete(cache.keys().next().value as string);
      cache.set(key, keepProvedParts(finality, provedLevel));
    }
    return structuredClone(cache.get(key) as Finality);
  }

  async checkProof(
    endpoint: Endpoint,
    proof: TransactionProof,
    id: string,
    level: Level,
    signal?: AbortSignal,
  ): Promise<TransactionProof> {
    checkProofId(proof, id);
    const certifiedProof = {
      ...proof,
      finality: await this.checkFinality(endpoint, proof.finality, level, signal),
    };
    checkAuditPath(certifiedProof);
    return normalizeProof(certifiedProof);
  }

  fetchUnverifiedFinality(endpoint: Endpoint, height: number | "latest", level: Level, signal?: AbortSignal) {
    return endpoint.fetchJson<Finality>(`/v1/finality/${height}?level=${level}`, { signal });
  }

  async fetchFinality(endpoint: Endpoint, height: number | "latest", level: Level, signal?: AbortSignal) {
    const finality = await this.checkFinality(
      endpoint,
      await this.fetchUnverifiedFinality(endpoint, height, level, signal),
      level,
      signal,
    );
    const actual = finality.header.height;
    check(height === "latest" || actual === height, `expected height ${height}, received height ${actual}`);
    return finality;
  }

  async fetchProof(endpoint: Endpoint, id: string, level: Level, signal?: AbortSignal, expiresAtMs?: number) {
    const expiry = expiresAtMs === undefined ? "" : `&expires_at_ms=${expiresAtMs}`;
    const path = `/v1/transactions/${id}?level=${level}${expiry}`;
    return this.checkProof(endpoint, await endpoint.fetchJson(path, { signal }), id, level, signal);
  }

  /** The caller must authenticate the header, and then call `checkBlock`. */
  async fetchBlock(endpoint: Endpoint, height: number, options: FetchOptions): Promise<UnverifiedBlock> {
    const { header, transactions } = await downloadBlock(endpoint, height, options);
    return { header: normalizeHeader(header), transactions };
  }

  async fetchBlockByHash(endpoint: Endpoint, height: number, blockHash: string, options: FetchOptions) {
    const block = await this.fetchBlock(endpoint, height, { ...options, maxBytes: MAX_BLOCK_RESPONSE_BYTES });
    check(
      computeBlockHash(block.header) === blockHash,
      `block ${height} does not have block_hash ${blockHash}`,
    );
    return checkBlock(block);
  }

  async fetchTransactions(endpoint: Endpoint, header: Header, options: FetchOptions): Promise<Transaction[]> {
    const block = await downloadBlock(endpoint, header.height, {
      ...options,
      maxBytes: MAX_BLOCK_RESPONSE_BYTES,
    });
    return checkBody(block.transactions, header).transactions;
  }
}
