// A chain with many changes, whose handovers are signed on demand.

import assert from "node:assert/strict";
import type { RequestListener } from "node:http";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { type Finality, VerificationError, Verifier } from "../src/index.js";
import { startBridge } from "./support/bridge.js";
import { serveJson, startEndpoints } from "./support/endpoints.js";
import { LongChain } from "./support/long-chain.js";

/** Serves `finality` as the latest, and as a stream's only event. */
function serveFinality(finality: Finality, serveEpoch: RequestListener): RequestListener {
  return (request, response) => {
    if (request.url?.includes("/stream")) return void response.write(`data: ${JSON.stringify(finality)}\n\n`);
    (request.url?.includes("/epochs/") ? serveEpoch : serveJson(finality))(request, response);
  };
}

test("a first proof skips the handovers that keep the group key", async (context) => {
  for (const [newKeyEpochs, maxRequestCount] of [
    [[], 9],
    [[1], 9],
    [[10_000], 9],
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
  for (let epoch = 1; epoch <= 8; epoch++) verifier.addEpoch(chain.buildProof(epoch));
  verifier.addEpoch(chain.buildProof(15));
  verifier.addEpoch(chain.buildProof(10));
  assert.throws(
    () => verifier.addEpoch({ ...proof, vote_keys: proof.vote_keys.slice(1) }),
    /does not commit/,
  );
  verifier.addEpoch(proof);
  assert.throws(() => verifier.addEpoch(stale.buildProof(30)), /epoch 29 are unknown/);
  assert.throws(() => verifier.addEpoch(stale.buildProof(21)), /full.signature is invalid/);
  assert.throws(() => verifier.addEpoch(chain.buildProof(26, 1)), /height 1 is outside epoch 25/);
  assert.deepEqual(
    verifier.getEpochProofs().map(({ epoch }) => epoch),
    [1, 2, 3, 4, 5, 6, 7, 8, 10, 15, 20],
  );
});

test("a dealer cannot hide a new group key among the first eight handovers, nor forge one of those", async (context) => {
  for (const [newKeyEpochs, lastGenuineEpoch] of [
    [[1], 0],
    [[1], 1],
    [[8], 7],
    [[8], 8],
    [[], 7],
  ] as const) {
    const chain = new LongChain(20, newKeyEpochs);
    chain.lastGenuineEpoch = lastGenuineEpoch;
    const options = { requestTimeoutMs: 60_000 };
    const { client } = await startEndpoints(context, [chain.handler], options, chain.genesis);
    await assert.rejects(client.getLatestFinality(), /signature is invalid/);
    assert.equal(client.verifier.latestEpoch, lastGenuineEpoch);
  }
});

test("a replaced group key of the genesis authenticates no earlier epoch", async (context) => {
  const chain = new LongChain(20, [20]);
  const options = { requestTimeoutMs: 60_000 };
  const { client } = await startEndpoints(context, [chain.handler], options, chain.genesis);
  await client.getLatestFinality();
  client.verifier.addEpoch(chain.buildProof(20));
  chain.lastGenuineEpoch = 8;
  for (const epoch of [9, 15, 21, 1000])
    assert.throws(() => client.verifier.addEpoch(chain.buildProof(epoch)), VerificationError);
});

test("the bridge skips no handover with --require-every-handover", async (context) => {
  const chain = new LongChain(20, []);
  const handler = serveFinality(chain.buildProof(21, 1).finality, chain.handler);
  const bridge = await startBridge(context, chain.genesis, handler, ["--require-every-handover"]);
  while (!chain.requestedEpochs.includes(19))
    assert.equal(await Promise.race([bridge.exitCode, sleep(20, "running")]), "running");
});

test("a handover that another verifier would refuse is an invalid response", async (context) => {
  for (const [lastEpoch, replacement] of [
    [20, { signature: "00" }],
    [20, { signers: "ff".repeat(100_000) }],
    [9, { signature: new LongChain(1, []).buildProof(1).finality.preliminary.signature }],
  ] as const) {
    const chain = new LongChain(lastEpoch, []);
    const proof = chain.buildProof(lastEpoch);
    Object.assign(proof.finality.preliminary, replacement);
    const handler: RequestListener = (request, response) =>
      (request.url === `/v1/epochs/${lastEpoch}` ? serveJson(proof) : chain.handler)(request, response);
    const { client } = await startEndpoints(context, [handler], { requestTimeoutMs: 60_000 }, chain.genesis);
    await assert.rejects(client.getLatestFinality(), /preliminary\.sign/);
    assert.equal(client.verifier.latestEpoch, 8);
  }
});

test("reads and streams leave an endpoint that prolongs the search for a false epoch", async (context) => {
  const startTimer = globalThis.setTimeout;
  // Only the hedge takes about 2.5 times the request timeout of 60 s.
  context.mock.method(globalThis, "setTimeout", (callback: () => void, delayMs: number, ...parameters: []) =>
    startTimer(callback, delayMs > 120_000 && delayMs < 200_000 ? 50 : delayMs, ...parameters),
  );
  const chain = new LongChain(0, []);
  const liar = serveFinality(chain.buildProof(2 ** 53 - 1, 1).finality, () => {});
  const correct = serveFinality(chain.buildProof(1).finality, chain.handler);
  const broken: RequestListener = (request) => request.socket.destroy();
  for (const [isStream, handlers] of [
    [false, [liar, correct]],
    [true, [liar, correct]],
    [true, [liar, broken, broken, correct]],
  ] as const) {
    const { client, endpoints, errors } = await startEndpoints(context, [...handlers], {}, chain.genesis);
    const controller = new AbortController();
    context.after(() => controller.abort());
    const stream = client.follow({ fromHeight: 1, signal: controller.signal });
    const served = isStream ? (await stream.next()).value : await client.getLatestFinality();
    assert.equal(served?.endpoint, endpoints.at(-1));
    assert.deepEqual(
      errors.filter((error) => !error.includes("no block, while")),
      [],
    );
  }
});
