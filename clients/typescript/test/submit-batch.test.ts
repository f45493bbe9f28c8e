// Batches of transactions.

import assert from "node:assert/strict";
import type { RequestListener } from "node:http";
import { buffer } from "node:stream/consumers";
import { test } from "node:test";
import { computeTransactionId, splitBatches } from "../src/index.js";
import { serveJson, serveRefusal, startEndpoints } from "./support/endpoints.js";

const transactions = [
  { payload: "0xabcd", expires_at_ms: 258 },
  { payload: "", expires_at_ms: 3 },
];
const [first, second] = transactions.map((transaction) => ({ id: computeTransactionId(transaction) }));

test("a batch is sent in binary, and fails over until the results match it", async (context) => {
  let received = "";
  const refuseSecond: RequestListener = async (request, response) => {
    received = `${request.headers["content-type"]} ${(await buffer(request)).toString("hex")}`;
    serveJson([first, { error: { code: "overloaded", message: "full" } }])(request, response);
  };
  const invalid = [[second, first], [first], [first, null]].map((answers) => serveJson(answers));
  const handlers = [serveRefusal(503, "syncing"), ...invalid, refuseSecond];
  const { client, endpoints } = await startEndpoints(context, handlers);
  const { value, endpoint } = await client.submitBatch(transactions);
  assert.equal(endpoint, endpoints[4]);
  assert.equal(received, "application/octet-stream 000000000000010200000002abcd000000000000000300000000");
  assert.deepEqual(value[0], first);
  assert.deepEqual([value[1]?.id, value[1]?.error?.code], [second?.id, "timeout"]);
});

test("a refusal stands only if no other endpoint may have accepted the transaction", async (context) => {
  const refuseSecond = serveJson([first, { error: { code: "overloaded", message: "full" } }]);
  const resetConnection: RequestListener = (request) => request.socket.destroy();
  for (const [handler, expectedCode] of [
    [serveRefusal(503, "syncing"), "overloaded"],
    [serveRefusal(504, "timeout"), "timeout"],
    [resetConnection, "timeout"],
  ] as const) {
    const { client } = await startEndpoints(context, [handler, refuseSecond]);
    const { value } = await client.submitBatch(transactions);
    assert.deepEqual([value[0], value[1]?.error?.code], [first, expectedCode]);
  }
});

test("in a browser, the refusal of a whole request may be that of a repetition", async (context) => {
  const refuseSecond = serveJson([first, { error: { code: "overloaded", message: "full" } }]);
  const { client } = await startEndpoints(context, [serveRefusal(503, "syncing"), refuseSecond]);
  const { node } = process.versions;
  Object.defineProperty(process.versions, "node", { value: "" });
  context.after(() => Object.defineProperty(process.versions, "node", { value: node }));
  const { value } = await client.submitBatch(transactions);
  assert.deepEqual([value[0], value[1]?.error?.code], [first, "timeout"]);
});

test("in a browser, the refusal of one transaction may be that of a repetition", async (context) => {
  const refuseSecond = serveJson([first, { error: { code: "overloaded", message: "full" } }]);
  const { client } = await startEndpoints(context, [refuseSecond]);
  const { node } = process.versions;
  Object.defineProperty(process.versions, "node", { value: "" });
  context.after(() => Object.defineProperty(process.versions, "node", { value: node }));
  const { value } = await client.submitBatch(transactions);
  assert.deepEqual([value[0], value[1]?.error?.code], [first, "timeout"]);
  assert.match(String(value[1]?.error?.cause), /overloaded: full/);
});

test("a batch above a limit is not sent, and splitBatches cuts it", async (context) => {
  const { client } = await startEndpoints(context, [() => assert.fail("the batch was sent")]);
  for (const [length, payloadBytes, expectedLengths] of [
    [4097, 0, [4096, 1]],
    [17, 65_524, [16, 1]],
  ] as const) {
    const all = Array.from({ length }, () => ({ payload: "00".repeat(payloadBytes), expires_at_ms: 1 }));
    await assert.rejects(client.submitBatch(all), /too_large/);
    assert.deepEqual(
      splitBatches(all).map((batch) => batch.length),
      expectedLengths,
    );
  }
});
