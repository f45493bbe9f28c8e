// Verification of several finality objects with one pairing check.

import assert from "node:assert/strict";
import { test } from "node:test";
import { bls12_381 } from "@noble/curves/bls12-381.js";
import { type Finality, Verifier } from "../src/index.js";
import { decodeKey, decodeSignature, decodeTrustedKey } from "../src/pairing.js";
import { MockChain } from "./support/chain.js";
import { startEndpoints } from "./support/endpoints.js";

const heights = [1, 2, 3, 4];
const chain = new MockChain(heights.map((slot) => [slot, []]));
const finalities = heights.map((height) => chain.getFinality(height));

/** Returns `finalities` with errors at heights 3 and 4 that cancel in a plain sum. */
function forgeSignatures(part: "preliminary" | "full"): Finality[] {
  const error = bls12_381.G1.Point.BASE;
  return finalities.map((finality, index) => {
    const signature = decodeSignature(part, finality[part]?.signature ?? "").add(
      index === 2 ? error : error.negate(),
    );
    return index < 2
      ? finality
      : { ...finality, [part]: { ...finality[part], signature: signature.toHex() } };
  });
}

for (const part of ["preliminary", "full"] as const) {
  test(`a batch rejects errors in ${part} signatures that cancel`, () => {
    const verifier = new Verifier(chain.genesis);
    assert.deepEqual(verifier.verifyFinalities(finalities), Array(4).fill("full"));
    assert.throws(
      () => verifier.verifyFinalities(forgeSignatures(part)),
      new RegExp(`${part}.signature is invalid`),
    );
  });
}

test("a replay delivers no forged certificate of a batch", async (context) => {
  const { client, errors } = await startEndpoints(
    context,
    [forgeSignatures("full"), finalities].map((values) => (request, response) => {
      const remaining = values.slice(Number(request.url?.split("from_height=")[1]) - 1);
      response.write(remaining.map((value) => `data: ${JSON.stringify(value)}\n\n`).join(""));
    }),
    {},
    chain.genesis,
  );
  const actual = [];
  for await (const { value } of client.follow({ fromHeight: 1 })) if (actual.push(value) === 4) break;
  assert.deepEqual(actual, finalities);
  assert.match(errors.join(), /full.signature is invalid/);
});

test("a trusted key decodes like a checked one", () => {
  for (const { vote_key } of chain.genesis.validators) {
    assert(decodeTrustedKey("key", vote_key).equals(decodeKey("key", vote_key)));
  }
  for (const text of ["c0".padEnd(192, "0"), "00".repeat(96), "9f".repeat(96), "80".padEnd(192, "0")]) {
    assert.throws(() => decodeTrustedKey("key", text), /key is (not a point|the identity)/);
  }
});
