import assert from "node:assert/strict";
import { test } from "node:test";
import {
  computeTransactionId,
  GroupVerifier,
  type Level,
  type Transaction,
  VerificationError,
  Verifier,
} from "../src/index.js";
import { keyVectors as vectors } from "./support/fixtures.js";

const { genesis, valid, invalid } = vectors;
const provedTransaction = vectors.transactions[valid.transaction.index] as Transaction;
const voteKeys = genesis.validators.map(({ vote_key }) => vote_key);
const verifier = Verifier.fromTrustedKeys(genesis.chain_id, genesis.group_key, voteKeys);

test("transaction ids match the vectors", () => {
  assert.deepEqual(vectors.transactions.map(computeTransactionId), vectors.transaction_ids);
});

test("a valid vector proves its level and no higher one", () => {
  for (const level of ["preliminary", "full", "saved"] as const) {
    assert.equal(verifier.verifyFinality(valid[level], "preliminary"), level);
  }
  assert.throws(() => verifier.verifyFinality(valid.preliminary), /full is required/);
  assert.throws(() => verifier.verifyFinality(valid.full, "saved"), /saved is required/);
  assert.throws(() => verifier.verifyFinality(valid.preliminary, "Saved" as Level), /must be preliminary/);
});

for (const [name, value] of Object.entries(invalid)) {
  test(`the vector ${name} is rejected`, () => {
    assert.throws(
      () =>
        "finality" in value
          ? verifier.verifyTransaction(value, value.id, "preliminary")
          : verifier.verifyFinality(value, "preliminary"),
      VerificationError,
    );
  });
}

test("a proof is tied to one payload and expiry", () => {
  assert.equal(verifier.verifyTransaction(valid.transaction, provedTransaction), "saved");
  assert.equal(
    verifier.verifyTransaction(valid.transaction, `0x${valid.transaction.id.toUpperCase()}`),
    "saved",
  );
  const other = { ...provedTransaction, expires_at_ms: provedTransaction.expires_at_ms + 1 };
  assert.throws(() => verifier.verifyTransaction(valid.transaction, other), /not for transaction/);
});

test("malformed JSON values are rejected, not coerced", () => {
  const { header, full } = valid.saved;
  for (const change of [
    { header: null },
    { header: { ...header, height: String(header.height) } },
    { header: { ...header, proposer: header.proposer + 2 ** 32 } },
    { full: null },
    { full: { ...full, contributors: "370300" } },
    { saved: { ...valid.saved.saved, height: 2.5 } },
    { preliminary: { signers: "3703", signature: "ff".repeat(48) } },
  ]) {
    assert.throws(() => verifier.verifyFinality({ ...valid.saved, ...change } as never), VerificationError);
  }
});

test("the group key alone proves level full", () => {
  const groupVerifier = new GroupVerifier(genesis.group_key, genesis.chain_id);
  assert.equal(groupVerifier.verifyTransaction(valid.transaction, provedTransaction), "full");
  assert.throws(() => groupVerifier.verifyFinality(valid.saved, "saved"), VerificationError);
  assert.throws(() => groupVerifier.verifyFinality(valid.preliminary, "preliminary"), VerificationError);
  assert.throws(
    () => new GroupVerifier(genesis.group_key, "00".repeat(32)).verifyFinality(valid.full),
    /invalid/,
  );
  assert.throws(() => new GroupVerifier(`c0${"00".repeat(95)}`, genesis.chain_id), /identity/);
});

test("a genesis with a lowered threshold is rejected", () => {
  assert.throws(() => new Verifier({ ...genesis, threshold: 6 }), /expected 7/);
});
