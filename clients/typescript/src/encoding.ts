// Hashes and signed messages. Every input is untrusted JSON, so each field is checked as it is encoded.

import { numberToBytesBE } from "@noble/curves/utils.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import type { Aggregate, Finality, Header, MetadataHashes, Transaction, TransactionProof } from "./types.js";

/** The data is malformed, or does not prove what it claims. */
export class VerificationError extends Error {
  override name = "VerificationError";
}

export function check(condition: unknown, message: string): asserts condition {
  if (!condition) throw new VerificationError(message);
}

/** Accepts upper case and a `0x` prefix. */
/** Returns the digits without the prefix. */
function checkHex(name: string, text: string): string {
  check(
    typeof text === "string" && /^(0x)?[0-9a-f]*$/i.test(text) && text.length % 2 === 0,
    `${name} is not hex`,
  );
  return text.replace(/^0x/i, "");
}

export function decodeHex(name: string, text: string, byteCount?: number): Uint8Array {
  const bytes = hexToBytes(checkHex(name, text));
  check(byteCount === undefined || bytes.length === byteCount, `${name} must have ${byteCount} bytes`);
  return bytes;
}

/** Returns a hash as lowercase hex without a prefix, so that it can be compared as a string. */
export function normalizeHash(name: string, text: string): string {
  return bytesToHex(decodeHex(name, text, 32));
}

export function encodeInteger(name: string, value: number, byteCount: 4 | 8): Uint8Array {
  const isInRange = Number.isSafeInteger(value) && value >= 0 && value < 2 ** (8 * byteCount);
  check(isInRange, `${name} is not an unsigned ${8 * byteCount}-bit integer below 2^53`);
  return numberToBytesBE(value, byteCount);
}

export function encodeTagged(tag: string, ...parts: Uint8Array[]): Uint8Array {
  return concatBytes(utf8ToBytes(`tiercert/v1/${tag}`), ...parts);
}

export function computeTransactionId({ payload, expires_at_ms }: Transaction): string {
  const expiry = encodeInteger("expires_at_ms", expires_at_ms, 8);
  return bytesToHex(sha256(encodeTagged("transaction", expiry, decodeHex("payload", payload))));
}

export function computeBlockHash(header: Header): string {
  const encoded = encodeTagged(
    "block",
    ...(["epoch", "height", "view", "slot"] as const).map((key) => encodeInteger(key, header?.[key], 8)),
    ...(["proposer", "transaction_count"] as const).map((key) => encodeInteger(key, header[key], 4)),
    ...(["parent_hash", "transactions_root", "metadata_hash"] as const).map((key) =>
      decodeHex(key, header[key], 32),
    ),
  );
  return bytesToHex(sha256(encoded));
}

export function computeMetadataHash({
  protocol_hash,
  next_epoch_hash,
  execution_hashes,
}: MetadataHashes): string {
  check(Array.isArray(execution_hashes), "execution_hashes is not an array");
  const preimage = encodeTagged(
    "metadata",
    decodeHex("protocol_hash", protocol_hash, 32),
    decodeHex("next_epoch_hash", next_epoch_hash, 32),
    ...execution_hashes.map((hash) => decodeHex("execution_hashes", hash, 32)),
  );
  return bytesToHex(sha256(preimage));
}

/** Returns `header` with only the fields that its hash covers, and with hashes in lowercase hex. */
export function normalizeHeader(header: Header): Header {
  computeBlockHash(header);
  const { epoch, height, view, slot, proposer, transaction_count } = header;
  return {
    ...{ epoch, height, view, slot, proposer, transaction_count },
    parent_hash: normalizeHash("parent_hash", header.parent_hash),
    transactions_root: normalizeHash("transactions_root", header.transactions_root),
    metadata_hash: normalizeHash("metadata_hash", header.metadata_hash),
  };
}

export function normalizeHex(name: string, text: string): string {
  return checkHex(name, text).toLowerCase();
}

export function normalizeAggregate({ signers, signature }: Aggregate): Aggregate {
  return { signers: normalizeHex("signers", signers), signature: normalizeHex("signature", signature) };
}

/** Returns a copy of a verified `finality` with only the fields that verification reads, in lowercase hex. */
export function normalizeFinality({ header, preliminary, full, saved }: Finality): Finality {
  const epoch = saved?.epoch ?? header.epoch;
  return {
    header: normalizeHeader(header),
    block_hash: computeBlockHash(header),
    preliminary: normalizeAggregate(preliminary),
    ...(full && {
      full: {
        contributors: normalizeHex("contributors", full.contributors),
        signature: normalizeHex("signature", full.signature),
      },
    }),
    ...(saved && {
      saved: { ...(epoch !== header.epoch && { epoch }), height: saved.height, ...normalizeAggregate(saved) },
    }),
  };
}

/** Like `normalizeFinality`, for a verified `proof`. */
export function normalizeProof({ id, index, path, finality }: TransactionProof): TransactionProof {
  return {
    id: normalizeHash("id", id),
    index,
    path: path.map((hash) => normalizeHash("path", hash)),
    finality: normalizeFinality(finality),
  };
}

export function encodeCommitMessage(chainId: Uint8Array, header: Header): Uint8Array {
  const [epoch, height] = [
    encodeInteger("epoch", header.epoch, 8),
    encodeInteger("height", header.height, 8),
  ];
  return encodeTagged("commit", chainId, epoch, height, hexToBytes(computeBlockHash(header)));
}

export function encodeStoreMessage(chainId: Uint8Array, epoch: number, height: number): Uint8Array {
  return encodeTagged(
    "store",
    chainId,
    encodeInteger("epoch", epoch, 8),
    encodeInteger("saved.height", height, 8),
  );
}

function hashLeaf(id: string): Uint8Array {
  return sha256(concatBytes(Uint8Array.of(0), decodeHex("id", id, 32)));
}

function hashChildren(left: Uint8Array, right: Uint8Array): Uint8Array {
  return sha256(concatBytes(Uint8Array.of(1), left, right));
}

/** RFC 6962 splits `leafCount` leaves at the largest power of two below that number. */
function getSplitIndex(leafCount: number): number {
  return 2 ** (31 - Math.clz32(leafCount - 1));
}

export function computeRoot(ids: string[]): Uint8Array {
  if (ids.length <= 1) return ids[0] === undefined ? sha256(new Uint8Array()) : hashLeaf(ids[0]);
  const split = getSplitIndex(ids.length);
  return hashChildren(computeRoot(ids.slice(0, split)), computeRoot(ids.slice(split)));
}

export function buildAuditPath(ids: string[], index: number): string[] {
  if (ids.length <= 1) return [];
  const split = getSplitIndex(ids.length);
  const [left, right] = [ids.slice(0, split), ids.slice(split)];
  return index < split
    ? [...buildAuditPath(left, index), bytesToHex(computeRoot(right))]
    : [...buildAuditPath(right, index - split), bytesToHex(computeRoot(left))];
}

function computeRootFromPath(id: string, index: number, leafCount: number, path: string[]): Uint8Array {
  const lastEntry = path.at(-1);
  check((leafCount === 1) === (lastEntry === undefined), "the audit path has the wrong length");
  if (lastEntry === undefined) return hashLeaf(id);
  const [split, sibling, rest] = [
    getSplitIndex(leafCount),
    decodeHex("path", lastEntry, 32),
    path.slice(0, -1),
  ];
  return index < split
    ? hashChildren(computeRootFromPath(id, index, split, rest), sibling)
    : hashChildren(sibling, computeRootFromPath(id, index - split, leafCount - split, rest));
}

function matchesRoot(root: Uint8Array, header: Header): boolean {
  return bytesToHex(root) === normalizeHash("transactions_root", header.transactions_root);
}

export function checkProofId(proof: { id: string }, id: string): void {
  check(normalizeHash("id", proof?.id) === id, `the proof is not for transaction ${id}`);
}

export function checkPath(
  leaf: string,
  { index, path }: { index: number; path: string[] },
  { leafCount, rootName, root }: { leafCount: number; rootName: string; root: string },
): void {
  check(Number.isInteger(index) && index >= 0 && index < leafCount, "index is out of range");
  check(Array.isArray(path), "path is not an array");
  const actual = bytesToHex(computeRootFromPath(leaf, index, leafCount, path));
  check(actual === normalizeHash(rootName, root), `the audit path does not lead to ${rootName}`);
}

/** The caller has verified `proof.finality`. */
export function checkAuditPath(proof: TransactionProof): void {
  const { transaction_count, transactions_root } = proof.finality.header;
  checkPath(proof.id, proof, {
    leafCount: transaction_count,
    rootName: "transactions_root",
    root: transactions_root,
  });
}

/** Returns the ids, and `transactions` with only the verified fields and with payloads in lowercase hex. */
export function checkBody(transactions: Transaction[], header: Header) {
  const message = `the transactions of block ${header.height} do not match its header`;
  check(Array.isArray(transactions) && transactions.length === header.transaction_count, message);
  const ids = transactions.map(computeTransactionId);
  check(matchesRoot(computeRoot(ids), header), message);
  return {
    ids,
    transactions: transactions.map(({ payload, expires_at_ms }) => ({
      payload: payload.toLowerCase().replace(/^0x/, ""),
      expires_at_ms,
    })),
  };
}
