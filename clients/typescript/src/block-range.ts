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
import type { Finality, Level } from "./types.js";

const MAX_RANGE_LENGTH = 1000;
/** The JSON of a block without its transactions takes about half of this. */
const MAX_HEADER_BYTES = 1024;

export interface BlockRange {
  /** Consecutive, and never empty. */
  blocks: Block[];
  /** That of the last block. */
  finality: Finality;
}

export async function readBlockRange(
  reader: Reader,
  fromHeight: number,
  requestedLimit: number,
  level: Level,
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
  return reader.endpoints.requestAny(download, { hedgeMs: reader.timing.downloadHedgeMs });
}
