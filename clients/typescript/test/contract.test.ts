import assert from "node:assert/strict";
import { test } from "node:test";
import { Hardfork } from "@ethereumjs/common";
import {
  encodeFinalityArguments,
  encodeGroupKey,
  encodeTransactionArguments,
  type Finality,
  type Transaction,
} from "../src/index.js";
import { assertAccepted, assertForgeriesRejected, deployContract } from "./support/contract.js";
import { keyVectors, readRepositoryFile } from "./support/fixtures.js";

const { genesis, valid, invalid } = keyVectors;
const provedTransaction = keyVectors.transactions[valid.transaction.index] as Transaction;
const groupKey = encodeGroupKey(genesis.group_key);

test("the contract accepts the valid vector and rejects forgeries", async () => {
  const call = await deployContract(groupKey, genesis.chain_id);
  await assertAccepted(call, valid.transaction, provedTransaction);
  await assertForgeriesRejected(call, valid.transaction, provedTransaction);
  const otherKeyArguments = encodeFinalityArguments(invalid.wrong_group_key as Finality);
  await assert.rejects(call("verifyFinality", otherKeyArguments), { message: "InvalidSignature" });
});

test("the contract rejects a certificate of another chain with the same key", async () => {
  const call = await deployContract(groupKey, "00".repeat(32));
  await assert.rejects(call("verifyFinality", encodeFinalityArguments(valid.full)), {
    message: "InvalidSignature",
  });
});

test("deployment fails with an invalid key, or without the precompiles", async () => {
  for (const key of [`0x${"00".repeat(256)}`, `${groupKey.slice(0, -8)}00000000`, `0x${genesis.group_key}`]) {
    await assert.rejects(deployContract(key, genesis.chain_id), { message: "InvalidGroupKey" });
  }
  await assert.rejects(deployContract(groupKey, genesis.chain_id, Hardfork.Cancun), {
    message: "PrecompileFailed",
  });
});

/** A revert without data is the EVM's own report of the lack of gas, or that of the SHA-256 precompile. */
const GAS_ERRORS = /^(InsufficientGas|out of gas|revert)$/;

test("too little gas is never reported as an invalid proof or a missing precompile", async () => {
  const call = await deployContract(groupKey, genesis.chain_id);
  const values = encodeTransactionArguments(valid.transaction, provedTransaction);
  const { gas } = await call("verifyTransaction", values);
  const messages = new Set<string>();
  // The steps are small where the cheap precompiles run, and large within the pairing check.
  for (let gasLimit = 1000; gasLimit < gas; gasLimit += gasLimit < 36_000 ? 350 : 20_000) {
    await assert.rejects(call("verifyTransaction", values, BigInt(gasLimit)), ({ message }: Error) => {
      assert.match(message, GAS_ERRORS, `gas limit ${gasLimit}`);
      return messages.add(message) !== undefined;
    });
  }
  assert(messages.has("InsufficientGas"));
  await call("verifyTransaction", values, BigInt(gas + 3000));
  const wrongSignature = encodeFinalityArguments(invalid.wrong_group_key as Finality);
  await assert.rejects(call("verifyFinality", wrongSignature, BigInt(gas + 3000)), {
    message: "InvalidSignature",
  });
});

test("a point outside the subgroup is an invalid signature once the precompile has its whole limit", async () => {
  const call = await deployContract(groupKey, genesis.chain_id);
  const values = [encodeFinalityArguments(valid.full)[0], `0x${"00".repeat(127)}02`];
  await assert.rejects(call("verifyFinality", values, 500_000n), { message: "InsufficientGas" });
  await assert.rejects(call("verifyFinality", values, 550_000n), { message: "InvalidSignature" });
});

test("a deployment with too little gas is not reported as an invalid key", async () => {
  await assert.rejects(deployContract(groupKey, genesis.chain_id, Hardfork.Prague, 60_000n), {
    message: "InsufficientGas",
  });
});

for (const hardfork of [Hardfork.Prague, Hardfork.Osaka]) {
  test(`gas is the same at 10 and 1,000 validators on ${hardfork}`, async (context) => {
    const gasByCount = new Map<number, object>();
    for (const entry of JSON.parse(readRepositoryFile("crates/client/tests/client/certificates.json"))) {
      const call = await deployContract(encodeGroupKey(entry.group_key), entry.chain_id, hardfork);
      const gas = await assertAccepted(call, entry.proof, entry.transaction);
      context.diagnostic(`${entry.validator_count} validators: ${JSON.stringify(gas)}`);
      gasByCount.set(entry.validator_count, gas);
    }
    assert.deepEqual([...gasByCount.keys()], [10, 1000]);
    assert.deepEqual(gasByCount.get(1000), gasByCount.get(10));
  });
}
