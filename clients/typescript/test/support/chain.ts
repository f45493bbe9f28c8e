// A chain with real certificates, and a mock validator that serves it.

import type { RequestListener } from "node:http";
import { json } from "node:stream/consumers";
import { bls12_381 } from "@noble/curves/bls12-381.js";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { computeRoot, encodeCommitMessage, encodeStoreMessage } from "../../src/encoding.js";
import { computeChainId } from "../../src/genesis.js";
import {
  type Aggregate,
  computeBlockHash,
  computeTransactionId,
  type Finality,
  type Genesis,
  type Header,
  type Transaction,
} from "../../src/index.js";
import { GROUP_DST, VOTE_DST } from "../../src/verifier.js";
import { serveJson, serveRefusal } from "./endpoints.js";

/** Far in the future, so that nothing has expired by the client's clock. */
export const GENESIS_TIME_MS = 8_000_000_000_000;

const { G2, shortSignatures } = bls12_381;

/** Validator i has the vote secret i + 1, and the group secret is 1. Every validator signs, at level full. */
export class MockChain {
  readonly genesis: Genesis;
  readonly blocks: { header: Header; transactions: Transaction[] }[] = [];
  readonly #finalities: Finality[] = [];

  constructor(
    contents: [slot: number, Transaction[]][],
    overrides: Partial<Genesis> = {},
    validatorCount = 8,
  ) {
    const points = [G2.Point.BASE];
    for (let index = 1; index < validatorCount; index++)
      points.push(G2.Point.BASE.add(points[index - 1] as never));
    this.genesis = {
      version: 1,
      chain_id: "",
      genesis_time_ms: GENESIS_TIME_MS,
      block_interval_ms: 500,
      threshold: validatorCount - Math.floor((validatorCount - 1) / 3),
      share_width: 1,
      group_key: G2.Point.BASE.toHex(),
      validators: points.map((point, index) => ({
        ...{ index, region: "a", vote_key: point.toHex() },
        ...{ transport_key: "aa".repeat(32), share_keys: ["bb".repeat(96)] },
      })),
      ...overrides,
    };
    this.genesis.chain_id = computeChainId(this.genesis);
    for (const [index, [slot, transactions]] of contents.entries()) {
      const parent = this.blocks.at(-1)?.header;
      const header = {
        ...{ epoch: 0, height: index + 1, view: index + 1, slot, proposer: 0 },
        transaction_count: transactions.length,
        parent_hash: parent ? computeBlockHash(parent) : this.genesis.chain_id,
        transactions_root: bytesToHex(computeRoot(transactions.map(computeTransactionId))),
        metadata_hash: "00".repeat(32),
      };
      this.blocks.push({ header, transactions });
    }
  }

  getFinality(height: number): Finality {
    this.#finalities[height] ??= this.certifyHeader(this.blocks[height - 1]?.header as Header);
    return this.#finalities[height];
  }

  getSavedFinality(height: number): Finality {
    const message = encodeStoreMessage(hexToBytes(this.genesis.chain_id), 0, height);
    return { ...this.getFinality(height), saved: { height, ...this.#signAggregate(message) } };
  }

  #signAggregate(message: Uint8Array): Aggregate {
    const count = this.genesis.validators.length;
    const secret = BigInt((count * (count + 1)) / 2);
    return {
      signers: "ff".repeat(count / 8),
      signature: shortSignatures.hash(message, VOTE_DST).multiplyUnsafe(secret).toHex(),
    };
  }

  certifyHeader(header: Header, groupSecret = 1n): Finality {
    const message = encodeCommitMessage(hexToBytes(this.genesis.chain_id), header);
    const preliminary = this.#signAggregate(message);
    return {
      header,
      block_hash: computeBlockHash(header),
      preliminary,
      full: {
        contributors: preliminary.signers,
        signature: shortSignatures.hash(message, GROUP_DST).multiplyUnsafe(groupSecret).toHex(),
      },
    };
  }
}

/** A validator that has forgotten every id: it answers 404 to lookups by id, and `expired` to submissions. */
export class MockValidator {
  tipHeight: number;
  hasQuorum = true;
  /** Refuses the query parameter `chain_id`, and ignores that field of a body. */
  isFirstRelease = false;
  readonly paths: string[] = [];
  /** The bodies of the submissions that passed the check of the chain id. */
  readonly submissions: { chain_id?: string }[] = [];
  /** Replaces the answers to single paths. */
  readonly routes = new Map<string, RequestListener>();

  constructor(readonly chain: MockChain) {
    this.tipHeight = chain.blocks.length;
  }

  readonly handler: RequestListener = async (request, response) => {
    const url = new URL(request.url ?? "", "http://127.0.0.1");
    this.paths.push(url.pathname);
    if (request.method === "POST") {
      const body = (await json(request)) as { chain_id?: string };
      if (this.isFirstRelease && url.searchParams.has("chain_id")) {
        return serveRefusal(400, "invalid_request", "unknown field `chain_id`")(request, response);
      }
      if (!this.isFirstRelease && body.chain_id && body.chain_id !== this.chain.genesis.chain_id) {
        return serveRefusal(400, "wrong_chain")(request, response);
      }
      this.submissions.push(body);
    }
    (this.routes.get(url.pathname) ?? this.#findRoute(url.pathname))(request, response);
  };

  #findRoute(path: string): RequestListener {
    const [, , resource, key] = path.split("/");
    if (!this.hasQuorum && (key === "latest" || resource === "transactions"))
      return serveRefusal(503, "no_quorum");
    if (path === "/v1/transactions") return serveRefusal(400, "expired");
    if (resource === "genesis") return serveJson(this.chain.genesis);
    if (resource === "status") return serveJson({ full_height: this.tipHeight });
    const height = key === "latest" ? this.tipHeight : Number(key);
    if (!(height >= 1 && height <= this.tipHeight)) return serveRefusal(404, "not_found");
    return serveJson(resource === "blocks" ? this.chain.blocks[height - 1] : this.chain.getFinality(height));
  }
}
