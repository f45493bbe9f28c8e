import assert from "node:assert/strict";
import { test } from "node:test";
import { Hardfork } from "@ethereumjs/common";
import { encodeFinalityArguments, encodeGroupKey, type Finality } from "../src/index.js";
import { assertAccepted, assertForgeriesRejected, deployContract } from "./support/contract.js";
import { provedTransaction, readRepositoryFile, vectors } from "./support/fixtures.js";

const { genesis, valid, invalid } = vectors;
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
