// The check of a genesis against its chain id.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Client, checkChainId, type Genesis, UncheckedGenesisError, Verifier } from "../src/index.js";
import { GENESIS_TIME_MS, MockChain, MockValidator } from "./support/chain.js";
import { serveJson, startEndpoints } from "./support/endpoints.js";
import { readRepositoryFile } from "./support/fixtures.js";

const vectors: { complete: Genesis; compact: Genesis; extensions: Partial<Genesis>[] } = JSON.parse(
  readRepositoryFile("crates/crypto/tests/genesis-vectors.json"),
);
const payment = { payload: "01", expires_at_ms: GENESIS_TIME_MS + 6000 };
const absent = { ...payment, payload: "02" };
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

test("an unchecked genesis proves an inclusion, but no absence", async (context) => {
  const validators = chain.genesis.validators.map(({ index, vote_key }) => ({ index, vote_key }));
  const connect = async (fields: Partial<Genesis>) => {
    const genesis = { ...chain.genesis, validators, ...fields };
    return (await startEndpoints(context, [new MockValidator(chain).handler], {}, genesis)).client;
  };
  const client = await connect({});
  assert.equal((await client.getOutcome(payment)).value.outcome, "included");
  await assert.rejects(
    client.getOutcome({ ...absent, expires_at_ms: GENESIS_TIME_MS + 60_000 }),
    UncheckedGenesisError,
  );

  const editedClient = await connect({ block_interval_ms: 2000 });
  await assert.rejects(editedClient.getOutcome(payment), UncheckedGenesisError);
  await assert.rejects(editedClient.submit(payment), UncheckedGenesisError);
});

test("an edit of the genesis object after the check has no effect", async (context) => {
  const genesis = { ...chain.genesis };
  const { client } = await startEndpoints(context, [new MockValidator(chain).handler], {}, genesis);
  genesis.block_interval_ms = 2000;
  assert.equal((await client.getOutcome(payment)).value.outcome, "included");
});

test("a compact genesis proves an absence only with the group key", async (context) => {
  const validator = new MockValidator(chain);
  const { client } = await startEndpoints(context, [validator.handler], {}, chain.genesis);
  assert.deepEqual((await client.getOutcome(absent, "preliminary")).value, {
    outcome: "never_included",
    height: 13,
  });
  validator.routes.set("/v1/finality/latest", serveJson({ ...chain.getFinality(20), full: undefined }));
  await assert.rejects(client.getOutcome(absent, "preliminary"), /full is required/);
});

test("the status of another chain is skipped", async (context) => {
  const handlers = ["00".repeat(32), chain.genesis.chain_id].map((chain_id) => serveJson({ chain_id }));
  const { client, endpoints } = await startEndpoints(context, handlers, {}, chain.genesis);
  assert.equal((await client.getStatus()).endpoint, endpoints[1]);
});
