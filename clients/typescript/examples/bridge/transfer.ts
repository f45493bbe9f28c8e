// The bridge's payload. The chain does not authenticate payloads, so the custodian, which holds the deposits,
// signs each transfer. The payload is `signature:64 | JSON`.

import { createPublicKey, verify } from "node:crypto";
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

/** Anyone can sign for a key of small order. */
export function isValidCustodianKey(key: Uint8Array): boolean {
  return ed25519.utils.isValidPublicKey(key, false) && !ed25519.Point.fromBytes(key).isSmallOrder();
}

/** Returns undefined for any payload that is not a transfer signed by `custodianKey`, which must be valid. */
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
    // Anyone can submit transfers, so each check must be cheap. OpenSSL is much faster than JavaScript.
    const x = Buffer.from(custodianKey).toString("base64url");
    const key = createPublicKey({ key: { kty: "OKP", crv: "Ed25519", x }, format: "jwk" });
    const isSigned = (text: string) => verify(null, encodeMessage(text, json), key, signature);
    return isValidTransfer({ nonce, recipient, amount }) && [...spellings].some(isSigned)
      ? { nonce, recipient, amount }
      : undefined;
  } catch {
    return undefined;
  }
}
