// Verified reads from one endpoint.

import { check, checkBody, computeBlockHash, normalizeHeader } from "./encoding.js";
import { Endpoints, type FailoverListener } from "./endpoints.js";
import { type Endpoint, type FetchOptions, MAX_RESPONSE_BYTES } from "./http.js";
import { computeTiming, type TimeoutOptions, type Timing } from "./timing.js";
import type { Finality, Genesis, Header, Level, Transaction, TransactionProof } from "./types.js";
import { Verifier } from "./verifier.js";

/**
 * The limit of every genesis, 16 MiB, times the most that JSON expands a body. The genesis's own `max_block_bytes`
 * is no limit for old blocks, since operators may have lowered it.
 */
export const MAX_BLOCK_RESPONSE_BYTES = 5 * (16 << 20) + MAX_RESPONSE_BYTES;

export interface Block {
  header: Header;
  transactions: Transaction[];
  ids: string[];
}

export class Reader {
  readonly verifier: Verifier;
  readonly timing: Timing;
  readonly endpoints: Endpoints;

  constructor(
    readonly genesis: Genesis,
    urls: string[],
    options: TimeoutOptions & { onFailover?: FailoverListener },
  ) {
    this.timing = computeTiming(genesis, options);
    this.endpoints = new Endpoints(urls, this.timing, options.onFailover);
    this.verifier = new Verifier(genesis);
  }

  getSlotTimeMs({ slot }: Header): number {
    return this.genesis.genesis_time_ms + slot * this.genesis.block_interval_ms;
  }

  async checkFinality(finality: Finality, level: Level): Promise<void> {
    await this.verifier.loadKeys();
    this.verifier.verifyFinality(finality, level);
  }

  async checkProof(proof: TransactionProof, id: string, level: Level): Promise<TransactionProof> {
    await this.verifier.loadKeys();
    this.verifier.verifyTransaction(proof, id, level);
    return proof;
  }

  async fetchFinality(endpoint: Endpoint, height: number | "latest", level: Level, signal?: AbortSignal) {
    const finality = await endpoint.fetchJson<Finality>(`/v1/finality/${height}?level=${level}`, { signal });
    await this.checkFinality(finality, level);
    const actual = finality.header.height;
    check(height === "latest" || actual === height, `expected height ${height}, received height ${actual}`);
    return finality;
  }

  async fetchProof(endpoint: Endpoint, id: string, level: Level, signal?: AbortSignal) {
    const path = `/v1/transactions/${id}?level=${level}`;
    return this.checkProof(await endpoint.fetchJson(path, { signal }), id, level);
  }

  /** Fetches a block that is consistent in itself. The caller must still authenticate its header. */
  async fetchBlock(endpoint: Endpoint, height: number, options: FetchOptions): Promise<Block> {
    const { header, transactions } = await endpoint.fetchJson<Block>(`/v1/blocks/${height}`, options);
    return { header: normalizeHeader(header), ...checkBody(transactions, header) };
  }

  async fetchBlockByHash(endpoint: Endpoint, height: number, blockHash: string, signal: AbortSignal) {
    const block = await this.fetchBlock(endpoint, height, { maxBytes: MAX_BLOCK_RESPONSE_BYTES, signal });
    check(
      computeBlockHash(block.header) === blockHash,
      `block ${height} does not have block_hash ${blockHash}`,
    );
    return block;
  }

  async fetchTransactions(endpoint: Endpoint, header: Header, signal: AbortSignal): Promise<Transaction[]> {
    const options = { maxBytes: MAX_BLOCK_RESPONSE_BYTES, signal };
    const block = await endpoint.fetchJson<Block>(`/v1/blocks/${header.height}`, options);
    return checkBody(block.transactions, header).transactions;
  }
}
