// Points and signature equations on BLS12-381.

import { bls12_381 } from "@noble/curves/bls12-381.js";
import { bytesToNumberBE, randomBytes } from "@noble/curves/utils.js";
import { check, decodeHex, VerificationError } from "./encoding.js";

const { G1, G2, fields, utils } = bls12_381;
const { Fp, Fp2, Fp12 } = fields;
const NEGATED_GENERATOR = G2.Point.BASE.negate();

export type PublicKey = typeof G2.Point.BASE;
type CurvePoint = typeof G1.Point.BASE;

/** Holds if e(signature, generator) = e(message, key). No point is the identity or outside its subgroup. */
export interface Equation {
  signature: CurvePoint;
  message: CurvePoint;
  key: PublicKey;
}

/** `fromBytes` rejects points outside the subgroup. */
function decodePoint<P extends { is0(): boolean }>(
  name: string,
  bytes: Uint8Array,
  fromBytes: (bytes: Uint8Array) => P,
): P {
  let point: P;
  try {
    point = fromBytes(bytes);
  } catch (cause) {
    throw new VerificationError(`${name} is not a point of the subgroup`, { cause });
  }
  check(!point.is0(), `${name} is the identity`);
  return point;
}

export function decodeKey(name: string, text: string): PublicKey {
  return decodePoint(name, decodeHex(name, text, 96), G2.Point.fromBytes);
}

/** Omits the subgroup check, which a vote key has passed with its proof of possession when the genesis was made. */
export function decodeTrustedKey(name: string, text: string): PublicKey {
  return decodePoint(name, decodeHex(name, text, 96), (bytes) => {
    const high = bytesToNumberBE(bytes.subarray(0, 48));
    const flags = high >> 381n;
    const x = { c0: bytesToNumberBE(bytes.subarray(48)), c1: BigInt.asUintN(381, high) };
    // Only the compressed form of a finite point has the flags 10x.
    if (flags >> 1n !== 2n || x.c0 >= Fp.ORDER || x.c1 >= Fp.ORDER) return G2.Point.fromBytes(bytes);
    const y = Fp2.sqrt(Fp2.add(Fp2.mul(Fp2.sqr(x), x), G2.Point.CURVE().b));
    const signFlag = (2n * (y.c1 || y.c0)) / Fp.ORDER;
    return G2.Point.fromAffine({ x, y: signFlag === (flags & 1n) ? y : Fp2.neg(y) });
  });
}

export function decodeSignature(name: string, text: string): CurvePoint {
  return decodePoint(name, decodeHex(name, text, 48), G1.Point.fromBytes);
}

const linesByKey = new WeakMap<PublicKey, ReturnType<typeof utils.calcPairingPrecomputes>>();

/**
 * Whether all `equations` hold, by one Miller loop for each distinct key object and one final exponentiation. Each
 * but the first has a random 128-bit weight, so that errors cannot cancel.
 */
export function verifyEquations(equations: Equation[]): boolean {
  const sums = new Map<PublicKey, CurvePoint>();
  for (const [index, { signature, message, key }] of equations.entries()) {
    const weight = index === 0 ? 1n : bytesToNumberBE(randomBytes(16)) + 1n;
    const addTerm = (key: PublicKey, point: CurvePoint) =>
      sums.set(key, point.multiplyUnsafe(weight).add(sums.get(key) ?? G1.Point.ZERO));
    addTerm(NEGATED_GENERATOR, signature);
    addTerm(key, message);
  }
  const pairs: Parameters<typeof bls12_381.millerLoopBatch>[0] = [];
  for (const [key, sum] of sums) {
    const [lines, { x, y }] = [linesByKey.get(key) ?? utils.calcPairingPrecomputes(key), sum.toAffine()];
    linesByKey.set(key, lines);
    if (!sum.is0()) pairs.push([lines, x, y]);
  }
  return Fp12.eql(Fp12.finalExponentiate(bls12_381.millerLoopBatch(pairs)), Fp12.ONE);
}
