// A slow chain multiplies neither submissions nor reconnections, and reorders no transactions.

import assert from "node:assert/strict";
import type { RequestListener } from "node:http";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { ApiError, type Endpoint } from "../src/http.js";
import { computeTransactionId } from "../src/index.js";
import { Overloads } from "../src/overload.js";
import { serveJson, serveRefusal, startEndpoints } from "./support/endpoints.js";
import { provedTransaction, vectors } from "./support/fixtures.js";

const TEST_OPTIONS = { timeout: 60_000 };

/** Returns a handler that appends each path to `paths`, and then runs the result of `getHandler`. */
function recordPaths(paths: string[], getHandler: () => RequestListener): RequestListener {
  return (request, response) => {
    paths.push(request.url ?? "");
    getHandler()(request, response);
  };
}

test("an endpoint with pending transactions is left only if it fails", async (context) => {
  const batch = [{ payload: "01", expires_at_ms: Date.now() + 120_000 }];
  const accept = serveJson(batch.map((transaction) => ({ id: computeTransactionId(transaction) })));
  let handler = accept;
  const { client, endpoints } = await startEndpoints(context, [recordPaths([], () => handler), accept]);
  await client.submitBatch(batch);
  handler = serveRefusal(429, "overloaded");
  for (const _ of [1, 2]) await assert.rejects(client.submitBatch(batch), /overloaded/);
  handler = serveRefusal(503, "syncing");
  assert.equal((await client.submitBatch(batch)).endpoint, endpoints[1]);
});

for (const [status, code] of [
  [429, "overloaded"],
  [503, "no_quorum"],
  [504, "timeout"],
] as const) {
  test(
    `the retries after ${code} do not grow with the number of endpoints`,
    TEST_OPTIONS,
    async (context) => {
      const paths: string[] = [];
      const refuse = recordPaths(paths, () => serveRefusal(status, code));
      const { client } = await startEndpoints(context, Array(12).fill(refuse));
      const submit = () => assert.rejects(client.submit(client.createTransaction("01"), "full", 900));
      await submit();
      assert(paths.length <= 12 + 3, `${paths.length} requests`);
    },
  );
}

test("a 429 limits the open submissions at its endpoint, and successes raise the limit", async () => {
  const [overloads, endpoint] = [new Overloads(), {} as Endpoint];
  const countSent = async () => {
    const attempts = Array.from({ length: 200 }, () => overloads.runAttempt(endpoint, async () => {}));
    return (await Promise.allSettled(attempts)).filter(({ status }) => status === "fulfilled").length;
  };
  assert.equal(await countSent(), 200);
  await assert.rejects(overloads.runAttempt(endpoint, () => Promise.reject(new ApiError("overloaded", ""))));
  assert.equal(await countSent(), 64);
  assert((await countSent()) > 64);
});

test("each wait that times out moves on, also beyond the budget", TEST_OPTIONS, async (context) => {
  const paths: string[] = [];
  const handlers = [recordPaths(paths, () => serveRefusal(504, "timeout")), () => {}];
  const { client } = await startEndpoints(context, handlers);
  await Promise.allSettled(
    Array.from({ length: 100 }, () => client.submit(client.createTransaction("01"), "full", 1500)),
  );
  assert(paths.length <= 100, `${paths.length} requests`);
});

test(
  "all submissions leave a frozen endpoint although they exceed the budget",
  TEST_OPTIONS,
  async (context) => {
    const handlers = [() => {}, serveJson(vectors.valid.transaction)];
    const { client } = await startEndpoints(context, handlers, { probeDelayMs: undefined });
    await Promise.all(Array.from({ length: 50 }, () => client.submit(provedTransaction, "full", 50_000)));
  },
);

test(
  "a halted chain causes one failover of a stream, and a proof the next",
  TEST_OPTIONS,
  async (context) => {
    let isHalted = true;
    const serveHeartbeat: RequestListener = (_, response) => response.write(":\n\n");
    const serveThird: RequestListener = (request, response) => {
      if (isHalted) serveRefusal(404, "not_found")(request, response);
      else if (request.url?.includes("stream"))
        response.write(`data: ${JSON.stringify(vectors.valid.full)}\n\n`);
      else serveJson(vectors.valid.full)(request, response);
    };
    const handlers = [serveHeartbeat, serveHeartbeat, serveThird];
    const { client, endpoints, errors } = await startEndpoints(context, handlers, { maxStreamLagMs: 500 });
    const stream = client.follow({ signal: context.signal });
    const first = stream.next();
    await sleep(3000);
    assert(errors.length <= 1, errors.join());
    isHalted = false;
    assert.equal((await first).value.endpoint, endpoints[2]);
    await stream.return(undefined as never);
  },
);
