// The hashes with which one epoch installs the next.

import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes } from "@noble/hashes/utils.js";
import {
  check,
  computeMetadataHash,
  decodeHex,
  encodeInteger,
  encodeTagged,
  normalizeFinality,
  normalizeHash,
  normalizeHex,
} from "./encoding.js";
import type { EpochProof, RegularHandover } from "./types.js";

/** Returns `next_epoch_hash`. */
export function computeEpochHash({
  epoch,
  group_key,
  vote_keys,
  validator_data_hash,
}: EpochProof): Uint8Array {
  check(Array.isArray(vote_keys), "vote_keys is not an array");
  return sha256(
    encodeTagged(
      "epoch",
      encodeInteger("epoch", epoch, 8),
      decodeHex("group_key", group_key, 96),
      sha256(concatBytes(...vote_keys.map((key) => decodeHex("vote_keys", key, 96)))),
      decodeHex("validator_data_hash", validator_data_hash, 32),
    ),
  );
}

/** Checks that the header of `proof` commits to its epoch. */
export function checkCommitment(
  proof: EpochProof,
  { protocol_hash, execution_hashes }: RegularHandover,
): void {
  const hashes = { protocol_hash, next_epoch_hash: bytesToHex(computeEpochHash(proof)), execution_hashes };
  check(
    computeMetadataHash(hashes) === normalizeHash("metadata_hash", proof.finality.header.metadata_hash),
    "the metadata_hash of the last block does not commit to the next epoch",
  );
}

/** Returns a copy of a verified `proof` with only the fields that verification reads, in lowercase hex. */
export function normalizeEpochProof(proof: EpochProof): EpochProof {
  const { handover } = proof;
  return {
    epoch: proof.epoch,
    group_key: normalizeHex("group_key", proof.group_key),
    vote_keys: proof.vote_keys.map((key) => normalizeHex("vote_keys", key)),
    validator_data_hash: normalizeHash("validator_data_hash", proof.validator_data_hash),
    finality: normalizeFinality(proof.finality),
    handover: {
      kind: "regular",
      protocol_hash: normalizeHash("protocol_hash", handover.protocol_hash),
      execution_hashes: handover.execution_hashes.map((hash) => normalizeHash("execution_hashes", hash)),
    },
  };
}
