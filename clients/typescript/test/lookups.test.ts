// Ranges of blocks, and proofs by id and expiry.

import assert from "node:assert/strict";
import type { RequestListener } from "node:http";
import { test } from "node:test";
import { ReadAhead } from "../src/block-range.js";
import { computeTransactionId } from "../src/index.js";
import { Reader } from "../src/reader.js";
import { GENESIS_TIME_MS, MockChain, MockValidator } from "./support/chain.js";
import { serveJson, serveRefusal, startEndpoints } from "./support/endpoints.js";

const createTransaction = (slot: number) => ({ payload: `0${slot}`, expires_at_ms: GENESIS_TIME_MS + 9000 });
const chain = new MockChain([1, 2, 3, 4, 5].map((slot) => [slot, [createTransaction(slot)]]));

function serveRoute(path: string, listener: RequestListener): MockValidator {
  const validator = new MockValidator(chain);
  validator.routes.set(path, listener);
  return validator;
}

test("a range fails over until every block matches the certificate of the last", async (context) => {
  const [first, second, third, fourth] = chain.blocks;
  const forged = new MockChain([1, 2].map((slot) => [slot, []])).blocks[1];
  const ranges = [
    [],
    [first, second],
    [second, fourth],
    [forged, third, fourth],
    [second, { ...third, transactions: [createTransaction(9)] }, fourth],
    chain.blocks.slice(1),
    [second, third],
  ];
  const handlers = ranges.map((range) => serveRoute("/v1/blocks", serveJson(range)).handler);
  const { client, endpoints } = await startEndpoints(context, handlers, {}, chain.genesis);
  const { value, endpoint } = await client.getBlocks(2, 3);
  assert.equal(endpoint, endpoints.at(-1));
  assert.deepEqual(
    value.blocks.map(({ header, transactions }) => ({ header, transactions })),
    [second, third],
  );
  assert.equal(value.finality.header.height, 3);
});

test("an old outcome comes from an archive's lookup, without any block", async (context) => {
  const transaction = createTransaction(2);
  const id = computeTransactionId(transaction);
  const serveProof: RequestListener = (request, response) => {
    const hasExpiry = request.url?.includes(`expires_at_ms=${transaction.expires_at_ms}`);
    const proof = { id, index: 0, path: [], finality: chain.getFinality(2) };
    (hasExpiry ? serveJson(proof) : serveRefusal(404, "not_found"))(request, response);
  };
  const validators = [serveRefusal(410, "pruned"), serveProof].map((listener) =>
    serveRoute(`/v1/transactions/${id}`, listener),
  );
  const handlers = validators.map(({ handler }) => handler);
  const { client } = await startEndpoints(context, handlers, {}, chain.genesis);
  assert.equal((await client.getOutcome(transaction)).value.outcome, "included");
  assert.deepEqual(
    validators.map(({ paths }) => paths.length),
    [1, 1],
  );
});

test("old blocks are read in growing ranges, or singly once a range has failed", async (context) => {
  context.mock.method(Date, "now", () => GENESIS_TIME_MS + 60_000);
  const serveRange: RequestListener = (request, response) => {
    const query = new URL(request.url ?? "", "http://127.0.0.1").searchParams;
    const start = Number(query.get("from_height")) - 1;
    serveJson(chain.blocks.slice(start, start + Number(query.get("limit"))))(request, response);
  };
  for (const [listener, expectedCount] of [
    [serveRange, 2],
    [serveRefusal(404, "not_found"), 1],
  ] as const) {
    const validator = serveRoute("/v1/blocks", listener);
    const { endpoints } = await startEndpoints(context, [validator.handler], {}, chain.genesis);
    const readAhead = new ReadAhead(new Reader(chain.genesis, endpoints, {}), "full");
    for (const { header, transactions } of chain.blocks) {
      const isInRange = listener === serveRange && header.height > 1;
      const actual = await readAhead.findTransactions(chain.getFinality(header.height));
      assert.deepEqual(actual, isInRange ? transactions : undefined);
    }
    assert.equal(validator.paths.filter((path) => path === "/v1/blocks").length, expectedCount);
  }
});
