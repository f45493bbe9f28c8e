// A chain whose block h is the only one of epoch h - 1, and a mock validator that signs its handovers on demand.

import type { RequestListener } from "node:http";
import { bls12_381 } from "@noble/curves/bls12-381.js";
import { bytesToHex } from "@noble/hashes/utils.js";
import { computeMetadataHash } from "../../src/encoding.js";
import { computeEpochHash } from "../../src/handover.js";
import type { EpochProof, Genesis, Header } from "../../src/index.js";
import { MockChain } from "./chain.js";
import { serveJson } from "./endpoints.js";

const ZERO_HASH = "00".repeat(32);

export class LongChain {
  readonly genesis: Genesis;
  readonly requestedEpochs: number[] = [];
  /** A dealer forges the later epochs, with the group secret of the genesis and vote keys of its own. */
  lastGenuineEpoch = Infinity;
  readonly #chain: MockChain;

  /** The group secret increases by 1 at each of `newKeyEpochs`. */
  constructor(
    readonly lastEpoch: number,
    readonly newKeyEpochs: readonly number[],
    validatorCount?: number,
  ) {
    this.#chain = new MockChain([[1, []]], {}, validatorCount);
    this.genesis = this.#chain.genesis;
  }

  #getGroupSecret(epoch: number): bigint {
    if (epoch > this.lastGenuineEpoch) return 1n;
    return BigInt(1 + this.newKeyEpochs.filter((other) => other <= epoch).length);
  }

  /** `height` is that of the previous epoch's last block. */
  buildProof(epoch: number, height = epoch): EpochProof {
    const isForged = epoch > this.lastGenuineEpoch;
    const voteKeyFactor = isForged ? 1000n : 1n;
    const proof = {
      epoch,
      group_key: bls12_381.G2.Point.BASE.multiplyUnsafe(this.#getGroupSecret(epoch)).toHex(),
      vote_keys: this.genesis.validators.map(({ vote_key }) =>
        isForged ? bls12_381.G2.Point.fromHex(vote_key).multiplyUnsafe(voteKeyFactor).toHex() : vote_key,
      ),
      validator_data_hash: ZERO_HASH,
      handover: { kind: "regular", protocol_hash: ZERO_HASH, execution_hashes: [] as string[] },
    } as EpochProof;
    const next_epoch_hash = bytesToHex(computeEpochHash(proof));
    const metadata_hash = computeMetadataHash({
      protocol_hash: ZERO_HASH,
      next_epoch_hash,
      execution_hashes: [],
    });
    const header = { ...(this.#chain.blocks[0]?.header as Header), epoch: epoch - 1, height, metadata_hash };
    const finality = this.#chain.certifyHeader(header, isForged ? 1n : this.#getGroupSecret(epoch - 1));
    if (isForged) {
      const signature = bls12_381.G1.Point.fromHex(finality.preliminary.signature);
      finality.preliminary.signature = signature.multiplyUnsafe(voteKeyFactor).toHex();
    }
    return { ...proof, finality };
  }

  readonly handler: RequestListener = (request, response) => {
    const [, , resource, key] = String(request.url).split("/");
    if (resource !== "epochs")
      return serveJson(this.buildProof(this.lastEpoch + 1).finality)(request, response);
    this.requestedEpochs.push(Number(key));
    serveJson(this.buildProof(Number(key)))(request, response);
  };
}
