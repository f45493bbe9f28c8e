// The arguments of contracts/TiercertVerifier.sol, in the form that ethers and viem accept.

import { check, normalizeHash, normalizeHex } from "./encoding.js";
import { decodeKey, decodeSignature } from "./pairing.js";
import type { Finality, ResultProof, Transaction, TransactionProof } from "./types.js";

type Hex = `0x${string}`;

/** EIP-2537 pads each field element to 64 bytes. */
function encodeFieldElements(elements: bigint[]): Hex {
  return `0x${elements.map((element) => element.toString(16).padStart(128, "0")).join("")}`;
}

function encodeBytes(name: string, text: string): Hex {
  return `0x${normalizeHex(name, text)}`;
}

function encodeHash(text: string): Hex {
  return `0x${normalizeHash("a hash", text)}`;
}

/** Converts the genesis's `group_key` for the contract's constructor. */
export function encodeGroupKey(groupKey: string): Hex {
  const { x, y } = decodeKey("group_key", groupKey).toAffine();
  return encodeFieldElements([x.c0, x.c1, y.c0, y.c1]);
}

/** Returns the arguments of `verifyFinality`. */
export function encodeFinalityArguments({ header, full }: Finality) {
  check(full, "the full certificate is missing");
  const { x, y } = decodeSignature("full.signature", full.signature).toAffine();
  const headerStruct = {
    epoch: BigInt(header.epoch),
    height: BigInt(header.height),
    view_: BigInt(header.view),
    slot: BigInt(header.slot),
    proposer: header.proposer,
    transactionCount: header.transaction_count,
    parentHash: encodeHash(header.parent_hash),
    transactionsRoot: encodeHash(header.transactions_root),
    metadataHash: encodeHash(header.metadata_hash),
  };
  return [headerStruct, encodeFieldElements([x, y])] as const;
}

/** Returns the arguments of `verifyTransaction`. */
export function encodeTransactionArguments(proof: TransactionProof, transaction: Transaction) {
  return [
    ...encodeFinalityArguments(proof.finality),
    encodeBytes("payload", transaction.payload),
    BigInt(transaction.expires_at_ms),
    proof.index,
    proof.path.map(encodeHash),
  ] as const;
}

/** Returns the arguments of `verifySuccess`. */
export function encodeSuccessArguments(proof: ResultProof, transaction: Transaction) {
  const { execution } = proof;
  return [
    ...encodeFinalityArguments(execution.finality),
    encodeBytes("payload", transaction.payload),
    BigInt(transaction.expires_at_ms),
    {
      code: proof.code,
      gasWanted: BigInt(proof.gas_wanted),
      gasUsed: BigInt(proof.gas_used),
      data: encodeBytes("data", proof.data),
      index: proof.index,
      path: proof.path.map(encodeHash),
    },
    {
      appHeight: BigInt(execution.app_height),
      height: BigInt(execution.height),
      transactionCount: execution.transaction_count,
      resultsRoot: encodeHash(execution.results_root),
      appHash: encodeBytes("app_hash", execution.app_hash),
      protocolHash: encodeHash(execution.protocol_hash),
      nextEpochHash: encodeHash(execution.next_epoch_hash),
      executionHashes: execution.execution_hashes.map(encodeHash),
    },
  ] as const;
}
