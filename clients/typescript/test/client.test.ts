// The client against mock endpoints that fail and lie.

import assert from "node:assert/strict";
import type { RequestListener } from "node:http";
import { test } from "node:test";
import type { ClientOptions } from "../src/index.js";
import { serveJson, startEndpoints } from "./support/endpoints.js";
import { provedTransaction, vectors } from "./support/fixtures.js";

const { valid, invalid } = vectors;

function serveText(text: string): RequestListener {
  return (_, response) => response.write(text);
}

function serveEvents(...values: unknown[]): RequestListener {
  return serveText(values.map((value) => `: heartbeat\n\ndata: ${JSON.stringify(value)}\r\n\r\n`).join(""));
}

const serveHeartbeats: RequestListener = (_, response) => {
  const timer = setInterval(() => response.write(": heartbeat\n\n"), 50);
  response.on("close", () => clearInterval(timer));
};
const refusal = { error: { code: "no_quorum", message: "mock" } };

const streamFaults: [string, RequestListener, RegExp, ClientOptions?][] = [
  ["is dead", (request) => request.destroy(), /fetch failed/],
  ["is silent", serveText(": heartbeat\n\n"), /no (heartbeat|response)/, { heartbeatTimeoutMs: 1000 }],
  ["sends only heartbeats", serveHeartbeats, /no block/, { maxStreamLagMs: 500 }],
  ["refuses", serveJson(refusal, 503), /no_quorum/],
  ["sends an error event", serveText(`event: error\ndata: ${JSON.stringify(refusal)}\n\n`), /no_quorum/],
  ["forges a certificate", serveEvents(invalid.wrong_group_key), /full.signature is invalid/],
  ["sends a lower level", serveEvents(valid.preliminary), /full is required/],
  ["sends an oversized event", serveText("x".repeat(100_000)), /exceeds/],
];
for (const [name, handler, expected, options] of streamFaults) {
  test(`follow leaves an endpoint that ${name}`, async (context) => {
    const { client, endpoints, errors } = await startEndpoints(
      context,
      [handler, serveEvents(valid.full)],
      options,
    );
    const stream = client.follow({ fromHeight: 1 });
    assert.deepEqual((await stream.next()).value, { value: valid.full, endpoint: endpoints[1] });
    assert.match(errors[0] ?? "", expected);
    await stream.return(undefined as never);
  });
}

test("follow never repeats a height, and stops when its signal aborts", async (context) => {
  const controller = new AbortController();
  const abortOnRequest: RequestListener = (request) => controller.abort(new Error(request.url));
  const { client, errors } = await startEndpoints(context, [
    serveEvents(valid.full, valid.full),
    abortOnRequest,
  ]);
  const stream = client.follow({ signal: controller.signal });
  assert.equal((await stream.next()).value.value.header.height, 1);
  await assert.rejects(stream.next(), /from_height=2/);
  assert.match(errors.join(), /expected height 2, received height 1/);
});

test("follow rejects a checkpoint of another chain", async (context) => {
  const { client } = await startEndpoints(context, [serveEvents(valid.full)]);
  await assert.rejects(client.follow({ fromHeight: 1, parentHash: "00".repeat(32) }).next(), /parent_hash/);
});

test("submit passes silent, refusing and lying endpoints", async (context) => {
  const handlers = [
    () => {},
    serveJson(refusal, 503),
    serveJson(invalid.transaction_wrong_index),
    serveJson(valid.transaction),
  ];
  const { client, endpoints } = await startEndpoints(context, handlers, { requestTimeoutMs: 1000 });
  assert.deepEqual(await client.submit(provedTransaction, "saved", 60_000), {
    value: valid.transaction,
    endpoint: endpoints[3],
  });
});

test("submit accepts no proof of another transaction", async (context) => {
  const rejection = serveJson({ error: { code: "too_large", message: "mock" } }, 400);
  let requestCount = 0;
  const lieOnce: RequestListener = (...parameters) =>
    (requestCount++ === 0 ? serveJson(valid.transaction) : rejection)(...parameters);
  const { client, errors } = await startEndpoints(context, [lieOnce, rejection]);
  await assert.rejects(client.submit(client.createTransaction("00")), /too_large/);
  assert.match(errors.join(), /not for transaction.*too_large/);
  assert.equal(errors.length, 3, "a transaction that every endpoint rejects is not retried");
});

test("a block body must match the verified header", async (context) => {
  const { transactions } = vectors;
  const bodies = [transactions.slice(1), transactions.toReversed(), transactions];
  const { client, endpoints } = await startEndpoints(
    context,
    bodies.map((transactions) => serveJson({ transactions })),
  );
  assert.deepEqual(await client.getTransactions(valid.full), { value: transactions, endpoint: endpoints[2] });
});

test("the proofs of one block share one verification, which vouches for no other certificate", async (context) => {
  let answer = valid.transaction;
  const { client } = await startEndpoints(context, [(...parameters) => serveJson(answer)(...parameters)]);
  const verify = context.mock.method(client.verifier, "verifyFinalities");
  (await client.submit(provedTransaction)).value.finality.header.height = 9;
  const results = await Promise.all(Array.from({ length: 20 }, () => client.submit(provedTransaction)));
  for (const { value } of results) assert.deepEqual(value, valid.transaction);
  assert.equal(verify.mock.callCount(), 1);
  const { finality, id, index } = valid.transaction;
  const preliminary = { ...finality.preliminary, signature: finality.full?.signature ?? "" };
  answer = { ...valid.transaction, finality: { ...finality, preliminary } };
  await assert.rejects(client.getProof(id), /preliminary.signature is invalid/);
  answer = { ...valid.transaction, index: index ^ 1 };
  await assert.rejects(client.getProof(id), /audit path|index/);
});
