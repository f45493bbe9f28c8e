// The chain id is a digest of the genesis, and every signed message contains it. So a valid certificate authenticates
// each field of a genesis that matches its `chain_id`.

import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { check, decodeHex, encodeInteger, encodeTagged, normalizeHash } from "./encoding.js";
import type { Genesis, GenesisValidator } from "./types.js";

/**
 * The part of a genesis that has been checked against its `chain_id`. `compact` is the schedule and the group key, and
 * `complete` adds the vote keys.
 */
export type GenesisCoverage = "compact" | "complete";

function hasAllKeys(validator: GenesisValidator): boolean {
  return validator.region != null && validator.transport_key != null && Boolean(validator.share_keys?.length);
}

/** The field `digest` counts only if a key is absent. */
export function computeValidatorDigest(validator: GenesisValidator): Uint8Array {
  const { region, vote_key, transport_key, share_keys, digest } = validator as Required<GenesisValidator>;
  if (!hasAllKeys(validator)) return decodeHex("digest", digest, 32);
  return sha256(
    concatBytes(
      sha256(utf8ToBytes(region)),
      decodeHex("vote_key", vote_key, 96),
      decodeHex("transport_key", transport_key, 32),
      ...share_keys.map((key) => decodeHex("share_keys", key, 96)),
    ),
  );
}

/** Returns the `chain_id` that `genesis` must have. */
export function computeChainId(genesis: Genesis): string {
  const { application, retain_blocks } = genesis;
  const names = ["version", "genesis_time_ms", "block_interval_ms", "threshold", "share_width"] as const;
  let chainId = sha256(
    encodeTagged(
      "genesis",
      ...names.map((name) => encodeInteger(name, genesis[name] as number, 8)),
      encodeInteger("development", Number(genesis.development ?? false), 8),
      decodeHex("group_key", genesis.group_key, 96),
      ...genesis.validators.map(computeValidatorDigest),
    ),
  );
  if (application != null) {
    const genesisHash = decodeHex("application.genesis_hash", application.genesis_hash, 32);
    chainId = sha256(encodeTagged("application", chainId, genesisHash));
  }
  if (retain_blocks != null) {
    chainId = sha256(encodeTagged("retention", chainId, encodeInteger("retain_blocks", retain_blocks, 8)));
  }
  return bytesToHex(chainId);
}

/** Throws unless `genesis` matches its `chain_id`, and returns what that covers. No content skips the comparison. */
export function checkChainId(genesis: Genesis): GenesisCoverage {
  const partialEntries = genesis.validators.filter((validator) => !hasAllKeys(validator));
  check(
    genesis.share_width != null && partialEntries.every(({ digest }) => digest != null),
    "the genesis lacks share_width, or a validator has neither a digest nor its transport_key and share_keys, so " +
      "chain_id cannot be checked: use the validators' genesis, or the output of `tiercert compact-genesis`",
  );
  check(
    computeChainId(genesis) === normalizeHash("chain_id", genesis.chain_id),
    "chain_id is not the digest of the genesis: only addresses and parameters may be edited",
  );
  return partialEntries.length > 0 ? "compact" : "complete";
}
