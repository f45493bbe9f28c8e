// Frozen endpoints are left long before any timeout, and slow ones cause no further submissions.

import assert from "node:assert/strict";
import type { RequestListener } from "node:http";
import { test } from "node:test";
import { MockChain } from "./support/chain.js";
import { serveJson, startEndpoints } from "./support/endpoints.js";
import { provedTransaction, vectors } from "./support/fixtures.js";

const OPTIONS = { probeDelayMs: undefined };
const TEST_OPTIONS = { timeout: 30_000 };
const serveProof = serveJson(vectors.valid.transaction);

/** Appends the method of each request to `methods`. */
function recordMethods(methods: string[], handler: RequestListener = () => {}): RequestListener {
  return (request, response) => {
    methods.push(request.method ?? "");
    handler(request, response);
  };
}

test("submissions skip frozen endpoints and share their probes", TEST_OPTIONS, async (context) => {
  const methods: string[] = [];
  const handlers = [...Array(7).fill(recordMethods(methods)), serveProof];
  const { client, endpoints } = await startEndpoints(context, handlers, OPTIONS);
  const results = await Promise.all([1, 2, 3].map(() => client.submit(provedTransaction)));
  for (const { endpoint } of results) assert.equal(endpoint, endpoints[7]);
  assert.equal(methods.filter((method) => method === "POST").length, 3);
  assert(methods.length < 3 + 3 * 7, methods.join());
  assert.equal((await client.getStatus()).endpoint, endpoints[7]);
});

test("equally slow endpoints get each submission once", TEST_OPTIONS, async (context) => {
  const methods: string[] = [];
  const serveSlowly = recordMethods(methods, (...parameters) => setTimeout(serveProof, 1500, ...parameters));
  const { client, errors } = await startEndpoints(context, Array(4).fill(serveSlowly), OPTIONS);
  await Promise.all([1, 2, 3].map(() => client.submit(provedTransaction)));
  assert.deepEqual([errors, methods.filter((method) => method === "POST").length], [[], 3]);
});

test("a follower skips frozen endpoints", TEST_OPTIONS, async (context) => {
  const chain = new MockChain([1, 2].map((slot) => [slot, []]));
  const serveHeight =
    (height: number, handler?: RequestListener): RequestListener =>
    (request, response) =>
      request.url?.endsWith(`from_height=${height}`)
        ? response.write(`data: ${JSON.stringify(chain.getFinality(height))}\n\n`)
        : handler?.(request, response);
  for (const height of [1, 2]) chain.getFinality(height);
  const handlers = [serveHeight(1), ...Array(18).fill(() => {}), serveHeight(2, serveJson({}))];
  const { client, endpoints } = await startEndpoints(context, handlers, OPTIONS, chain.genesis);
  const actual = [];
  for await (const { endpoint } of client.follow({ fromHeight: 1, signal: context.signal }))
    if (actual.push(endpoint) === 2) break;
  assert.deepEqual(actual, [endpoints[0], endpoints[19]]);
});
