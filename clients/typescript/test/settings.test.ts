// The extremes of the allowed genesis settings.

import assert from "node:assert/strict";
import type { RequestListener } from "node:http";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { computeTransactionId, type Finality } from "../src/index.js";
import { GENESIS_TIME_MS, MockChain, MockValidator } from "./support/chain.js";
import { serveJson, startEndpoints } from "./support/endpoints.js";

const payment = { payload: "01", expires_at_ms: GENESIS_TIME_MS + 1000 };

function delayAnswer(delayMs: number, handler: RequestListener): RequestListener {
  return (request, response) => setTimeout(handler, delayMs, request, response);
}

function serveEvents(finalities: Finality[]): RequestListener {
  return (_, response) =>
    response.write(finalities.map((value) => `data: ${JSON.stringify(value)}\n\n`).join(""));
}

function buildLargeChain(transactionCount: number): MockChain {
  const transactions = Array.from({ length: transactionCount }, (_, index) => ({
    payload: "00".repeat(65_536),
    expires_at_ms: payment.expires_at_ms + index,
  }));
  return new MockChain(
    [
      [1, [...transactions, payment]],
      [2, []],
      [3, []],
    ],
    { parameters: { max_block_bytes: 128 << 10 } },
  );
}

test("a block of 16 MiB is read after max_block_bytes was lowered", async (context) => {
  const chain = buildLargeChain(255);
  const { client } = await startEndpoints(context, [new MockValidator(chain).handler], {}, chain.genesis);
  assert.equal((await client.getTransactions(chain.getFinality(1))).value.length, 256);
  assert.equal((await client.getOutcome(payment)).value.outcome, "included");
});

test("a download that makes progress outlasts the request timeout", async (context) => {
  const chain = buildLargeChain(48);
  const text = JSON.stringify(chain.blocks[0]);
  const serveSlowly: RequestListener = async (_, response) => {
    for (let offset = 0; offset < text.length; offset += 1 << 20) {
      response.write(text.slice(offset, offset + (1 << 20)));
      await sleep(400);
    }
    response.end();
  };
  const { client, errors } = await startEndpoints(
    context,
    [serveSlowly],
    { requestTimeoutMs: 2000 },
    chain.genesis,
  );
  await client.getTransactions(chain.getFinality(1));
  assert.deepEqual(errors, []);
});

for (const overrides of [{ block_interval_ms: 60_000 }, { parameters: { max_delay_ms: 10_000 } }]) {
  test(`the wait for finality and the lifetime grow with ${JSON.stringify(overrides)}`, async (context) => {
    const chain = new MockChain([[1, [payment]]], overrides);
    const proof = { id: computeTransactionId(payment), index: 0, path: [], finality: chain.getFinality(1) };
    const handlers = [delayAnswer(300, serveJson(proof))];
    const { client } = await startEndpoints(context, handlers, { requestTimeoutMs: 100 }, chain.genesis);
    const lifetimeMs = client.createTransaction("").expires_at_ms - Date.now();
    assert.deepEqual((await client.submit(payment, "full", 10_000)).value, proof);
    assert(lifetimeMs > 100_000 && lifetimeMs < 120_000, `the lifetime is ${lifetimeMs} ms`);
  });
}

test("a stream opens across a long max_delay_ms", async (context) => {
  const chain = new MockChain([[1, []]], { parameters: { max_delay_ms: 10_000 } });
  const handlers = [delayAnswer(1000, serveEvents([chain.getFinality(1)]))];
  const options = { heartbeatTimeoutMs: 200, maxStreamLagMs: 200 };
  const { client, errors } = await startEndpoints(context, handlers, options, chain.genesis);
  for await (const _ of client.follow({ signal: AbortSignal.timeout(10_000) })) break;
  assert.deepEqual(errors, []);
});

test("followHeaders verifies one certificate for a backlog, and accepts no forged ancestor", async (context) => {
  const chain = new MockChain(
    Array.from({ length: 20 }, (_, index) => [index + 1, []]),
    { block_interval_ms: 10 },
  );
  const finalities = chain.blocks.map(({ header }) => chain.getFinality(header.height));
  const fifth = chain.getFinality(5);
  const forged = finalities.with(4, { ...fifth, header: { ...fifth.header, proposer: 1 } });
  const { client, errors } = await startEndpoints(
    context,
    [forged, finalities].map(serveEvents),
    {},
    chain.genesis,
  );
  const verifyFinality = context.mock.method(client.verifier, "verifyFinality");
  const expected = finalities.map(({ header, block_hash }) => ({ header, block_hash }));
  const actual = [];
  for await (const { value } of client.followHeaders({ fromHeight: 1 })) if (actual.push(value) === 20) break;
  assert.deepEqual(actual, expected);
  assert.match(errors.join(), /the block at height 6 has parent_hash/);
  assert(verifyFinality.mock.callCount() <= 4);
});

test("decoding the keys of many validators does not block the event loop", async (context) => {
  const chain = new MockChain([[1, []]], {}, 400);
  const { client } = await startEndpoints(context, [new MockValidator(chain).handler], {}, chain.genesis);
  let tickCount = 0;
  const timer = setInterval(() => tickCount++, 0);
  context.after(() => clearInterval(timer));
  await client.verifier.loadKeys();
  assert(tickCount > 0);
  assert.deepEqual((await client.getLatestFinality()).value, chain.getFinality(1));
});
