// Consecutive blocks, authenticated by the certificate of the last one.

import { check, computeBlockHash, encodeInteger, normalizeHeader } from "./encoding.js";
import type { Served } from "./endpoints.js";
import { type Endpoint, MAX_RESPONSE_BYTES, Progress } from "./http.js";
import {
  type Block,
  checkBlock,
  MAX_BLOCK_RESPONSE_BYTES,
  parseBlocks,
  type Reader,
  type UnverifiedBlock,
} from "./reader.js";
import type { FinalHeader, Finality, Level, Transaction } from "./types.js";

const MAX_RANGE_LENGTH = 1000;
/** The JSON of a block without its transactions takes about half of this. */
const MAX_HEADER_BYTES = 1024;
/** `ReadAhead` reads ahead of a block that is this many slots and milliseconds old. */
const MIN_LAG_SLOT_COUNT = 4;
const MIN_LAG_MS = 1000;
/** After a failed range, as from an older node, this many blocks are read singly. */
const SINGLE_BLOCK_COUNT = 100;

export interface BlockRange {
  /** Consecutive, and never empty. */
  blocks: Block[];
  /** That of the last block. */
  finality: Finality;
}

/** Supplies the transactions of consecutive old blocks, from ranges of growing length. */
export class ReadAhead {
  #blocks: Block[] = [];
  #rangeLength = 1;
  #firstRangeHeight = 0;

  constructor(
    readonly reader: Reader,
    readonly level: Level,
    readonly signal?: AbortSignal,
  ) {}

  /** Returns `undefined` if the caller must request the block by itself. */
  async findTransactions({ header, block_hash }: FinalHeader): Promise<Transaction[] | undefined> {
    while ((this.#blocks[0]?.header.height ?? Infinity) < header.height) this.#blocks.shift();
    if (header.transaction_count === 0) return [];
    const minLagMs = MIN_LAG_MS + MIN_LAG_SLOT_COUNT * this.reader.genesis.block_interval_ms;
    const isOld = Date.now() - this.reader.getSlotTimeMs(header) >= minLagMs;
    if (this.#blocks.length === 0 && isOld && header.height >= this.#firstRangeHeight) {
      await this.#readRange(header.height);
    }
    const block = this.#blocks[0];
    return block && computeBlockHash(block.header) === block_hash ? block.transactions : undefined;
  }

  async #readRange(height: number): Promise<void> {
    const length = this.#rangeLength;
    this.#rangeLength = Math.min(2 * length, MAX_RANGE_LENGTH);
    if (length === 1) return;
    try {
      this.#blocks = (
        await readBlockRange(this.reader, height, length, this.level, this.signal)
      ).value.blocks;
    } catch {
      this.#rangeLength = 1;
      this.#firstRangeHeight = height + SINGLE_BLOCK_COUNT;
    }
  }
}

export async function readBlockRange(
  reader: Reader,
  fromHeight: number,
  requestedLimit: number,
  level: Level,
  signal?: AbortSignal,
): Promise<Served<BlockRange>> {
  const [limit, progress] = [Math.min(requestedLimit, MAX_RANGE_LENGTH), new Progress()];
  encodeInteger("fromHeight", fromHeight, 8);
  encodeInteger("limit", limit, 4);
  const download = async (endpoint: Endpoint, signal: AbortSignal): Promise<BlockRange> => {
    const path = `/v1/blocks?from_height=${fromHeight}&limit=${limit}&level=${level}`;
    const text = await endpoint.fetchText(path, { maxBytes: MAX_BLOCK_RESPONSE_BYTES, progress, signal });
    const received = parseBlocks<UnverifiedBlock[]>(text, MAX_RESPONSE_BYTES + limit * MAX_HEADER_BYTES);
    check(
      Array.isArray(received) && received.length >= 1 && received.length <= limit,
      `expected 1 to ${limit} blocks`,
    );
    const finality = await reader.fetchFinality(endpoint, fromHeight + received.length - 1, level, signal);
    const blocks = received.map(({ header, transactions }) => ({
      header: normalizeHeader(header),
      transactions,
    }));
    let expectedHash = finality.block_hash;
    for (const { header } of [...blocks].reverse()) {
      check(computeBlockHash(header) === expectedHash, `a block does not have block_hash ${expectedHash}`);
      expectedHash = header.parent_hash;
    }
    return { blocks: blocks.map(checkBlock), finality };
  };
  return reader.endpoints.download(download, { signal }, ({ blocks }) => blocks.length);
}
