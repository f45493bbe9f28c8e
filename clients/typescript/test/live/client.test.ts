import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, encodeGroupKey, type Transaction } from "../../src/index.js";
import { createTransaction, endpoints, genesis, SUBMIT_TIMEOUT_MS, validators } from "../support/cluster.js";
import { assertAccepted, assertForgeriesRejected, deployContract } from "../support/contract.js";

const timeout = 120_000;

test("a transaction is proved at each level, and a retry elsewhere finds the same block", {
  timeout,
}, async () => {
  const transaction = createTransaction("one payment");
  const heights = new Set<number>();
  for (const [index, level] of (["preliminary", "full", "saved"] as const).entries()) {
    const client = new Client(genesis, endpoints.slice(index));
    const { value: proof } = await client.submit(transaction, level, SUBMIT_TIMEOUT_MS);
    assert.deepEqual((await client.getTransactions(proof.finality)).value[proof.index], transaction);
    heights.add(proof.finality.header.height);
  }
  assert.equal(heights.size, 1);
});

test("the transactions of a batch become final", { timeout }, async () => {
  const client = new Client(genesis, endpoints);
  const transactions = Array.from({ length: 500 }, (_, index) => createTransaction(`batched ${index}`));
  const { value } = await client.submitBatch([...transactions, { payload: "", expires_at_ms: 2 ** 50 }]);
  assert.equal(value.pop()?.error?.code, "invalid_request");
  assert.equal(value.filter(({ error }) => !error).length, 500);
  const last = transactions[499] as Transaction;
  while ((await client.getOutcome(last)).value.outcome !== "included") await sleep(100);
});

test("the contract accepts live proofs and rejects forgeries of them", { timeout }, async () => {
  const client = new Client(genesis, endpoints);
  const call = await deployContract(encodeGroupKey(genesis.group_key), genesis.chain_id);
  const transactions = Array.from({ length: 7 }, (_, index) => createTransaction(`deposit ${index}`));
  const results = await Promise.all(
    transactions.map(async (transaction) => {
      return { transaction, proof: (await client.submit(transaction, "full", SUBMIT_TIMEOUT_MS)).value };
    }),
  );
  for (const [index, { proof, transaction }] of results.entries()) {
    await assertAccepted(call, proof, transaction);
    if (index === 0) await assertForgeriesRejected(call, proof, transaction);
  }
});

test("follow continues without a gap while its validator is paused", { timeout }, async (context) => {
  let pausedPid: number | undefined;
  context.after(() => pausedPid && process.kill(pausedPid, "SIGCONT"));
  let [expectedHeight, pausedEndpoint, otherEndpointCount] = [1, "", 0];
  for await (const { value, endpoint } of new Client(genesis, endpoints).follow({ fromHeight: 1 })) {
    assert.equal(value.header.height, expectedHeight++);
    if (pausedPid === undefined) {
      [pausedEndpoint, pausedPid] = [endpoint, validators[endpoints.indexOf(endpoint)]?.pid];
      assert(pausedPid);
      process.kill(pausedPid, "SIGSTOP");
    }
    if (endpoint !== pausedEndpoint && ++otherEndpointCount === 3) break;
  }
});
