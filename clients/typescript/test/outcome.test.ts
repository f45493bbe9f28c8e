// Learning the truth about a transaction that every validator has forgotten.

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { type ClientOptions, computeTransactionId, type Transaction } from "../src/index.js";
import { GENESIS_TIME_MS, MockChain, MockValidator } from "./support/chain.js";
import { serveJson, serveRefusal, startEndpoints } from "./support/endpoints.js";

/** The time of slot 1,000. The window of this expiry is the slots 750 to 1,000. */
const EXPIRES_AT_MS = GENESIS_TIME_MS + 500_000;
const createPayment = (payload: string): Transaction => ({ payload, expires_at_ms: EXPIRES_AT_MS });
const [earliest, latest, absent] = [createPayment("01"), createPayment("02"), createPayment("03")];
const others = ["10", "11", "12", "13", "14"].map(createPayment);

/** Height h is in slot 10 h, so the window is the heights 75 to 100. */
const chain = new MockChain(
  Array.from({ length: 200 }, (_, index) => [
    10 * (index + 1),
    { 75: others.toSpliced(4, 0, earliest), 100: [latest] }[index + 1] ?? [],
  ]),
);

function connect(context: TestContext, validators: MockValidator[], options: ClientOptions = {}) {
  const handlers = validators.map(({ handler }) => handler);
  return startEndpoints(context, handlers, options, chain.genesis);
}

test("getOutcome proves a transaction at either end of its window, by payload or by id", async (context) => {
  const { client } = await connect(context, [new MockValidator(chain)]);
  for (const [transaction, query, height] of [
    [earliest, earliest, 75],
    [latest, { id: computeTransactionId(latest), expires_at_ms: EXPIRES_AT_MS }, 100],
  ] as const) {
    const { value } = await client.getOutcome(query);
    assert(value.outcome === "included");
    assert.equal(value.finality.header.height, height);
    client.verifier.verifyTransaction(value, transaction);
  }
});

/** `getDelayMs` gives the delay of each block's body. */
function createDelayedValidator(getDelayMs: () => number): MockValidator {
  const validator = new MockValidator(chain);
  for (const [index, block] of chain.blocks.entries()) {
    validator.routes.set(`/v1/blocks/${index + 1}`, (request, response) => {
      setTimeout(() => serveJson(block)(request, response), getDelayMs());
    });
  }
  return validator;
}

test("the search leaves an endpoint that sends blocks slowly", async (context) => {
  const slow = createDelayedValidator(() => 1500);
  const { client } = await connect(context, [slow, new MockValidator(chain)], { probeDelayMs: 1000 });
  assert.equal((await client.getOutcome(absent)).value.outcome, "never_included");
  const blockCount = slow.paths.filter((path) => /^\/v1\/blocks\/\d+$/.test(path)).length;
  assert(blockCount <= 11, `the slow endpoint served ${blockCount} blocks`);
});

test("downloads stay at an endpoint whose connection is slow only at first", async (context) => {
  let warmIndex = -1;
  const validators = [0, 1, 2, 3].map((index) =>
    createDelayedValidator(() => {
      const delayMs = warmIndex === index ? 0 : 1200;
      warmIndex = index;
      return delayMs;
    }),
  );
  const { client, endpoints } = await connect(context, validators, { probeDelayMs: 1000 });
  const indices = [];
  for (const height of [1, 2, 3, 4])
    indices.push(endpoints.indexOf((await client.getTransactions(chain.getFinality(height))).endpoint));
  assert.deepEqual(indices, [0, 1, 1, 1]);
});

test("the search sends no batch to a frozen endpoint after it leaves a slow one", async (context) => {
  let blockCount = 0;
  const { client } = await startEndpoints(
    context,
    [
      createDelayedValidator(() => 600).handler,
      ({ url }) => {
        blockCount += Number(url?.startsWith("/v1/blocks/"));
      },
    ],
    { probeDelayMs: 300, requestTimeoutMs: 10_000 },
    chain.genesis,
  );
  assert.equal((await client.getOutcome(absent)).value.outcome, "never_included");
  assert(blockCount < 10, `the frozen endpoint got ${blockCount} requests for blocks`);
});

test("a reader that is far behind leaves an endpoint that barely exceeds the chain's rate", async (context) => {
  const validators = [createDelayedValidator(() => 400), new MockValidator(chain)];
  const { client, endpoints } = await connect(context, validators, { probeDelayMs: 500 });
  for (let height = 1; height <= 15; height++) await client.getTransactions(chain.getFinality(height));
  assert.equal((await client.getTransactions(chain.getFinality(16))).endpoint, endpoints[1]);
});

test("a race with a silent endpoint costs one request, and no change", async (context) => {
  let requestCount = 0;
  const handlers = [createDelayedValidator(() => 600).handler, () => void requestCount++];
  const { client, endpoints } = await startEndpoints(
    context,
    handlers,
    { probeDelayMs: 1150 },
    chain.genesis,
  );
  for (let height = 1; height <= 10; height++) {
    assert.equal((await client.getTransactions(chain.getFinality(height))).endpoint, endpoints[0]);
  }
  assert.equal(requestCount, 1);
});

test("consecutive downloads use one connection", async (context) => {
  const [validator, ports] = [new MockValidator(chain), new Set<number | undefined>()];
  validator.routes.set("/v1/blocks/1", (request, response) => {
    ports.add(request.socket.remotePort);
    const body = JSON.stringify(chain.blocks[0]);
    response.writeHead(200, { "content-length": body.length }).end(body);
  });
  const [{ client }, finality] = [await connect(context, [validator]), chain.getFinality(1)];
  for (let count = 0; count < 6; count++) await client.getTransactions(finality);
  assert.equal(ports.size, 1);
});

test("downloads leave each endpoint that stays slow", async (context) => {
  const validators = [1200, 2100, 0].map((delayMs) => createDelayedValidator(() => delayMs));
  const { client, endpoints } = await connect(context, validators, { probeDelayMs: 1000 });
  for (const height of [1, 2, 3]) await client.getTransactions(chain.getFinality(height));
  assert.equal((await client.getTransactions(chain.getFinality(4))).endpoint, endpoints[2]);
});

test("never_included needs a header past the expiry", async (context) => {
  const validator = new MockValidator(chain);
  const { client } = await connect(context, [validator]);
  for (const [tipHeight, outcome, height] of [
    [1, "pending", 1],
    [100, "pending", 100],
    [101, "never_included", 101],
    [200, "never_included", 101],
  ] as const) {
    [validator.tipHeight, validator.paths.length] = [tipHeight, 0];
    assert.deepEqual((await client.getOutcome(absent)).value, { outcome, height });
    assert(validator.paths.length < 50, "it reads more than the window and a bisection");
  }
  const { value } = await client.getOutcome({ payload: "", expires_at_ms: 5 });
  assert.deepEqual(value, { outcome: "never_included", height: 1 });
});

test("a stale endpoint and a lost quorum do not keep the outcome pending", async (context) => {
  const stale = Object.assign(new MockValidator(chain), { tipHeight: 90 });
  const isolated = Object.assign(new MockValidator(chain), { hasQuorum: false });
  const { client } = await connect(context, [stale, isolated]);
  assert.deepEqual((await client.getOutcome(absent)).value, { outcome: "never_included", height: 101 });
});

test("an endpoint that censors a block never yields never_included", async (context) => {
  const [previous, { header }] = [chain.getFinality(74).header, chain.getFinality(75)];
  const emptyHeader = { ...header, transaction_count: 0, transactions_root: previous.transactions_root };
  for (const forgedHeader of [header, emptyHeader, previous]) {
    const censor = Object.assign(new MockValidator(chain), { tipHeight: 101 });
    censor.routes.set("/v1/blocks/75", serveJson({ header: forgedHeader, transactions: [] }));
    await assert.rejects((await connect(context, [censor])).client.getOutcome(earliest), /block 75/);
    const { client } = await connect(context, [censor, new MockValidator(chain)]);
    assert.equal((await client.getOutcome(earliest)).value.outcome, "included");
  }
});

test("a search outlasts an overloaded endpoint", async (context) => {
  const validator = new MockValidator(chain);
  validator.routes.set("/v1/blocks/101", (request, response) => {
    validator.routes.clear();
    serveRefusal(429, "overloaded")(request, response);
  });
  const { client } = await connect(context, [validator]);
  assert.equal((await client.getOutcome(latest)).value.outcome, "included");
});

test("a search outlasts a lagging validator behind a load balancer", async (context) => {
  const validator = new MockValidator(chain);
  const refusals = [
    serveRefusal(404, "not_found"),
    serveRefusal(503, "syncing"),
    serveRefusal(503, "no_quorum"),
  ];
  validator.routes.set("/v1/blocks/101", (request, response) => {
    refusals.shift()?.(request, response);
    if (refusals.length === 0) validator.routes.clear();
  });
  const { client } = await connect(context, [validator]);
  assert.equal((await client.getOutcome(latest)).value.outcome, "included");
});

test("a search outlasts a refusal of the latest height behind a load balancer", async (context) => {
  const validator = new MockValidator(chain);
  validator.routes.set("/v1/finality/latest", serveRefusal(503, "no_quorum"));
  validator.routes.set("/v1/status", (request, response) => {
    validator.routes.clear();
    serveJson({ full_height: 1000 })(request, response);
  });
  const { client } = await connect(context, [validator]);
  assert.equal((await client.getOutcome(absent)).value.outcome, "never_included");
});

test("a forged header past the expiry proves nothing", async (context) => {
  const mock = Object.assign(new MockValidator(chain), { tipHeight: 70 });
  mock.routes.set(
    "/v1/finality/latest",
    serveJson({ ...chain.getFinality(101), full: chain.getFinality(70).full }),
  );
  await assert.rejects((await connect(context, [mock])).client.getOutcome(absent), /signature is invalid/);
});

test("submit returns the proof of an old payment from an endpoint that answers expired", async (context) => {
  const { client } = await connect(context, [new MockValidator(chain)]);
  const { value: proof } = await client.submit(earliest);
  assert.equal(proof.finality.header.height, 75);
  client.verifier.verifyTransaction(proof, earliest);
  await assert.rejects(client.submit(absent), { name: "NeverIncludedError", height: 101 });
});

test("submit returns the proof of an old payment while there is no quorum", async (context) => {
  const payment = { payload: "01", expires_at_ms: 1000 };
  const oldChain = new MockChain(
    [
      [1, [payment]],
      [3, []],
    ],
    { genesis_time_ms: 0 },
  );
  const { handler } = Object.assign(new MockValidator(oldChain), { hasQuorum: false });
  const { client } = await startEndpoints(context, [handler], {}, oldChain.genesis);
  assert.equal((await client.submit(payment)).value.id, computeTransactionId(payment));
});

test("submit does not believe an expired that no certificate supports", async (context) => {
  const mock = Object.assign(new MockValidator(chain), { tipHeight: 70 });
  const { client, errors } = await connect(context, [mock]);
  const submission = client.submit(earliest, "full", 60_000);
  mock.routes.set("/v1/transactions", (request, response) => {
    assert(!mock.paths.some((path) => path.startsWith("/v1/blocks")), "a false claim causes no download");
    if (mock.submissions.length === 3) mock.tipHeight = 200;
    serveRefusal(400, "expired")(request, response);
  });
  assert.equal((await submission).value.finality.header.height, 75);
  assert.match(errors[0] ?? "", /expired \(the endpoint's claim, unverified\)/);
});

test("a slow local clock is named, and the next transaction compensates it", async (context) => {
  const chainTimeMs = Date.now() + 600_000;
  const laterChain = new MockChain([[1, []]], { genesis_time_ms: chainTimeMs });
  const { client } = await startEndpoints(
    context,
    [new MockValidator(laterChain).handler],
    {},
    laterChain.genesis,
  );
  await assert.rejects(client.submit(client.createTransaction("01")), /NeverIncludedError.*local clock/);
  const lifetimeMs = client.createTransaction("01").expires_at_ms - chainTimeMs;
  assert(lifetimeMs >= 60_000 && lifetimeMs < 120_000, `the lifetime is ${lifetimeMs} ms`);
});
