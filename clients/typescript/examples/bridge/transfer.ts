// The bridge's payload. The chain does not authenticate payloads, so the custodian, which holds the deposits,
// signs each transfer. The payload is `signature:64 | JSON`.

import { ed25519 } from "@noble/curves/ed25519.js";
import { normalizeHash } from "../../src/encoding.js";

export interface Transfer {
  /** Unique for each deposit. One transfer may appear on the chain many times, with different expiries. */
  nonce: number;
  recipient: string;
  amount: number;
}

const SIGNATURE_BYTES = 64;

function encodeMessage(chainId: string, json: Buffer): Buffer {
  return Buffer.concat([Buffer.from(`bridge-example/v1/${chainId}`), json]);
}

function isValidTransfer({ nonce, recipient, amount }: Transfer): boolean {
  return (
    Number.isSafeInteger(nonce) && typeof recipient === "string" && Number.isSafeInteger(amount) && amount > 0
  );
}

/** Returns the payload as hex. */
export function signTransfer(transfer: Transfer, chainId: string, secretKey: Uint8Array): string {
  if (!isValidTransfer(transfer))
    throw new RangeError("nonce must be an integer, and amount a positive integer");
  const json = Buffer.from(JSON.stringify(transfer));
  const message = encodeMessage(normalizeHash("chain_id", chainId), json);
  return Buffer.concat([ed25519.sign(message, secretKey), json]).toString("hex");
}

/** Returns undefined for any payload that is not a transfer signed by `custodianKey`. */
export function parseTransfer(
  payload: string,
  chainId: string,
  custodianKey: Uint8Array,
): Transfer | undefined {
  const bytes = Buffer.from(payload, "hex");
  const [signature, json] = [bytes.subarray(0, SIGNATURE_BYTES), bytes.subarray(SIGNATURE_BYTES)];
  // The chain may hold transfers of release 0.3.0, which signed the chain id as the sender's genesis spelled it.
  const lowercase = normalizeHash("chain_id", chainId);
  const uppercase = lowercase.toUpperCase();
  const spellings = new Set([lowercase, `0x${lowercase}`, uppercase, `0x${uppercase}`, chainId]);
  try {
    const { nonce, recipient, amount } = JSON.parse(json.toString());
    const isSigned = (text: string) =>
      ed25519.verify(signature, encodeMessage(text, json), custodianKey, { zip215: false });
    return isValidTransfer({ nonce, recipient, amount }) && [...spellings].some(isSigned)
      ? { nonce, recipient, amount }
      : undefined;
  } catch {
    return undefined;
  }
}
