// The keys of one epoch.

import { bls12_381 } from "@noble/curves/bls12-381.js";
import { yieldToEventLoop } from "./attempt.js";
import { check, decodeHex } from "./encoding.js";
import { decodeKey, decodeTrustedKey, type PublicKey } from "./pairing.js";

const MAX_BLOCKING_MS = 100;
/** Two sets of 4,000 validators. */
const MAX_CACHED_KEY_COUNT = 8000;

const { G2 } = bls12_381;

/** Decoding is most of the cost of a handover, and consecutive epochs share most of their vote keys. */
export class VoteKeyCache {
  readonly #keys = new Map<string, PublicKey>();

  decodeKey(name: string, text: string): PublicKey {
    const key = this.#keys.get(text) ?? decodeTrustedKey(name, text);
    if (this.#keys.size === MAX_CACHED_KEY_COUNT) this.#keys.clear();
    this.#keys.set(text, key);
    return key;
  }
}

/** Vote keys are decoded on first use. */
export class ValidatorSet {
  readonly groupKey: PublicKey;
  readonly faultBound: number;
  readonly threshold: number;
  readonly #encodedKeys: string[];
  /** Element i is the sum of the first i vote keys. */
  readonly #prefixSums: PublicKey[] = [G2.Point.ZERO];
  #keyLoading: Promise<void> | undefined;

  constructor(
    groupKey: string,
    voteKeys: string[],
    private readonly cache: VoteKeyCache,
  ) {
    const distinctKeys = new Set(voteKeys.map((key) => decodeHex("vote_key", key, 96).join()));
    check(distinctKeys.size === voteKeys.length, "two validators have the same vote_key");
    this.groupKey = decodeKey("group_key", groupKey);
    this.faultBound = Math.floor((voteKeys.length - 1) / 3);
    this.threshold = voteKeys.length - this.faultBound;
    this.#encodedKeys = voteKeys;
  }

  /** Decodes the vote keys without blocking the event loop. */
  loadKeys(): Promise<void> {
    this.#keyLoading ??= this.#decodeKeys();
    return this.#keyLoading;
  }

  async #decodeKeys(): Promise<void> {
    let startMs = performance.now();
    for (const index of this.#encodedKeys.keys()) {
      this.#getPrefixSum(index + 1);
      if (performance.now() - startMs < MAX_BLOCKING_MS) continue;
      await yieldToEventLoop();
      startMs = performance.now();
    }
  }

  #getPrefixSum(keyCount: number): PublicKey {
    for (let index = this.#prefixSums.length - 1; index < keyCount; index++) {
      const key = this.cache.decodeKey(`validators[${index}].vote_key`, this.#encodedKeys[index] ?? "");
      this.#prefixSums.push(key.add(this.#getPrefixSum(index)));
    }
    return this.#prefixSums[keyCount] as PublicKey;
  }

  decodeQuorum(name: string, text: string, minCount: number): number[] {
    const validatorCount = this.#encodedKeys.length;
    const indices = [...decodeHex(name, text, Math.ceil(validatorCount / 8))].flatMap((byte, offset) =>
      [0, 1, 2, 3, 4, 5, 6, 7].filter((bit) => (byte >> bit) & 1).map((bit) => 8 * offset + bit),
    );
    check(
      indices.every((index) => index < validatorCount),
      `${name} names a validator that does not exist`,
    );
    check(
      indices.length >= minCount,
      `${name} has ${indices.length} validators, but ${minCount} are required`,
    );
    return indices;
  }

  /** `signers` is in ascending order. */
  addVoteKeys(signers: number[]): PublicKey {
    let sum = G2.Point.ZERO;
    for (const [position, index] of signers.entries()) {
      if (signers[position - 1] !== index - 1) sum = sum.subtract(this.#getPrefixSum(index));
      if (signers[position + 1] !== index + 1) sum = sum.add(this.#getPrefixSum(index + 1));
    }
    return sum;
  }
}
