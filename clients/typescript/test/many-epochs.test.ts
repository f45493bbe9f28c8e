// A chain with many changes, whose handovers are signed on demand.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Verifier } from "../src/index.js";
import { startEndpoints } from "./support/endpoints.js";
import { LongChain } from "./support/long-chain.js";

test("a first proof skips the handovers that keep the group key", async (context) => {
  for (const [newKeyEpochs, maxRequestCount] of [
    [[], 1],
    [[10_000], 1],
    [[3, 7777], 80],
  ] as const) {
    const chain = new LongChain(10_000, newKeyEpochs);
    const { client } = await startEndpoints(
      context,
      [chain.handler],
      { requestTimeoutMs: 60_000 },
      chain.genesis,
    );
    const { value } = await client.getLatestFinality();
    assert.ok(chain.requestedEpochs.length <= maxRequestCount, `${chain.requestedEpochs}`);

    const offline = new Verifier(chain.genesis);
    for (const proof of client.verifier.getEpochProofs()) offline.addEpoch(proof);
    assert.equal(offline.verifyFinality(value), "full");
  }
});

test("every handover is downloaded once if each is required", async (context) => {
  const chain = new LongChain(20, []);
  const options = { requestTimeoutMs: 60_000 };
  const { client } = await startEndpoints(context, [chain.handler], options, chain.genesis);
  client.verifier.requireEveryHandover();
  await client.getLatestFinality();
  assert.deepEqual([chain.requestedEpochs.length, client.verifier.handoverCount], [20, 20]);
});

test("a skip requires the commitment, the present group key and a height of its range", () => {
  const [chain, stale] = [new LongChain(30, [20]), new LongChain(30, [])];
  const [verifier, proof] = [new Verifier(chain.genesis), chain.buildProof(20)];
  assert.throws(
    () => verifier.addEpoch({ ...proof, vote_keys: proof.vote_keys.slice(1) }),
    /does not commit/,
  );
  verifier.addEpoch(proof);
  assert.throws(() => verifier.addEpoch(stale.buildProof(30)), /epoch 29 are unknown/);
  assert.throws(() => verifier.addEpoch(stale.buildProof(21)), /full.signature is invalid/);
  assert.throws(() => verifier.addEpoch(chain.buildProof(26, 1)), /height 1 is outside epoch 25/);
  verifier.addEpoch(chain.buildProof(10));
  assert.deepEqual(
    verifier.getEpochProofs().map(({ epoch }) => epoch),
    [10, 20],
  );
});
