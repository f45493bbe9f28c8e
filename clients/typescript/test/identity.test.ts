// The chain id of a submission, and the credentials of a URL.

import assert from "node:assert/strict";
import { test } from "node:test";
import { inspect } from "node:util";
import { Client, computeTransactionId } from "../src/index.js";
import { GENESIS_TIME_MS, MockChain, MockValidator } from "./support/chain.js";
import { serveJson, serveRefusal, startEndpoints, startServer } from "./support/endpoints.js";
import { vectors } from "./support/fixtures.js";

const transaction = { payload: "01", expires_at_ms: GENESIS_TIME_MS + 1000 };
const chain = new MockChain([[1, [transaction]]]);
const otherChain = new MockChain([[1, []]], { share_width: 2 });
const proof = { id: computeTransactionId(transaction), index: 0, path: [], finality: chain.getFinality(1) };

for (const isFirstRelease of [false, true]) {
  test(`a transaction reaches only its own chain, on ${isFirstRelease ? "older" : "current"} validators`, async (context) => {
    const [wrong, right] = [otherChain, chain].map((chain) =>
      Object.assign(new MockValidator(chain), { isFirstRelease }),
    );
    assert(wrong && right);
    right.routes.set("/v1/transactions", serveJson(proof));
    const { client, endpoints } = await startEndpoints(
      context,
      [wrong.handler, right.handler],
      {},
      chain.genesis,
    );
    assert.equal((await client.submit(transaction)).endpoint, endpoints[1]);
    assert.deepEqual(wrong.submissions, []);
    assert.deepEqual(right.submissions, [{ ...transaction, chain_id: chain.genesis.chain_id }]);

    const alone = await startEndpoints(context, [wrong.handler], {}, chain.genesis);
    await assert.rejects(
      alone.client.submit(transaction),
      isFirstRelease
        ? new RegExp(`wrong_chain.*${otherChain.genesis.chain_id}.*${chain.genesis.chain_id}`)
        : /wrong_chain/,
    );
    assert.equal(alone.errors.length, 1, "the wrong chain is not retried");
  });
}

test("another chain's endpoint does not end the retries at an endpoint that is down", async (context) => {
  let requestCount = 0;
  const { client } = await startEndpoints(
    context,
    [
      serveRefusal(400, "wrong_chain"),
      (request, response) => (++requestCount < 3 ? request.destroy() : serveJson(proof)(request, response)),
    ],
    {},
    chain.genesis,
  );
  assert.equal((await client.submit(transaction)).value.finality.header.height, 1);
});

test("a rejection does not end a submission that an earlier attempt may have passed on", async (context) => {
  const answers = [serveRefusal(504, "timeout"), serveRefusal(400, "invalid_request")];
  const validator = new MockValidator(chain);
  validator.tipHeight = 0;
  validator.routes.set("/v1/transactions", (request, response) =>
    (answers.shift() ?? serveJson(proof))(request, response),
  );
  const { client } = await startEndpoints(context, [validator.handler], {}, chain.genesis);
  assert.equal((await client.submit(transaction)).value.finality.header.height, 1);
});

test("the log of a check is not taken for an older validator", async (context) => {
  const message = "the application rejected the transaction with code 2: unknown field `chain_id`";
  const validator = new MockValidator(chain);
  validator.routes.set("/v1/transactions", serveRefusal(400, "invalid_request", message));
  const { client } = await startEndpoints(context, [validator.handler], {}, chain.genesis);
  await assert.rejects(client.submit({ payload: "02", expires_at_ms: Date.now() + 60_000 }), /code 2/);
  assert.deepEqual(validator.paths, ["/v1/transactions"]);
});

test("a URL's password is sent as basic authentication, and appears in no result or error", async (context) => {
  const authorizations: unknown[] = [];
  const url = await startServer(context, (request, response) => {
    authorizations.push(request.headers.authorization);
    (authorizations.length > 1 ? serveRefusal(401, "denied") : serveJson(vectors.valid.full))(
      request,
      response,
    );
  });
  const outputs: unknown[] = [];
  const client = new Client(vectors.genesis, [url.replace("//", "//user:hunter2%40@")], {
    onFailover: (...values) => outputs.push(values),
  });
  outputs.push(client, await client.getFinality(1), await client.getStatus().catch((error) => error));
  assert.deepEqual(authorizations, Array(2).fill(`Basic ${btoa("user:hunter2@")}`));
  for (const text of [
    "http://user:hunter2@127.0.0.1:99999",
    "http://user:hunter2/@127.0.0.1",
    "http://127.0.0.1:1/hunter2@127.0.0.1",
    "http://user:hunter2@127.0.0.1/?a",
    "user:hunter2@127.0.0.1:1",
  ]) {
    assert.throws(
      () => new Client(vectors.genesis, [text]),
      (error) => outputs.push(error) > 0 && /endpoints\[0\]/.test(String(error)),
    );
  }
  assert.doesNotMatch(inspect(outputs, { depth: null, showHidden: true }), /hunter2/);
});

test("a URL's path is sent, and appears in no result or error", async (context) => {
  const basePath = `/v3/hunter2${"0".repeat(400)}`;
  const url = await startServer(context, (request, response) => {
    const isKnownRoute = request.url?.startsWith(`${basePath}/v1/finality/1`);
    const refusal = serveRefusal(404, "not_found", `there is no route ${request.url}`);
    (isKnownRoute ? serveJson(vectors.valid.full) : refusal)(request, response);
  });
  const outputs: unknown[] = [];
  const client = new Client(vectors.genesis, [`${url}/hunter2`, url + basePath], {
    onFailover: (...values) => outputs.push(values),
  });
  const served = await client.getFinality(1);
  assert.equal(served.endpoint, `${url}/***#1`);
  outputs.push(client, served, await client.getStatus().catch((error) => error));
  assert.doesNotMatch(inspect(outputs, { depth: null, showHidden: true }), /hunter2/);
});
