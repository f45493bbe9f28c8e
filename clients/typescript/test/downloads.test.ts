// Downloads beside a slow or lying endpoint, and their cancellation.

import assert from "node:assert/strict";
import type { RequestListener } from "node:http";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { GENESIS_TIME_MS, MockChain, MockValidator } from "./support/chain.js";
import { serveJson, serveRefusal, startEndpoints } from "./support/endpoints.js";
import { provedTransaction, vectors } from "./support/fixtures.js";

const chain = new MockChain([[1, [{ payload: "01", expires_at_ms: GENESIS_TIME_MS + 1000 }]]]);

function delayHandler(delayMs: number, handler: RequestListener): RequestListener {
  return (request, response) => void setTimeout(handler, delayMs, request, response);
}

test("followBlocks sends no request after its signal has aborted", async (context) => {
  const [validator, controller] = [new MockValidator(chain), new AbortController()];
  const event = `data: ${JSON.stringify(chain.getFinality(1))}\n\n`;
  validator.routes.set("/v1/finality/stream", (_, response) => void response.write(event));
  validator.routes.set("/v1/blocks/1", (request, response) => {
    controller.abort();
    serveRefusal(503, "syncing")(request, response);
  });
  const { client } = await startEndpoints(context, [validator.handler], {}, chain.genesis);
  await assert.rejects(client.followBlocks({ signal: controller.signal }).next(), { name: "AbortError" });
  await sleep(1000);
  assert.equal(validator.paths.filter((path) => path === "/v1/blocks/1").length, 1);
});

test("ranges leave an endpoint that is slower than the chain", async (context) => {
  const validators = [1200, 0].map((delayMs) => {
    const validator = new MockValidator(chain);
    validator.routes.set("/v1/blocks", delayHandler(delayMs, serveJson(chain.blocks)));
    validator.routes.set("/v1/status", serveJson({}));
    return validator.handler;
  });
  const { client, endpoints } = await startEndpoints(
    context,
    validators,
    { probeDelayMs: 1000 },
    chain.genesis,
  );
  await client.getBlocks(1);
  assert.equal((await client.getBlocks(1)).endpoint, endpoints[1]);
});

test("a submission leaves an endpoint that chains slow requests to its answer", async (context) => {
  const proof = vectors.valid.transaction;
  const lie = { ...proof, finality: { ...proof.finality, header: { ...proof.finality.header, epoch: 1 } } };
  const paths: string[] = [];
  const liar: RequestListener = (request, response) => {
    if (request.url?.includes("/epochs/")) return;
    delayHandler(2500, serveJson(lie))(request, response);
  };
  const correct: RequestListener = (request, response) => {
    paths.push(String(request.url));
    serveJson(proof)(request, response);
  };
  const { client, endpoints, errors } = await startEndpoints(context, [liar, correct], {
    requestTimeoutMs: 4000,
  });
  assert.equal((await client.submit(provedTransaction, "full", 60_000)).endpoint, endpoints[1]);
  assert.deepEqual([errors, paths.length], [[], 1]);
});
