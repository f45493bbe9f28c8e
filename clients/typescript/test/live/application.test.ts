// The bridge, on a cluster whose application fails each payload that contains "fail".

import assert from "node:assert/strict";
import { test } from "node:test";
import { signTransfer } from "../../examples/bridge/transfer.js";
import { Client } from "../../src/index.js";
import { custodian, startBridge } from "../support/bridge.js";
import { createTransaction, endpoints, followerUrl, genesis, SUBMIT_TIMEOUT_MS } from "../support/cluster.js";

test("the bridge pays only the transfers that have succeeded", { timeout: 120_000 }, async (context) => {
  const client = new Client(genesis, endpoints);
  const bridge = await startBridge(context, genesis, followerUrl);
  let lastHeight = 0;
  // Nonce 2 fails at first, which must not use it up.
  for (const transfers of [
    ["alice", "fail", "bob", "fail"],
    [undefined, "carol"],
  ]) {
    const submissions = transfers.map(async (recipient, index) => {
      if (!recipient) return;
      const payload = signTransfer(
        { nonce: index + 1, recipient, amount: 5 },
        genesis.chain_id,
        custodian.secretKey,
      );
      const { value } = await client.submit(
        { ...createTransaction(""), payload },
        "saved",
        SUBMIT_TIMEOUT_MS,
      );
      lastHeight = Math.max(lastHeight, value.finality.header.height);
    });
    await Promise.all(submissions);
  }
  await bridge.waitUntilPast(lastHeight);
  const releases = bridge
    .readReleases()
    .trimEnd()
    .split("\n")
    .map((line) => JSON.parse(line));
  assert.deepEqual(releases.map(({ nonce, recipient }) => `${nonce} ${recipient}`).sort(), [
    "1 alice",
    "2 carol",
    "3 bob",
  ]);
});
