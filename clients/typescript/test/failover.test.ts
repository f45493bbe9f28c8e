// One frozen, slow or lying endpoint never stops, crashes or holds back the client while another is healthy.

import assert from "node:assert/strict";
import dns from "node:dns";
import { once } from "node:events";
import fs from "node:fs";
import type { RequestListener, ServerResponse } from "node:http";
import { getDefaultAutoSelectFamilyAttemptTimeout } from "node:net";
import { type Mock, type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";
import { Endpoint, Progress } from "../src/http.js";
import { Client, computeTransactionId, type Finality, Verifier } from "../src/index.js";
import { computeTiming } from "../src/timing.js";
import { GENESIS_TIME_MS, MockChain, MockValidator } from "./support/chain.js";
import { serveJson, serveRefusal, startEndpoints, startServer } from "./support/endpoints.js";
import { provedTransaction, vectors } from "./support/fixtures.js";

// The client wraps `dns.lookup` once, so tests mock the function below that.
const systemResolver = { lookup: dns.lookup };
Reflect.set(dns, "lookup", (...parameters: unknown[]) =>
  Reflect.apply(systemResolver.lookup, dns, parameters),
);

const { valid } = vectors;
const TEST_OPTIONS = { timeout: 30_000 };
const PROBING_OPTIONS = { probeDelayMs: undefined };
const serveProof = serveJson(valid.transaction);
const serveNothing: RequestListener = () => {};

setFlagsFromString("--expose-gc");
const collectGarbage: () => void = runInNewContext("gc");

function formatEvent(value: unknown): string {
  return `data: ${JSON.stringify(value)}\n\n`;
}

function serveText(text: string): RequestListener {
  return (_, response) => response.write(text);
}

/** Serves the first `count` requests with `handler`, and all others with `laterHandler`. */
function switchHandler(
  count: number,
  handler: RequestListener,
  laterHandler: RequestListener,
): RequestListener {
  return (request, response) =>
    (request.url === "/v1/status" ? serveJson({}) : count-- > 0 ? handler : laterHandler)(request, response);
}

function repeatUntilClose(response: ServerResponse, intervalMs: number, callback: () => void): void {
  const timer = setInterval(callback, intervalMs);
  response.on("close", () => clearInterval(timer));
}

function forceCollections(context: TestContext): void {
  const timer = setInterval(collectGarbage, 100);
  context.after(() => clearInterval(timer));
}

const serveHeartbeats: RequestListener = (_, response) =>
  repeatUntilClose(response, 50, () => response.write(":\n\n"));

for (const [name, handler, options] of [
  ["is silent", serveText(":\n\n"), { heartbeatTimeoutMs: 1500 }],
  ["has only heartbeats", serveHeartbeats, { maxStreamLagMs: 1500 }],
] as const) {
  test(`after garbage collections, follow leaves a stream that ${name}`, TEST_OPTIONS, async (context) => {
    forceCollections(context);
    const handlers = [handler, serveText(formatEvent(valid.full))];
    const { client, endpoints } = await startEndpoints(context, handlers, options);
    const stream = client.follow({ signal: context.signal });
    assert.equal((await stream.next()).value.endpoint, endpoints[1]);
    await stream.return(undefined as never);
  });
}

test("after garbage collections, a stalled body times out", TEST_OPTIONS, async (context) => {
  forceCollections(context);
  const { client } = await startEndpoints(context, [serveText("{")], { requestTimeoutMs: 1500 });
  await assert.rejects(client.getFinality(1), /no response within/);
});

test("after a garbage collection, the end of a loop closes its stream", TEST_OPTIONS, async (context) => {
  let closing: Promise<unknown> | undefined;
  const { client } = await startEndpoints(context, [
    (_, response) => {
      closing = once(response, "close");
      response.write(formatEvent(valid.full));
    },
  ]);
  for await (const _ of client.follow()) {
    collectGarbage();
    break;
  }
  await closing;
});

test("a redirect is not followed", async (context) => {
  const location = `${await startServer(context, serveJson(valid.full))}/v1/finality/1`;
  const { client } = await startEndpoints(context, [
    (_, response) => response.writeHead(307, { location }).end(),
  ]);
  await assert.rejects(client.getFinality(1), /http_307/);
});

test("a block of another shape is not parsed", async (context) => {
  const { transactions } = vectors;
  const bodies = [
    `[${`${'{"34":'.repeat(100)}0${"}".repeat(100)},`.repeat(1000)}0]`,
    JSON.stringify(Object.fromEntries(Array.from({ length: 100_000 }, (_, index) => [`key${index}`, 0]))),
    JSON.stringify({ transactions: Array(100_000).fill({}) }),
  ];
  const handlers = bodies.map(
    (body): RequestListener =>
      (_, response) =>
        response.end(body),
  );
  const { client, errors } = await startEndpoints(context, [...handlers, serveJson({ transactions })]);
  const parse = context.mock.method(JSON, "parse");
  assert.deepEqual((await client.getTransactions(valid.full)).value, transactions);
  assert.equal(errors.length, bodies.length);
  assert(parse.mock.calls.every((call) => !bodies.includes(call.arguments[0] ?? "")));
});

test("a large block may have any spacing, key order and spelling", async (context) => {
  const transactions = Array.from({ length: 3000 }, (_, index) => ({ payload: "ab", expires_at_ms: index }));
  const chain = new MockChain([[1, transactions]]);
  const respelled = transactions.map(({ expires_at_ms }) => ({ expires_at_ms, payload: "0xAB" }));
  const body = JSON.stringify({ transactions: respelled }, undefined, 8);
  const { client } = await startEndpoints(context, [(_, response) => response.end(body)], {}, chain.genesis);
  assert.deepEqual((await client.getTransactions(chain.getFinality(1))).value, transactions);
});

test("results have only verified fields, in lowercase hex", async (context) => {
  const tamper = (value: unknown): unknown =>
    JSON.parse(JSON.stringify(value), (_, part) => {
      if (typeof part === "string") return `0X${part.toUpperCase()}`;
      return typeof part === "object" && !Array.isArray(part) ? { ...part, extra: 1 } : part;
    });
  const { client } = await startEndpoints(context, [
    (request, response) => {
      if (request.url?.includes("stream")) response.write(formatEvent(tamper(valid.saved)));
      else
        serveJson(tamper(request.url?.includes("finality") ? valid.saved : valid.transaction))(
          request,
          response,
        );
    },
  ]);
  assert.deepEqual((await client.submit(provedTransaction)).value, valid.transaction);
  assert.deepEqual((await client.getProof(valid.transaction.id)).value, valid.transaction);
  assert.deepEqual((await client.getOutcome(provedTransaction)).value, {
    ...valid.transaction,
    outcome: "included",
  });
  assert.deepEqual((await client.getFinality(1)).value, valid.saved);
  assert.deepEqual((await client.getLatestFinality()).value, valid.saved);
  const stream = client.follow();
  assert.deepEqual((await stream.next()).value.value, valid.saved);
  await stream.return(undefined as never);
});

test("the genesis requires the preliminary certificate at every level", () => {
  for (const { preliminary: _, ...rest } of [valid.full, valid.saved]) {
    assert.throws(() => new Verifier(vectors.genesis).verifyFinality(rest as Finality), /preliminary/);
  }
});

for (const [name, handler] of [
  ["resets its connection", (request) => request.destroy()],
  ["sends an invalid proof", serveJson(vectors.invalid.transaction_wrong_index)],
] satisfies [string, RequestListener][]) {
  test(`one rejection does not end the retries at an endpoint that ${name}`, async (context) => {
    const handlers = [serveRefusal(400, "invalid_request"), switchHandler(2, handler, serveProof)];
    const { client } = await startEndpoints(context, handlers);
    assert.deepEqual((await client.submit(provedTransaction, "full", 60_000)).value, valid.transaction);
  });
}

test("the rejections of all endpoints end a submission, and an oversized payload is not sent", async (context) => {
  const handlers = ["invalid_request", "too_large", "wrong_chain"].map((code) => serveRefusal(400, code));
  const { client, errors } = await startEndpoints(context, handlers);
  await assert.rejects(client.submit(client.createTransaction("00".repeat(65_537))), RangeError);
  await assert.rejects(client.submit(client.createTransaction("00".repeat(65_536))), /invalid_request/);
  assert.equal(errors.length, 3);
});

test("a frozen endpoint delays no retry of a submission", TEST_OPTIONS, async (context) => {
  const handlers = [switchHandler(3, serveRefusal(503, "no_quorum"), serveProof), serveNothing];
  const { client, endpoints } = await startEndpoints(context, handlers, PROBING_OPTIONS);
  assert.equal((await client.submit(provedTransaction, "full", 25_000)).endpoint, endpoints[0]);
});

test("frozen endpoints do not hold up the outcome", TEST_OPTIONS, async (context) => {
  const payment = { payload: "01", expires_at_ms: GENESIS_TIME_MS + 1000 };
  const chain = new MockChain([
    [1, [payment]],
    [3, []],
  ]);
  // The first endpoint's refusal ends the lookup, so that the search begins at the frozen endpoints.
  const handlers = [
    serveRefusal(400, "expired"),
    ...Array(18).fill(serveNothing),
    new MockValidator(chain).handler,
  ];
  const connect = async (handlers: RequestListener[]) =>
    (await startEndpoints(context, handlers, PROBING_OPTIONS, chain.genesis)).client;
  assert.equal((await (await connect(handlers.slice(1))).getOutcome(payment)).value.outcome, "included");
  assert.equal((await (await connect(handlers)).getOutcome(payment)).value.outcome, "included");
  assert.equal((await (await connect(handlers)).submit(payment)).value.id, computeTransactionId(payment));
});

for (const isForged of [false, true]) {
  test(
    `a stream that stays behind is ${isForged ? "kept without" : "left with"} a proof`,
    TEST_OPTIONS,
    async (context) => {
      const chain = new MockChain(
        Array.from({ length: 100 }, (_, index) => [index + 1, []]),
        { genesis_time_ms: 0 },
      );
      const finalities = Array.from({ length: 16 }, (_, index) => chain.getFinality(index + 1));
      const latest = { ...chain.getFinality(100), ...(isForged && { full: chain.getFinality(1).full }) };
      const servePaced: RequestListener = (_, response) => {
        const remaining = [...finalities];
        repeatUntilClose(
          response,
          400,
          () => remaining.length > 0 && response.write(formatEvent(remaining.shift())),
        );
      };
      const serveHealthy: RequestListener = (request, response) => {
        const height = Number(request.url?.split("from_height=")[1]);
        if (height)
          response.write(
            finalities
              .slice(height - 1)
              .map(formatEvent)
              .join(""),
          );
        else serveJson(latest)(request, response);
      };
      const options = { maxStreamLagMs: 1500 };
      const { client, endpoints } = await startEndpoints(
        context,
        [servePaced, serveHealthy],
        options,
        chain.genesis,
      );
      // On a loaded machine, pairings would make the client itself slower than the stream.
      context.mock.method(client.verifier, "verifyFinalities", (batch: Finality[]) =>
        batch.map(({ header, full }) => {
          assert.deepEqual(full, chain.getFinality(header.height).full);
          return "full";
        }),
      );
      for await (const { value, endpoint } of client.followHeaders({
        fromHeight: 1,
        signal: context.signal,
      })) {
        if (value.header.height < finalities.length) continue;
        assert.equal(endpoint, endpoints[isForged ? 0 : 1]);
        break;
      }
    },
  );
}

test("a download that is slower than the chain moves the next one", async (context) => {
  const serveBlock = serveJson({ transactions: vectors.transactions });
  const delayMs = vectors.genesis.block_interval_ms + 200;
  const serveSlowly: RequestListener = (request, response) =>
    setTimeout(serveBlock, request.url === "/v1/status" ? 0 : delayMs, request, response);
  const { client, endpoints } = await startEndpoints(context, [serveSlowly, serveBlock], PROBING_OPTIONS);
  await client.getTransactions(valid.full);
  assert.equal((await client.getTransactions(valid.full)).endpoint, endpoints[1]);
});

test("each address of a name gets more than a round trip to connect", () => {
  for (const max_delay_ms of [150, 1000]) {
    new Client({ ...vectors.genesis, parameters: { max_delay_ms } }, ["http://127.0.0.1:1"]);
    assert(getDefaultAutoSelectFamilyAttemptTimeout() > 2 * max_delay_ms);
  }
});

test("a connection error names its cause", async (context) => {
  const { client } = await startEndpoints(context, [(request) => request.destroy()]);
  await assert.rejects(client.getStatus(), /fetch failed: \w/);
});

test(
  "a stream does not alternate between a refusing and a frozen endpoint",
  TEST_OPTIONS,
  async (context) => {
    const serveDistantly: RequestListener = (request, response) =>
      setTimeout(
        request.url === "/v1/status" ? serveJson({}) : serveText(formatEvent(valid.full)),
        300,
        request,
        response,
      );
    const handlers = [serveRefusal(503, "no_quorum"), serveNothing, serveDistantly];
    const { client, endpoints } = await startEndpoints(context, handlers, PROBING_OPTIONS);
    const stream = client.follow({ signal: context.signal });
    assert.equal((await stream.next()).value.endpoint, endpoints[2]);
    await stream.return(undefined as never);
  },
);

test("opening a stream may outlast its first timeout", TEST_OPTIONS, async (context) => {
  const serveLate: RequestListener = (...parameters) =>
    setTimeout(serveText(formatEvent(valid.full)), 1500, ...parameters);
  const { client } = await startEndpoints(context, [serveLate], {
    heartbeatTimeoutMs: 1000,
    maxStreamLagMs: 500,
  });
  const stream = client.follow({ signal: context.signal });
  assert.deepEqual((await stream.next()).value.value, valid.full);
  await stream.return(undefined as never);
});

test("a proxy that compresses does not hold back a stream", TEST_OPTIONS, async (context) => {
  const holdIfCompressed: RequestListener = (request, response) => {
    if (request.headers["accept-encoding"]?.includes("gzip")) response.flushHeaders();
    else serveText(formatEvent(valid.full))(request, response);
  };
  const { client } = await startEndpoints(context, [holdIfCompressed]);
  const stream = client.follow({ signal: context.signal });
  assert.deepEqual((await stream.next()).value.value, valid.full);
  await stream.return(undefined as never);
});

/** Also ends those that were queued behind them, which are appended meanwhile. */
async function endLookups(callbacks: ((error: Error) => void)[]): Promise<void> {
  for (const callback of callbacks) {
    callback(new Error("timeout"));
    await new Promise(setImmediate);
  }
}

/** As in Node.js, two lookups run at a time. A silent one keeps its thread until the test ends. Returns their callbacks. */
function mockNameServers(context: TestContext): unknown[] {
  const [{ lookup }, silentCallbacks] = [systemResolver, [] as ((error: Error) => void)[]];
  context.mock.method(systemResolver, "lookup", (hostname: string, ...parameters: unknown[]) => {
    if (hostname.startsWith("silent")) silentCallbacks.push(parameters.at(-1) as () => void);
    else if (silentCallbacks.length < 2) Reflect.apply(lookup, dns, ["127.0.0.1", ...parameters]);
  });
  context.mock.method(dns.Resolver.prototype, "resolve4", (hostname: string, callback: () => void) => {
    if (hostname.startsWith("healthy")) setImmediate(callback);
  });
  context.after(() => endLookups(silentCallbacks));
  return silentCallbacks;
}

test("the requests to a name whose server is silent share one lookup", TEST_OPTIONS, async (context) => {
  const silentCallbacks = mockNameServers(context);
  const url = await startServer(context, serveProof);
  const urls = ["silent.test", "healthy.test"].map((hostname) => url.replace("127.0.0.1", hostname));
  const client = new Client(vectors.genesis, urls);
  await Promise.all([1, 2, 3].map(() => client.submit(provedTransaction, "full", 25_000)));
  assert.equal(silentCallbacks.length, 1);
});

test("two names whose servers are silent do not block a healthy endpoint", TEST_OPTIONS, async (context) => {
  mockNameServers(context);
  const url = await startServer(context, serveProof);
  // Only the hosts file has the last name.
  for (const healthyName of ["healthy.test", "localhost"]) {
    const hostnames = ["silent-1.test", "silent-2.test", healthyName];
    const urls = hostnames.map((hostname) => url.replace("127.0.0.1", hostname));
    const { endpoint } = await new Client(vectors.genesis, urls).submit(provedTransaction, "full", 10_000);
    assert.equal(endpoint, urls[2]);
  }
});

test(
  "a silent name does not block one that resolves through a search domain",
  TEST_OPTIONS,
  async (context) => {
    mockNameServers(context);
    context.mock.method(fs, "readFileSync", (path: string) =>
      path === "/etc/resolv.conf" ? "search first.test broken.test second.test\noptions ndots:2\n" : "",
    );
    // The server is silent for all names outside its own zones.
    context.mock.method(
      dns.Resolver.prototype,
      "resolve4",
      (name: string, callback: (error?: object) => void) => {
        if (name.endsWith(".first.test")) setImmediate(callback, { code: dns.NOTFOUND });
        else if (name.endsWith(".broken.test")) setImmediate(callback, { code: dns.SERVFAIL });
        else if (/^validator.*\.second\.test$/.test(name)) setImmediate(callback);
      },
    );
    const url = await startServer(context, serveProof);
    for (const healthyName of ["validator", "validator.namespace"]) {
      const urls = ["silent.test", healthyName].map((hostname) => url.replace("127.0.0.1", hostname));
      const { endpoint } = await new Client(vectors.genesis, urls).submit(provedTransaction, "full", 10_000);
      assert.equal(endpoint, urls[1]);
    }
  },
);

test("a lookup that fits in the timeout once does not fail the request", TEST_OPTIONS, async (context) => {
  const { lookup } = systemResolver;
  context.mock.method(systemResolver, "lookup", (_: string, ...parameters: unknown[]) => {
    setTimeout(() => Reflect.apply(lookup, dns, ["127.0.0.1", ...parameters]), 3000);
  });
  context.mock.method(dns.Resolver.prototype, "resolve4", (_: string, callback: () => void) => {
    setImmediate(callback);
  });
  const url = (await startServer(context, serveJson("answer"))).replace("127.0.0.1", "slow.test");
  const endpoint = new Endpoint(url, 0, computeTiming(vectors.genesis, { requestTimeoutMs: 5900 }));
  assert.equal(await endpoint.fetchJson("/"), "answer");
});

test("a name server that falls silent during use takes one thread", TEST_OPTIONS, async (context) => {
  const [{ lookup }, silentCallbacks] = [systemResolver, [] as ((error: Error) => void)[]];
  let isSilent = false;
  context.mock.method(systemResolver, "lookup", (_: string, ...parameters: unknown[]) => {
    if (isSilent) silentCallbacks.push(parameters.at(-1) as () => void);
    else Reflect.apply(lookup, dns, ["127.0.0.1", ...parameters]);
  });
  context.after(() => endLookups(silentCallbacks));
  const url = (await startServer(context, serveJson("answer"))).replace("127.0.0.1", "failing.test");
  const endpoint = new Endpoint(url, 0, computeTiming(vectors.genesis, {}));
  await endpoint.fetchJson("/");
  isSilent = true;
  const answers = await Promise.all([1, 2, 3, 4].map(() => endpoint.fetchJson("/")));
  assert.deepEqual([answers, silentCallbacks.length], [Array(4).fill("answer"), 1]);
});

test("a lookup that outlasts one request serves the next", TEST_OPTIONS, async (context) => {
  const { lookup } = systemResolver;
  context.mock.method(systemResolver, "lookup", (_: string, ...parameters: unknown[]) => {
    setTimeout(() => Reflect.apply(lookup, dns, ["127.0.0.1", ...parameters]), 3000);
  });
  const url = (await startServer(context, serveJson("answer"))).replace("127.0.0.1", "slower.test");
  const endpoint = new Endpoint(url, 0, computeTiming(vectors.genesis, { requestTimeoutMs: 2500 }));
  await assert.rejects(endpoint.fetchJson("/"), /no response/);
  assert.equal(await endpoint.fetchJson("/"), "answer");
});

/** Returns the keys and the values of both versions, and restores them after the test. */
function saveGlobalDispatchers(context: TestContext) {
  void Response;
  const keys = [1, 2].map((version) => Symbol.for(`undici.globalDispatcher.${version}`)) as [symbol, symbol];
  const dispatchers = keys.map((key) => Reflect.get(globalThis, key));
  context.after(() => keys.map((key, index) => Reflect.set(globalThis, key, dispatchers[index])));
  return [keys, dispatchers] as const;
}

test("requests keep the options of the global dispatcher", TEST_OPTIONS, async (context) => {
  const url = await startServer(context, (request, response) =>
    serveJson(request.socket.remoteAddress)(request, response),
  );
  const [keys, [first, second]] = saveGlobalDispatchers(context);
  const isWrapped = first.constructor.name !== "Agent";
  const agent = new (isWrapped ? second : first).constructor({ localAddress: "127.0.0.2" });
  Reflect.set(globalThis, keys[0], isWrapped ? new first.constructor(agent) : agent);
  Reflect.set(globalThis, keys[1], agent);
  const endpoint = new Endpoint(url, 0, computeTiming(vectors.genesis, {}));
  assert.equal(await endpoint.fetchJson("/"), "127.0.0.2");
});

test("a queued lookup that no request waits for is dropped", TEST_OPTIONS, async (context) => {
  const silentCallbacks = mockNameServers(context);
  const timing = computeTiming(vectors.genesis, { requestTimeoutMs: 100 });
  for (const hostname of ["silent-3.test", "silent-4.test"])
    await assert.rejects(new Endpoint(`http://${hostname}`, 0, timing).fetchJson("/"), /no response/);
  await endLookups(silentCallbacks as (() => void)[]);
  await sleep(300);
  assert.equal(silentCallbacks.splice(0).length, 1);
});

test("the process can exit before a queued lookup of known addresses", TEST_OPTIONS, async (context) => {
  const url = await startServer(context, (request) => request.socket.destroy());
  const silentCallbacks = mockNameServers(context) as (() => void)[];
  const timing = computeTiming(vectors.genesis, { requestTimeoutMs: 100 });
  const knownEndpoint = new Endpoint(
    url.replace("127.0.0.1", "known.test"),
    0,
    computeTiming(vectors.genesis, {}),
  );
  await assert.rejects(knownEndpoint.fetchJson("/"));
  await assert.rejects(new Endpoint("http://silent-9.test", 0, timing).fetchJson("/"));
  await assert.rejects(knownEndpoint.fetchJson("/"));
  const { mock } = systemResolver.lookup as Mock<typeof dns.lookup>;
  await endLookups(silentCallbacks.splice(0));
  const immediateCount = mock.callCount();
  await sleep(300);
  assert.deepEqual([immediateCount, mock.callCount()], [2, 3]);
});

test("a queued lookup replaces the previous addresses after its request", TEST_OPTIONS, async (context) => {
  const url = (await startServer(context, serveJson("answer"))).replace("127.0.0.1", "moved.test");
  const [{ lookup }, silentCallbacks] = [systemResolver, [] as ((error: Error) => void)[]];
  let address = "127.0.0.2";
  context.mock.method(systemResolver, "lookup", (hostname: string, ...parameters: unknown[]) => {
    if (hostname.startsWith("silent")) silentCallbacks.push(parameters.at(-1) as () => void);
    else Reflect.apply(lookup, dns, [address, ...parameters]);
  });
  context.mock.method(dns.Resolver.prototype, "resolve4", () => {});
  const endpoint = new Endpoint(url, 0, computeTiming(vectors.genesis, {}));
  const fetchBehindSilentName = async () => {
    const timing = computeTiming(vectors.genesis, { requestTimeoutMs: 100 });
    await assert.rejects(new Endpoint("http://silent-6.test", 0, timing).fetchJson("/"), /no response/);
    return endpoint.fetchJson("/").finally(() => endLookups(silentCallbacks.splice(0)));
  };
  await assert.rejects(endpoint.fetchJson("/"), /ECONNREFUSED 127.0.0.2/);
  address = "127.0.0.1";
  await assert.rejects(fetchBehindSilentName(), /ECONNREFUSED 127.0.0.2/);
  assert.equal(await fetchBehindSilentName(), "answer");
});

test("the wrapped dispatcher of undici 8 also shares lookups", TEST_OPTIONS, async (context) => {
  const silentCallbacks = mockNameServers(context);
  const [keys, dispatchers] = saveGlobalDispatchers(context);
  class Dispatcher1Wrapper {
    constructor(private readonly agent: { dispatch: (...parameters: unknown[]) => unknown }) {}
    dispatch(...parameters: unknown[]) {
      return this.agent.dispatch(...parameters);
    }
  }
  if (dispatchers[0].constructor.name === "Agent") {
    Reflect.set(globalThis, keys[1], dispatchers[0]);
    Reflect.set(globalThis, keys[0], new Dispatcher1Wrapper(dispatchers[0]));
  }
  const endpoint = new Endpoint(
    "http://silent-5.test",
    0,
    computeTiming(vectors.genesis, { requestTimeoutMs: 100 }),
  );
  await Promise.allSettled([1, 2, 3].map(() => endpoint.fetchJson("/")));
  assert.equal(silentCallbacks.length, 1);
});

test("a wrapper of fetch that copies its options also shares lookups", TEST_OPTIONS, async (context) => {
  const [silentCallbacks, originalFetch] = [mockNameServers(context), fetch];
  context.mock.method(globalThis, "fetch", (url: string, options: RequestInit) =>
    originalFetch(url, { ...options }),
  );
  const timing = computeTiming(vectors.genesis, { requestTimeoutMs: 100 });
  const endpoint = new Endpoint("http://silent-7.test", 0, timing);
  await Promise.allSettled([1, 2, 3].map(() => endpoint.fetchJson("/")));
  assert.equal(silentCallbacks.length, 1);
});

test("the application's own lookups of an endpoint are not shared", TEST_OPTIONS, async (context) => {
  const silentCallbacks = mockNameServers(context);
  const timing = computeTiming(vectors.genesis, { requestTimeoutMs: 100 });
  const response = new Endpoint("http://silent-8.test", 0, timing).fetchJson("/");
  dns.lookup("silent-8.test", {}, () => {});
  dns.lookup("silent-8.test", {}, () => {});
  await assert.rejects(response, /no response/);
  assert.equal(silentCallbacks.length, 3);
});

test("a wrapper of fetch keeps its own dispatcher", TEST_OPTIONS, async (context) => {
  const fetchMock = context.mock.method(globalThis, "fetch", async () => new Response("1"));
  await new Endpoint("http://proxied.test", 0, computeTiming(vectors.genesis, {})).fetchJson("/");
  assert.equal({ dispatcher: "proxy", ...fetchMock.mock.calls[0]?.arguments[1] }.dispatcher, "proxy");
});

/** Sends `chunkCount` times 256 KiB of spaces before each block. All its responses together send one chunk in 200 ms. */
function createSlowLink(context: TestContext, chunkCount: number): RequestListener {
  const queue: (() => void)[] = [];
  const timer = setInterval(() => queue.shift()?.(), 200);
  context.after(() => clearInterval(timer));
  return async (_, response) => {
    for (let index = 0; index < chunkCount && !response.destroyed; index++) {
      await new Promise<void>((resolve) => queue.push(resolve));
      response.write(" ".repeat(256 << 10));
    }
    response.end(JSON.stringify({ transactions: vectors.transactions }));
  };
}

test("an endpoint that pads a block does not hold the client", TEST_OPTIONS, async (context) => {
  const handlers = [createSlowLink(context, 300), serveJson({ transactions: vectors.transactions })];
  const { client, endpoints } = await startEndpoints(context, handlers, { requestTimeoutMs: 1500 });
  assert.equal((await client.getTransactions(valid.full, 25_000)).endpoint, endpoints[1]);
});

test("downloads that share a link share their progress", TEST_OPTIONS, async (context) => {
  const progress = new Progress();
  const url = await startServer(context, (request, response) => {
    if (request.url === "/second") repeatUntilClose(response, 100, () => response.write(" ".repeat(1 << 20)));
    else setTimeout(() => response.end("first"), 4000);
  });
  const endpoint = new Endpoint(url, 0, computeTiming(vectors.genesis, { requestTimeoutMs: 3000 }));
  const options = { progress, maxBytes: Infinity, signal: context.signal };
  assert.equal(
    await Promise.race(["/first", "/second"].map((path) => endpoint.fetchText(path, options))),
    "first",
  );
});

test("a search outlasts the rate limit of a proxy", TEST_OPTIONS, async (context) => {
  const chain = new MockChain([1, 2, 3, 4, 5].map((slot) => [slot, []]));
  const [validator, paths] = [new MockValidator(chain), new Set<unknown>()];
  const refuseOnce: RequestListener = (request, response) => {
    if (paths.has(request.url)) return validator.handler(request, response);
    paths.add(request.url);
    response.writeHead(429).end("Too many requests");
  };
  const { client } = await startEndpoints(context, [refuseOnce], {}, chain.genesis);
  const { value } = await client.getOutcome({ payload: "", expires_at_ms: GENESIS_TIME_MS + 1000 });
  assert.deepEqual(value, { outcome: "never_included", height: 3 });
});
