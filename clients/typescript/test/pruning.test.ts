// Endpoints that have pruned their old blocks.

import assert from "node:assert/strict";
import { test } from "node:test";
import { GENESIS_TIME_MS, MockChain, MockValidator } from "./support/chain.js";
import { serveJson, serveRefusal, startEndpoints } from "./support/endpoints.js";

/** Height h is in slot 100 h, so the window of this expiry is the heights 28 to 30. The bisection starts at 20. */
const payment = { payload: "01", expires_at_ms: GENESIS_TIME_MS + 1_501_000 };
const chain = new MockChain(
  Array.from({ length: 40 }, (_, index) => [100 * (index + 1), index === 27 ? [payment] : []]),
);

function servePruned(earliest_height: number) {
  const validator = new MockValidator(chain);
  const refusal = serveJson({ error: { code: "pruned", message: "mock", earliest_height } }, 410);
  validator.routes.set("/v1/finality/stream", refusal);
  for (let height = 1; height < earliest_height; height++) {
    validator.routes.set(`/v1/finality/${height}`, refusal).set(`/v1/blocks/${height}`, refusal);
  }
  return validator.handler;
}

test("every operation on a pruned height ends with the lowest retained one", {
  timeout: 50_000,
}, async (context) => {
  const { client } = await startEndpoints(context, [servePruned(35), servePruned(29)], {}, chain.genesis);
  for (const operation of [
    () => client.getFinality(28),
    () => client.getTransactions(chain.getFinality(28), Infinity),
    () => client.getOutcome(payment),
    () => client.submit(payment),
    () => client.follow({ fromHeight: 28, signal: context.signal }).next(),
  ]) {
    await assert.rejects(operation, { name: "PrunedError", earliestHeight: 29 });
  }
});

test("a pruned endpoint does not end the wait for an archive", async (context) => {
  const handlers = [servePruned(35), serveRefusal(503, "syncing")];
  const { client } = await startEndpoints(context, handlers, {}, chain.genesis);
  await assert.rejects(client.follow({ fromHeight: 28, signal: AbortSignal.timeout(1000) }).next(), {
    name: "TimeoutError",
  });
  const withArchive = await startEndpoints(
    context,
    [servePruned(35), new MockValidator(chain).handler],
    {},
    chain.genesis,
  );
  assert.equal((await withArchive.client.getOutcome(payment)).value.outcome, "included");
});

test("the bisection continues above the pruned heights", async (context) => {
  const { client } = await startEndpoints(context, [servePruned(27)], {}, chain.genesis);
  assert.deepEqual((await client.getOutcome({ ...payment, payload: "02" })).value, {
    outcome: "never_included",
    height: 31,
  });
});
