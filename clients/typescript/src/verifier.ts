// Offline verification. Each method returns the level that is proved, or throws a VerificationError.

import { bls12_381 } from "@noble/curves/bls12-381.js";
import { sleep } from "./attempt.js";
import {
  check,
  checkAuditPath,
  checkProofId,
  computeBlockHash,
  computeTransactionId,
  decodeHex,
  encodeCommitMessage,
  encodeStoreMessage,
  normalizeHash,
  VerificationError,
} from "./encoding.js";
import { checkChainId, type GenesisCoverage } from "./genesis.js";
import {
  decodeKey,
  decodeSignature,
  decodeTrustedKey,
  type Equation,
  type PublicKey,
  verifyEquations,
} from "./pairing.js";
import type { Finality, Genesis, Level, Transaction, TransactionProof } from "./types.js";

export const VOTE_DST = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
export const GROUP_DST = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_NUL_";
const MAX_BLOCKING_MS = 100;
const LEVELS: Level[] = ["preliminary", "full", "saved"];

const { G2, shortSignatures } = bls12_381;

type Claim = Equation & { level: Level };

function buildClaim(level: Level, text: string, message: Uint8Array, dst: string, key: PublicKey): Claim {
  const signature = decodeSignature(`${level}.signature`, text);
  check(!key.is0(), `${level}.signature is invalid`);
  return { level, signature, message: shortSignatures.hash(message, dst), key };
}

function checkClaims(claims: Claim[]): void {
  if (verifyEquations(claims)) return;
  const invalid = claims.find((claim) => !verifyEquations([claim]));
  throw new VerificationError(`${invalid?.level}.signature is invalid`);
}

function checkLevel(level: Level, least: Level): Level {
  check(LEVELS.includes(least), `the level must be preliminary, full or saved, not ${least}`);
  check(LEVELS.indexOf(level) >= LEVELS.indexOf(least), `the level is ${level}, but ${least} is required`);
  return level;
}

/** Verifies the header and the threshold signature alone, and ignores the other parts. */
export class GroupVerifier {
  protected readonly chainId: Uint8Array;
  readonly #groupKey: PublicKey;

  constructor(groupKey: string, chainId: string) {
    this.#groupKey = decodeKey("group_key", groupKey);
    this.chainId = decodeHex("chain_id", chainId, 32);
  }

  verifyFinality(finality: Finality, least: Level = "full"): Level {
    checkClaims([this.buildThresholdClaim(finality, this.checkHeader(finality))]);
    return checkLevel("full", least);
  }

  /** Verifies that `proof` shows exactly `transaction`, or the transaction with that id, in a final block. */
  verifyTransaction(
    proof: TransactionProof,
    transaction: Transaction | string,
    least: Level = "full",
  ): Level {
    const id =
      typeof transaction === "string" ? normalizeHash("id", transaction) : computeTransactionId(transaction);
    checkProofId(proof, id);
    const level = this.verifyFinality(proof.finality, least);
    checkAuditPath(proof);
    return level;
  }

  /** Returns the commit message. */
  protected checkHeader(finality: Finality): Uint8Array {
    const blockHash = computeBlockHash(finality?.header);
    check(
      blockHash === normalizeHash("block_hash", finality.block_hash),
      "the header does not match block_hash",
    );
    check(finality.header.epoch === 0, `epoch ${finality.header.epoch} is not supported`);
    return encodeCommitMessage(this.chainId, finality.header);
  }

  protected buildThresholdClaim({ full }: Finality, message: Uint8Array): Claim {
    check(full, "the full certificate is missing");
    return buildClaim("full", full.signature, message, GROUP_DST, this.#groupKey);
  }
}

/** Verifies every part that is present. Vote keys are decoded on first use, so keep the instance. */
export class Verifier extends GroupVerifier {
  /** The part of the genesis that has been checked against its `chain_id`. */
  readonly genesisCoverage: GenesisCoverage;
  readonly #encodedKeys: string[];
  /** Element i is the sum of the first i vote keys. */
  readonly #prefixSums: PublicKey[] = [G2.Point.ZERO];
  readonly #faultBound: number;
  readonly #threshold: number;
  #keyLoading: Promise<void> | undefined;

  /** Throws if `genesis` is malformed, or does not match its `chain_id`. */
  constructor(genesis: Genesis) {
    const { version, group_key, chain_id, threshold, validators } = genesis;
    super(group_key, chain_id);
    check(version === 1, `genesis version ${version} is not supported`);
    check(
      validators?.length > 0 && validators.every((validator, index) => validator.index === index),
      "validators must not be empty, and must be in index order",
    );
    this.#encodedKeys = validators.map(({ vote_key }) => vote_key);
    const distinctKeys = new Set(this.#encodedKeys.map((key) => decodeHex("vote_key", key, 96).join()));
    check(distinctKeys.size === validators.length, "two validators have the same vote_key");
    this.#faultBound = Math.floor((validators.length - 1) / 3);
    this.#threshold = validators.length - this.#faultBound;
    check(threshold === this.#threshold, `threshold is ${threshold}, expected ${this.#threshold}`);
    this.genesisCoverage = checkChainId(genesis);
  }

  /**
   * Decodes the vote keys without blocking the event loop. Otherwise the first verification does it, which takes
   * seconds with thousands of validators, and lets the timeouts of concurrent requests pass.
   */
  loadKeys(): Promise<void> {
    this.#keyLoading ??= this.#decodeKeys();
    return this.#keyLoading;
  }

  async #decodeKeys(): Promise<void> {
    let startMs = performance.now();
    for (const index of this.#encodedKeys.keys()) {
      this.#getPrefixSum(index + 1);
      if (performance.now() - startMs < MAX_BLOCKING_MS) continue;
      await sleep(0);
      startMs = performance.now();
    }
  }

  #getPrefixSum(keyCount: number): PublicKey {
    for (let index = this.#prefixSums.length - 1; index < keyCount; index++) {
      const key = decodeTrustedKey(`validators[${index}].vote_key`, this.#encodedKeys[index] ?? "");
      this.#prefixSums.push(key.add(this.#getPrefixSum(index)));
    }
    return this.#prefixSums[keyCount] as PublicKey;
  }

  override verifyFinality(finality: Finality, least: Level = "full"): Level {
    return this.verifyFinalities([finality], least)[0] as Level;
  }

  /** Like `verifyFinality` for each of `finalities`, with one pairing check for all. */
  verifyFinalities(finalities: Finality[], least: Level = "full"): Level[] {
    const claims = finalities.map((finality) => this.#buildClaims(finality, least));
    checkClaims(claims.flat());
    return claims.map((claims) => (claims.at(-1) as Claim).level);
  }

  /** Checks everything but the signature equations. */
  #buildClaims(finality: Finality, least: Level): Claim[] {
    const message = this.checkHeader(finality);
    const { header, preliminary, full, saved } = finality;
    check(preliminary, "the preliminary certificate is missing");
    const level = checkLevel(saved != null ? "saved" : full != null ? "full" : "preliminary", least);
    const claims = [this.#buildAggregateClaim("preliminary", preliminary, message, this.#threshold)];
    if (level !== "preliminary") {
      claims.push(this.buildThresholdClaim(finality, message));
      this.#decodeQuorum("full.contributors", full?.contributors ?? "", this.#threshold);
    }
    if (saved != null) {
      const storeMessage = encodeStoreMessage(this.chainId, header.epoch, saved.height);
      check(saved.height >= header.height, `saved.height is below the block's height ${header.height}`);
      claims.push(this.#buildAggregateClaim("saved", saved, storeMessage, this.#faultBound + 1));
    }
    return claims;
  }

  #decodeQuorum(name: string, text: string, minCount: number): number[] {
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

  #buildAggregateClaim(
    level: Level,
    aggregate: Finality["preliminary"],
    message: Uint8Array,
    minCount: number,
  ): Claim {
    const signers = this.#decodeQuorum(`${level}.signers`, aggregate.signers, minCount);
    let sum = G2.Point.ZERO;
    for (const [position, index] of signers.entries()) {
      if (signers[position - 1] !== index - 1) sum = sum.subtract(this.#getPrefixSum(index));
      if (signers[position + 1] !== index + 1) sum = sum.add(this.#getPrefixSum(index + 1));
    }
    return buildClaim(level, aggregate.signature, message, VOTE_DST, sum);
  }
}
