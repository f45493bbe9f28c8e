// The check of a genesis against its chain id.

import assert from "node:assert/strict";
import type { RequestListener } from "node:http";
import { test } from "node:test";
import { bytesToHex } from "@noble/hashes/utils.js";
import { computeValidatorDigest } from "../src/genesis.js";
import { Client, checkChainId, type Genesis, Verifier } from "../src/index.js";
import { startBridge } from "./support/bridge.js";
import { GENESIS_TIME_MS, MockChain, MockValidator } from "./support/chain.js";
import { serveJson, startEndpoints } from "./support/endpoints.js";
import { readRepositoryFile } from "./support/fixtures.js";
import { LongChain } from "./support/long-chain.js";

const vectors: { complete: Genesis; compact: Genesis; extensions: Partial<Genesis>[] } = JSON.parse(
  readRepositoryFile("crates/crypto/tests/genesis-vectors.json"),
);
const payment = { payload: "01", expires_at_ms: GENESIS_TIME_MS + 6000 };
const chain = new MockChain(
  Array.from({ length: 20 }, (_, index) => [index + 1, index === 9 ? [payment] : []]),
);

test("chain ids match the vectors", () => {
  for (const fields of vectors.extensions) {
    assert.equal(checkChainId({ ...vectors.complete, ...fields }), "complete");
    assert.equal(checkChainId({ ...vectors.compact, ...fields }), "compact");
  }
});

test("an edit of any field that the chain id covers is refused", () => {
  const { complete, compact } = vectors;
  const assertRefused = (genesis: Genesis) => {
    assert.throws(() => new Verifier(genesis), /chain_id is not the digest/);
    assert.throws(() => new Client(genesis, ["http://127.0.0.1:1"]), /chain_id is not the digest/);
  };
  for (const edit of [
    { genesis_time_ms: complete.genesis_time_ms + 600_000 },
    { block_interval_ms: 1000 },
    { share_width: 3 },
    { development: !complete.development },
    { group_key: chain.genesis.group_key },
    { retain_blocks: 1000 },
    { application: { genesis_hash: "00".repeat(32) } },
  ]) {
    assertRefused({ ...complete, ...edit });
    assertRefused({ ...compact, ...edit });
  }
  const validators = complete.validators.map((validator, index) =>
    index === 0 ? { ...compact.validators[0], ...validator, vote_key: complete.group_key } : validator,
  );
  assertRefused({ ...complete, validators });
});

test("a genesis that cannot be checked is refused, also by the bridge", async (context) => {
  const { complete, compact } = vectors;
  for (const fields of [
    { validators: complete.validators.map(({ index, vote_key }) => ({ index, vote_key })) },
    {
      validators: compact.validators.map((entry) => (entry.index ? entry : { ...entry, digest: undefined })),
    },
    { share_width: undefined },
  ]) {
    const genesis = { ...compact, ...fields };
    assert.throws(() => checkChainId(genesis), /chain_id cannot be checked/);
    assert.throws(() => new Verifier(genesis), /chain_id cannot be checked/);
    assert.throws(() => new Client(genesis, ["http://127.0.0.1:1"]), /chain_id cannot be checked/);
    assert.equal(await (await startBridge(context, genesis, new MockValidator(chain).handler)).exitCode, 1);
  }
});

test("a max_delay_ms outside its range is refused", () => {
  for (const max_delay_ms of [0, 10_001, 1e9, Number.NaN, "200" as never]) {
    const genesis = { ...vectors.compact, parameters: { max_delay_ms } };
    assert.throws(() => new Client(genesis, ["http://127.0.0.1:1"]), /max_delay_ms is/);
  }
});

test("an edit of the genesis object after the check has no effect", async (context) => {
  const genesis = { ...chain.genesis };
  const { client } = await startEndpoints(context, [new MockValidator(chain).handler], {}, genesis);
  genesis.block_interval_ms = 2000;
  assert.equal((await client.getOutcome(payment)).value.outcome, "included");
});

/** Returns the compact genesis of `complete`, with `voteKeys` beside its true digests. */
function buildCompactGenesis(voteKeys: string[], complete = chain.genesis): Genesis {
  const validators = complete.validators.map((validator, index) => ({
    ...{ index, vote_key: voteKeys[index] as string },
    digest: bytesToHex(computeValidatorDigest(validator)),
  }));
  return { ...complete, validators };
}

const voteKeys = chain.genesis.validators.map(({ vote_key }) => vote_key);

test("a compact genesis proves every level, and is completed once for those of vote keys", async (context) => {
  const finalities = {
    preliminary: { ...chain.getFinality(1), full: undefined },
    full: chain.getSavedFinality(1),
    saved: chain.getSavedFinality(1),
  };
  for (const level of ["preliminary", "full", "saved"] as const) {
    const validator = new MockValidator(chain);
    validator.routes.set("/v1/finality/1", serveJson(finalities[level]));
    const { client } = await startEndpoints(context, [validator.handler], {}, buildCompactGenesis(voteKeys));
    for (const { value } of await Promise.all([1, 2, 3].map(() => client.getFinality(1, level))))
      assert.equal(value.saved !== undefined, level === "saved");
    assert.equal(validator.paths.filter((path) => path === "/v1/genesis").length, level === "full" ? 0 : 1);
  }
});

test("forged vote keys in a compact genesis prove nothing", async (context) => {
  // Every validator signs, so the aggregates verify under any order of the keys.
  const genesis = buildCompactGenesis([...voteKeys].reverse());
  const [preliminary, saved] = [{ ...chain.getFinality(1), full: undefined }, chain.getSavedFinality(1)];
  const verifier = new Verifier(genesis);
  assert.equal(verifier.verifyFinality(saved, "preliminary"), "full");
  const validator = new MockValidator(chain);
  const { client } = await startEndpoints(context, [validator.handler], {}, genesis);
  for (const [finality, level] of [
    [preliminary, "preliminary"],
    [saved, "saved"],
  ] as const) {
    assert.throws(() => verifier.verifyFinality(finality, level), /in a compact genesis/);
    validator.routes.set("/v1/finality/1", serveJson(finality));
    await assert.rejects(client.getFinality(1, level), /vote keys of the compact genesis/);
  }
  validator.routes.set("/v1/genesis", serveJson(genesis));
  await assert.rejects(client.getFinality(1, "saved"), /expected the complete genesis/);
  assert.ok(client.createTransaction("").expires_at_ms < GENESIS_TIME_MS);
});

test("the status of another chain is skipped", async (context) => {
  const handlers = ["00".repeat(32), chain.genesis.chain_id].map((chain_id) => serveJson({ chain_id }));
  const { client, endpoints } = await startEndpoints(context, handlers, {}, chain.genesis);
  assert.equal((await client.getStatus()).endpoint, endpoints[1]);
});

test("with every handover required, a compact genesis proves nothing before its vote keys are checked", async (context) => {
  const longChain = new LongChain(2, []);
  const handler: RequestListener = (request, response) =>
    (request.url === "/v1/genesis" ? serveJson(longChain.genesis) : longChain.handler)(request, response);
  const trueKeys = longChain.genesis.validators.map(({ vote_key }) => vote_key);
  // Every validator signs, so the aggregates verify under any order of the keys.
  for (const keys of [trueKeys, [...trueKeys].reverse()]) {
    const genesis = buildCompactGenesis(keys, longChain.genesis);
    const { client } = await startEndpoints(context, [handler], { requestTimeoutMs: 60_000 }, genesis);
    client.verifier.requireEveryHandover();
    const proof = longChain.buildProof(1);
    assert.throws(() => client.verifier.verifyFinality(proof.finality), /in a compact genesis/);
    assert.throws(() => client.verifier.addEpoch(proof), /in a compact genesis/);
    if (keys === trueKeys) assert.equal((await client.getLatestFinality()).value.header.epoch, 2);
    else await assert.rejects(client.getLatestFinality(), /vote keys of the compact genesis/);
  }
});
