// Offline verification. Each method returns the level that is proved, or throws a VerificationError.

import { bls12_381 } from "@noble/curves/bls12-381.js";
import { bytesToHex, equalBytes } from "@noble/curves/utils.js";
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
import { checkCommitment, computeEpochHash, normalizeEpochProof } from "./handover.js";
import { decodeKey, decodeSignature, type Equation, type PublicKey, verifyEquations } from "./pairing.js";
import { checkExecution, checkResult, ExecutionFailedError, SUCCESS_CODE } from "./result.js";
import type {
  Aggregate,
  EpochProof,
  ExecutionProof,
  Finality,
  Genesis,
  Header,
  Level,
  ResultProof,
  SavedCertificate,
  Transaction,
  TransactionProof,
} from "./types.js";
import { ValidatorSet, VoteKeyCache } from "./validator-set.js";

export const VOTE_DST = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
export const GROUP_DST = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_NUL_";
/** Bounds the memory of decoded keys. One finality object needs those of two epochs at most. */
const MAX_DECODED_EPOCH_COUNT = 8;
/**
 * The handovers up to this epoch are verified in sequence before any later one, so no endpoint can hide a new group key
 * among them.
 */
export const LAST_SEQUENTIAL_EPOCH = 8;
/** Bounds the bitmaps of an epoch whose size is unknown. */
const MAX_BITMAP_BYTES = 8192;
const LEVELS: Level[] = ["preliminary", "full", "saved"];

const { shortSignatures } = bls12_381;

/** An earlier handover must be added first. */
export class UnknownEpochError extends VerificationError {
  constructor(epoch: number) {
    super(`the validators of epoch ${epoch} are unknown: the proof of each handover up to it is required`);
  }
}

type Claim = Equation & { name: string };

function buildClaim(name: string, text: string, message: Uint8Array, dst: string, key: PublicKey): Claim {
  const signature = decodeSignature(`${name}.signature`, text);
  check(!key.is0(), `${name}.signature is invalid`);
  return { name, signature, message: shortSignatures.hash(message, dst), key };
}

function buildAggregateClaim(
  name: string,
  aggregate: Aggregate,
  message: Uint8Array,
  set: ValidatorSet,
  minCount: number,
): Claim {
  const signers = set.decodeQuorum(`${name}.signers`, aggregate?.signers, minCount);
  return buildClaim(name, aggregate.signature, message, VOTE_DST, set.addVoteKeys(signers));
}

function buildThresholdClaim({ full }: Finality, message: Uint8Array, groupKey: PublicKey): Claim {
  check(full, "the full certificate is missing");
  return buildClaim("full", full.signature, message, GROUP_DST, groupKey);
}

function checkClaims(claims: Claim[]): void {
  if (verifyEquations(claims)) return;
  const invalid = claims.find((claim) => !verifyEquations([claim]));
  throw new VerificationError(`${invalid?.name}.signature is invalid`);
}

/** A skip cannot verify these parts, but they are exported, so every verifier must be able to read them. */
function checkUnverifiedParts({ preliminary, full }: Finality): void {
  decodeHex("preliminary.signature", preliminary?.signature, 48);
  for (const [name, text] of [
    ["preliminary.signers", preliminary.signers],
    ["full.contributors", full?.contributors ?? ""],
  ] as const)
    check(decodeHex(name, text).length <= MAX_BITMAP_BYTES, `${name} exceeds ${MAX_BITMAP_BYTES} bytes`);
}

function isAtLeast(level: Level | undefined, least: Level): level is Level {
  return level !== undefined && LEVELS.indexOf(level) >= LEVELS.indexOf(least);
}

function listVoteKeys({ validators }: Genesis): string[] {
  return validators.map(({ vote_key }) => bytesToHex(decodeHex("vote_key", vote_key, 96)));
}

function checkLevel(level: Level, least: Level): Level {
  check(LEVELS.includes(least), `the level must be preliminary, full or saved, not ${least}`);
  check(isAtLeast(level, least), `the level is ${level}, but ${least} is required`);
  return level;
}

/** Verifies the header and the threshold signature alone, in every epoch that has its group key. */
export class GroupVerifier {
  protected readonly chainId: Uint8Array;
  readonly #groupKey: PublicKey;

  constructor(groupKey: string, chainId: string) {
    this.#groupKey = decodeKey("group_key", groupKey);
    this.chainId = decodeHex("chain_id", chainId, 32);
  }

  verifyFinality(finality: Finality, least: Level = "full"): Level {
    checkClaims([buildThresholdClaim(finality, this.checkHeader(finality), this.#groupKey)]);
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

  /** Verifies that a final block certifies the execution, and so its `app_hash`. */
  verifyExecution(proof: ExecutionProof, least: Level = "full"): Level {
    const level = this.verifyFinality(proof?.finality, least);
    checkExecution(proof);
    return level;
  }

  /** Verifies that `transaction` has executed with code 0. A valid proof of another code throws `ExecutionFailedError`. */
  verifySuccess(proof: ResultProof, transaction: Transaction, least: Level = "full"): Level {
    const level = this.verifyFinality(proof?.execution?.finality, least);
    const result = checkResult(proof, computeTransactionId(transaction));
    if (result.code !== SUCCESS_CODE) throw new ExecutionFailedError(result);
    return level;
  }

  /** Returns the commit message. */
  protected checkHeader(finality: Finality): Uint8Array {
    const blockHash = computeBlockHash(finality?.header);
    check(
      blockHash === normalizeHash("block_hash", finality.block_hash),
      "the header does not match block_hash",
    );
    return encodeCommitMessage(this.chainId, finality.header);
  }
}

/** A class, so that no parsed genesis can pass for it. */
class TrustedKeys {
  constructor(
    readonly chain_id: string,
    readonly group_key: string,
    readonly voteKeys: string[],
  ) {}
}

/**
 * Verifies every part that is present, against the genesis and the epochs that `addEpoch` has installed. Vote keys are
 * decoded on first use, so keep the instance.
 *
 * Invariant: a level is returned only if it rests on a key that the chain id covers or that the caller has supplied. So
 * a compact genesis proves only level full in epoch 0, until `checkVoteKeys` has succeeded. With `requireEveryHandover`
 * the group key alone proves nothing, so it then proves no level and no handover.
 */
export class Verifier extends GroupVerifier {
  /** The part of the genesis that has been checked against its `chain_id`. */
  readonly genesisCoverage: GenesisCoverage;
  readonly #genesisSet: ValidatorSet;
  /** The vote keys of a compact genesis, until they are checked. */
  #uncheckedVoteKeys: string[] | undefined;
  /** The verified handovers, ascending. Their epochs need not be consecutive. */
  readonly #epochProofs: EpochProof[] = [];
  #maySkipHandovers = true;
  /** By epoch. The least recently used comes first. */
  readonly #decodedSets = new Map<number, ValidatorSet>();
  readonly #voteKeyCache = new VoteKeyCache();

  /** Throws if `genesis` is malformed, does not match its `chain_id`, or lacks an input of that digest. */
  constructor(genesis: Genesis | TrustedKeys) {
    super(genesis.group_key, genesis.chain_id);
    if (genesis instanceof TrustedKeys) {
      this.#genesisSet = new ValidatorSet(genesis.group_key, genesis.voteKeys, this.#voteKeyCache);
      this.genesisCoverage = "complete";
      return;
    }
    const { version, group_key, threshold, validators } = genesis;
    check(version === 1, `genesis version ${version} is not supported`);
    check(
      validators?.length > 0 && validators.every((validator, index) => validator.index === index),
      "validators must not be empty, and must be in index order",
    );
    const voteKeys = listVoteKeys(genesis);
    this.#genesisSet = new ValidatorSet(group_key, voteKeys, this.#voteKeyCache);
    const expected = this.#genesisSet.threshold;
    check(threshold === expected, `threshold is ${threshold}, expected ${expected}`);
    this.genesisCoverage = checkChainId(genesis);
    if (this.genesisCoverage === "compact") this.#uncheckedVoteKeys = voteKeys;
  }

  /** Creates a verifier of the keys of epoch 0. As with `GroupVerifier`, the caller vouches for them. */
  static fromTrustedKeys(chainId: string, groupKey: string, voteKeys: string[]): Verifier {
    return new Verifier(new TrustedKeys(chainId, groupKey, [...voteKeys]));
  }

  /** Whether the genesis is compact, and `checkVoteKeys` has not succeeded yet. */
  get hasUncheckedVoteKeys(): boolean {
    return this.#uncheckedVoteKeys !== undefined;
  }

  /** Whether every proof and every handover needs `checkVoteKeys` first. */
  get requiresCompleteGenesis(): boolean {
    return this.hasUncheckedVoteKeys && !this.#maySkipHandovers;
  }

  /** Whether proving `least` with the unverified `finality` needs `checkVoteKeys` first. */
  needsVoteKeyCheck(finality: Finality, least: Level): boolean {
    return this.hasUncheckedVoteKeys && !isAtLeast(this.#getProvableLevel(finality), least);
  }

  /** Authenticates the vote keys of a compact genesis with the `complete` one, which may come from anywhere. */
  checkVoteKeys(complete: Genesis): void {
    check(
      equalBytes(decodeHex("chain_id", complete?.chain_id, 32), this.chainId) &&
        checkChainId(complete) === "complete",
      "expected the complete genesis of this chain_id",
    );
    check(
      !this.#uncheckedVoteKeys || this.#uncheckedVoteKeys.join() === listVoteKeys(complete).join(),
      "the vote keys of the compact genesis are not those that chain_id covers",
    );
    this.#uncheckedVoteKeys = undefined;
  }

  /** Returns the highest level of `finality` that rests on an authenticated key. It verifies nothing. */
  #getProvableLevel({ header, full, saved }: Finality): Level | undefined {
    if (this.requiresCompleteGenesis) return undefined;
    const hasCheckedKeys = (epoch: number) => epoch > 0 || !this.hasUncheckedVoteKeys;
    if (saved != null && hasCheckedKeys(saved.epoch ?? header.epoch)) return "saved";
    if (full != null) return "full";
    return hasCheckedKeys(header.epoch) ? "preliminary" : undefined;
  }

  /**
   * Makes every handover need the vote keys of its previous epoch, which exposes a forgery with the group secret. It is
   * not the default, because a first proof then needs every epoch. Call it first if epoch 8 still has the group key of a
   * dealer that may have kept the secret. A compact genesis then needs `checkVoteKeys`.
   */
  requireEveryHandover(): void {
    this.#maySkipHandovers = false;
  }

  /**
   * Whether the handover to `epoch` is verified with the vote keys of the previous one.
   *
   * Invariant: the genesis's group key, whose secret a dealer may know, authenticates a handover alone only if the first
   * eight, verified in sequence, have kept it, and no known one has replaced it.
   */
  requiresPreviousEpoch(epoch: number): boolean {
    const proof = this.#findProof(epoch - 1);
    if (!this.#maySkipHandovers || !proof || proof.epoch < LAST_SEQUENTIAL_EPOCH) return true;
    // The proof of a known epoch is only compared.
    if (this.hasEpoch(epoch)) return false;
    const genesisKey = this.#genesisSet.groupKey.toHex();
    return proof.group_key === genesisKey && this.#epochProofs.at(-1)?.group_key !== genesisKey;
  }

  get latestEpoch(): number {
    return this.findKnownEpoch(Infinity);
  }

  /** The number of verified handovers. It never decreases. */
  get handoverCount(): number {
    return this.#epochProofs.length;
  }

  /** Returns the highest known epoch up to `epoch`. */
  findKnownEpoch(epoch: number): number {
    return this.#findProof(epoch)?.epoch ?? 0;
  }

  hasEpoch(epoch: number): boolean {
    return this.findKnownEpoch(epoch) === epoch;
  }

  #countProofsUpTo(epoch: number): number {
    let count = this.#epochProofs.length;
    while ((this.#epochProofs[count - 1]?.epoch ?? -Infinity) > epoch) count--;
    return count;
  }

  /** Returns the proof of the highest known epoch up to `epoch`. */
  #findProof(epoch: number): EpochProof | undefined {
    return this.#epochProofs[this.#countProofsUpTo(epoch) - 1];
  }

  /** Returns the verified proofs of the known epochs, with which another verifier reaches `latestEpoch`. */
  getEpochProofs(): EpochProof[] {
    return structuredClone(this.#epochProofs);
  }

  /**
   * Decodes the vote keys of `epoch` without blocking the event loop. Otherwise the first verification does it, which
   * takes seconds with thousands of validators, and lets the timeouts of concurrent requests pass.
   */
  loadKeys(epoch = this.latestEpoch): Promise<void> {
    return this.#getValidatorSet(epoch).loadKeys();
  }

  /**
   * Verifies the handover to `proof.epoch`, and installs its keys. Adding the same handover again has no effect.
   *
   * Unless `requiresPreviousEpoch` holds, any earlier epoch with the previous one's group key suffices.
   */
  addEpoch(proof: EpochProof): void {
    this.checkHeader(proof?.finality);
    const { handover, epoch } = proof;
    const finality = { ...proof.finality, saved: undefined };
    const previousEpoch = finality.header.epoch;
    check(epoch === previousEpoch + 1, `a block of epoch ${previousEpoch} can install only the next epoch`);
    check(handover?.kind === "regular", "handover.kind must be regular");
    checkCommitment(proof, handover);
    if (this.requiresPreviousEpoch(epoch)) this.verifyFinality(finality, "full");
    else this.#verifyThresholdSignature(finality);
    this.#insertProof(normalizeEpochProof({ ...proof, finality }));
  }

  /** Verifies `finality` with the group key of the highest known epoch up to its own. */
  #verifyThresholdSignature(finality: Finality): void {
    const knownEpoch = this.findKnownEpoch(finality.header.epoch);
    const { groupKey } = this.#getValidatorSet(knownEpoch);
    const claims = [buildThresholdClaim(finality, this.checkHeader(finality), groupKey)];
    checkUnverifiedParts(finality);
    if (knownEpoch === finality.header.epoch) checkClaims(claims);
    else if (!verifyEquations(claims)) throw new UnknownEpochError(finality.header.epoch);
    this.#checkHeight(finality.header);
  }

  #insertProof(proof: EpochProof): void {
    const known = this.#findProof(proof.epoch);
    if (known?.epoch === proof.epoch) {
      check(
        known.finality.block_hash === proof.finality.block_hash &&
          equalBytes(computeEpochHash(known), computeEpochHash(proof)),
        `another handover to epoch ${proof.epoch} has been verified: more than f validators are faulty`,
      );
      return;
    }
    this.#loadValidatorSet(proof);
    this.#epochProofs.splice(this.#countProofsUpTo(proof.epoch), 0, proof);
  }

  #getValidatorSet(epoch: number): ValidatorSet {
    if (epoch === 0) return this.#genesisSet;
    const proof = this.#findProof(epoch);
    if (proof?.epoch !== epoch) throw new UnknownEpochError(epoch);
    return this.#loadValidatorSet(proof);
  }

  #loadValidatorSet({ epoch, group_key, vote_keys }: EpochProof): ValidatorSet {
    const sets = this.#decodedSets;
    const set = sets.get(epoch) ?? new ValidatorSet(group_key, vote_keys, this.#voteKeyCache);
    sets.delete(epoch);
    if (sets.size === MAX_DECODED_EPOCH_COUNT) sets.delete(sets.keys().next().value as number);
    sets.set(epoch, set);
    return set;
  }

  /** Returns the heights of the nearest known handovers before and after the blocks of `epoch`. */
  #getHandoverHeights(epoch: number): [previous: number, next: number] {
    const count = this.#countProofsUpTo(epoch);
    const getHeight = (index: number) => this.#epochProofs[index]?.finality.header.height;
    return [getHeight(count - 1) ?? 0, getHeight(count) ?? Infinity];
  }

  #checkHeight({ epoch, height }: Header): void {
    const [previous, next] = this.#getHandoverHeights(epoch);
    check(height > previous && height <= next, `height ${height} is outside epoch ${epoch}`);
  }

  override verifyFinality(finality: Finality, least: Level = "full"): Level {
    return this.verifyFinalities([finality], least)[0] as Level;
  }

  /** Like `verifyFinality` for each of `finalities`, with one pairing check for all. */
  verifyFinalities(finalities: Finality[], least: Level = "full"): Level[] {
    const claims = finalities.map((finality) => this.#buildClaims(finality, least));
    checkClaims(claims.flat());
    return finalities.map((finality) => {
      const level = this.#getProvableLevel(finality);
      check(
        isAtLeast(level, least),
        `level ${least} of epoch 0 rests on vote keys that chain_id does not cover in a compact genesis: use the ` +
          "complete genesis, a Client, or level full without requireEveryHandover",
      );
      return level;
    });
  }

  /** Checks everything but the signature equations. */
  #buildClaims(finality: Finality, least: Level): Claim[] {
    const message = this.checkHeader(finality);
    const { header, preliminary, full, saved } = finality;
    const set = this.#getValidatorSet(header.epoch);
    this.#checkHeight(header);
    check(preliminary, "the preliminary certificate is missing");
    const level = checkLevel(saved != null ? "saved" : full != null ? "full" : "preliminary", least);
    const claims = [buildAggregateClaim("preliminary", preliminary, message, set, set.threshold)];
    if (level !== "preliminary") {
      claims.push(buildThresholdClaim(finality, message, set.groupKey));
      set.decodeQuorum("full.contributors", full?.contributors ?? "", set.threshold);
    }
    if (saved != null) claims.push(this.#buildSavedClaim(saved, header));
    return claims;
  }

  #buildSavedClaim(saved: SavedCertificate, header: Header): Claim {
    const [epoch, height] = [saved.epoch ?? header.epoch, saved.height];
    const message = encodeStoreMessage(this.chainId, epoch, height);
    check(height >= header.height, `saved.height is below the block's height ${header.height}`);
    const set = this.#getValidatorSet(epoch);
    // A new set casts its first store votes for the last block of the previous epoch.
    const [previous, next] = this.#getHandoverHeights(epoch);
    check(height >= previous && height <= next, `saved.height ${height} is outside epoch ${epoch}`);
    return buildAggregateClaim("saved", saved, message, set, set.faultBound + 1);
  }
}
