// The hashes that tie a transaction's result to the header of the block that certifies it.

import { numberToBytesBE } from "@noble/curves/utils.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex } from "@noble/hashes/utils.js";
import {
  check,
  checkPath,
  checkProofId,
  computeMetadataHash,
  decodeHex,
  encodeInteger,
  encodeTagged,
  normalizeFinality,
  normalizeHash,
  normalizeHex,
} from "./encoding.js";
import type { Execution, ExecutionProof, ResultProof, TransactionResult } from "./types.js";

/** The only code that means success. */
export const SUCCESS_CODE = 0;

/** Verified: this id has executed with a code other than 0. The same payload may succeed with another expiry. */
export class ExecutionFailedError extends Error {
  override name = "ExecutionFailedError";
  constructor(readonly proof: ResultProof) {
    super(`the transaction has failed with code ${proof.code}`);
  }
}

function encodeGas(name: string, text: string): Uint8Array {
  const value = typeof text === "string" && /^(0|-?[1-9]\d{0,18})$/.test(text) ? BigInt(text) : undefined;
  check(
    value !== undefined && BigInt.asIntN(64, value) === value,
    `${name} is not a signed 64-bit decimal string`,
  );
  return numberToBytesBE(BigInt.asUintN(64, value), 8);
}

export function computeResultHash({ id, code, gas_wanted, gas_used, data }: TransactionResult): string {
  const preimage = encodeTagged(
    "result",
    decodeHex("id", id, 32),
    encodeInteger("code", code, 4),
    encodeGas("gas_wanted", gas_wanted),
    encodeGas("gas_used", gas_used),
    sha256(decodeHex("data", data)),
  );
  return bytesToHex(sha256(preimage));
}

export function computeExecutionHash(execution: Execution): string {
  const preimage = encodeTagged(
    "execution",
    encodeInteger("app_height", execution?.app_height, 8),
    encodeInteger("height", execution.height, 8),
    encodeInteger("transaction_count", execution.transaction_count, 4),
    decodeHex("results_root", execution.results_root, 32),
    sha256(decodeHex("app_hash", execution.app_hash)),
  );
  return bytesToHex(sha256(preimage));
}

/** The caller has verified `proof.finality`. Returns a copy with only the verified fields, in lowercase hex. */
export function checkExecution(proof: ExecutionProof): ExecutionProof {
  const { app_height, height, transaction_count } = proof;
  const finality = normalizeFinality(proof.finality);
  check(
    computeMetadataHash(proof) === finality.header.metadata_hash,
    "execution_hashes, protocol_hash and next_epoch_hash do not match metadata_hash",
  );
  const execution_hashes = proof.execution_hashes.map((hash) => normalizeHash("execution_hashes", hash));
  check(
    execution_hashes.includes(computeExecutionHash(proof)),
    "execution_hashes lacks the hash of the execution",
  );
  return {
    ...{ app_height, height, transaction_count },
    results_root: normalizeHash("results_root", proof.results_root),
    app_hash: normalizeHex("app_hash", proof.app_hash),
    protocol_hash: normalizeHash("protocol_hash", proof.protocol_hash),
    next_epoch_hash: normalizeHash("next_epoch_hash", proof.next_epoch_hash),
    ...{ execution_hashes, finality },
  };
}

/** Like `checkExecution`, for the result of the transaction `id`. The copy keeps the field `unverified`. */
export function checkResult(proof: ResultProof, id: string): ResultProof {
  checkProofId(proof, id);
  const { code, gas_wanted, gas_used, index, unverified } = proof;
  const execution = checkExecution(proof.execution);
  const tree = {
    leafCount: execution.transaction_count,
    rootName: "results_root",
    root: execution.results_root,
  };
  checkPath(computeResultHash(proof), proof, tree);
  const path = proof.path.map((hash) => normalizeHash("path", hash));
  return {
    id,
    code,
    gas_wanted,
    gas_used,
    data: normalizeHex("data", proof.data),
    unverified,
    index,
    path,
    execution,
  };
}
