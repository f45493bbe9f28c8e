// Result proofs and queries, on the vectors that the Rust tests generate.

import assert from "node:assert/strict";
import type { RequestListener } from "node:http";
import { test } from "node:test";
import { bytesToHex } from "@noble/hashes/utils.js";
import { signTransfer } from "../examples/bridge/transfer.js";
import { buildAuditPath, computeMetadataHash, computeRoot } from "../src/encoding.js";
import {
  computeTransactionId,
  type EpochProof,
  ExecutionFailedError,
  encodeGroupKey,
  encodeSuccessArguments,
  type Genesis,
  GroupVerifier,
  type Header,
  type ResultProof,
  type Transaction,
  VerificationError,
  Verifier,
} from "../src/index.js";
import { computeExecutionHash, computeResultHash } from "../src/result.js";
import { custodian, startBridge } from "./support/bridge.js";
import { GENESIS_TIME_MS, MockChain, MockValidator } from "./support/chain.js";
import { deployContract } from "./support/contract.js";
import { serveJson, serveRefusal, startEndpoints } from "./support/endpoints.js";
import { readRepositoryFile } from "./support/fixtures.js";

interface ResultVectors
  extends Record<"success" | "failure", { transaction: Transaction; proof: ResultProof }> {
  genesis: Genesis;
  epochs: [EpochProof];
  forgeries: Record<string, ResultProof>;
}

const { genesis, epochs, success, failure, forgeries }: ResultVectors = JSON.parse(
  readRepositoryFile("crates/crypto/tests/result-vectors.json"),
);
const application = { genesis_hash: "00".repeat(32) };

/** Serves the epoch of the vectors, no result by height, and `value` for every other request. */
function serveValue(value: unknown): RequestListener {
  return (request, response) => {
    const routes: Record<string, RequestListener> = {
      epochs: serveJson(epochs[0]),
      blocks: serveRefusal(404, "not_found"),
    };
    (routes[request.url?.split("/")[2] ?? ""] ?? serveJson(value))(request, response);
  };
}

/** Block 1 holds `payloads`, and block 2 is past their expiry and certifies their results. A code is its index. */
function createExecutedChain(payloads: string[]) {
  const transactions = payloads.map((payload) => ({ payload, expires_at_ms: GENESIS_TIME_MS + 1000 }));
  const chain = new MockChain(
    [
      [1, transactions],
      [9, []],
    ],
    { application },
  );
  const results = transactions.map((transaction, code) => ({
    id: computeTransactionId(transaction),
    code,
    gas_wanted: "0",
    gas_used: "0",
    data: "",
  }));
  const leaves = results.map(computeResultHash);
  const execution = {
    app_height: 1,
    height: 1,
    transaction_count: leaves.length,
    results_root: bytesToHex(computeRoot(leaves)),
    app_hash: "",
  };
  const hashes = {
    protocol_hash: "11".repeat(32),
    next_epoch_hash: "00".repeat(32),
    execution_hashes: [computeExecutionHash(execution)],
  };
  Object.assign(chain.blocks[1]?.header as Header, { metadata_hash: computeMetadataHash(hashes) });
  const validator = new MockValidator(chain);
  const finalities = [1, 2].map((height) => chain.getSavedFinality(height));
  for (const [index, result] of results.entries()) {
    const proof = {
      ...result,
      index,
      path: buildAuditPath(leaves, index),
      execution: { ...execution, ...hashes, finality: finalities[1] },
    };
    validator.routes.set(`/v1/blocks/1/results/${result.id}`, serveJson(proof));
  }
  const events = finalities.map((finality) => `data: ${JSON.stringify(finality)}\n\n`);
  validator.routes.set("/v1/finality/stream", (_, response) => void response.write(events.join("")));
  return { chain, validator, transactions };
}

test("only code 0 of the same transaction is a success", () => {
  const genesisVerifier = new Verifier(genesis);
  genesisVerifier.addEpoch(epochs[0]);
  const groupVerifier = new GroupVerifier(genesis.group_key, genesis.chain_id);
  for (const verifier of [genesisVerifier, groupVerifier]) {
    verifier.verifySuccess(success.proof, success.transaction);
    verifier.verifyExecution(success.proof.execution);
    assert.throws(() => verifier.verifySuccess(success.proof, failure.transaction), VerificationError);
    assert.throws(() => verifier.verifySuccess(failure.proof, failure.transaction), ExecutionFailedError);
  }
  for (const [pointer, proof] of Object.entries(forgeries)) {
    assert.throws(() => groupVerifier.verifySuccess(proof, success.transaction), VerificationError, pointer);
    if (pointer.startsWith("/execution"))
      assert.throws(() => groupVerifier.verifyExecution(proof.execution), VerificationError, pointer);
  }
});

test("the contract accepts only a success", async (context) => {
  const call = await deployContract(encodeGroupKey(genesis.group_key), genesis.chain_id);
  const verifySuccess = (proof: ResultProof, transaction: Transaction) =>
    call("verifySuccess", encodeSuccessArguments(proof, transaction));
  const { output, gas } = await verifySuccess(success.proof, success.transaction);
  assert.equal(output, success.proof.id);
  context.diagnostic(`verifySuccess: ${gas} gas`);
  await assert.rejects(verifySuccess(failure.proof, failure.transaction), { message: "ExecutionFailed" });
  await assert.rejects(verifySuccess({ ...failure.proof, code: 0 }, failure.transaction), {
    message: "InvalidAuditPath",
  });
  await assert.rejects(verifySuccess(success.proof, failure.transaction), { message: "InvalidAuditPath" });
  for (const [pointer, proof] of Object.entries(forgeries)) {
    // The contract takes no id: it computes that from the payload.
    if (pointer === "/id") continue;
    await assert.rejects(verifySuccess(proof, success.transaction), { message: /^Invalid/ }, pointer);
  }
});

test("the wait for a result passes an endpoint that forges the code", async (context) => {
  const handlers = [
    { ...failure.proof, code: 0 },
    { ...failure.proof, extra: 1 },
  ].map(serveValue);
  const { client } = await startEndpoints(context, handlers, {}, genesis);
  assert.deepEqual((await client.waitForResult(failure.transaction, 1, "saved")).value, failure.proof);
});

test("a submission returns a success at any age, and any other code as an error", async (context) => {
  const { chain, validator, transactions } = createExecutedChain(["01", "02"]);
  const { client } = await startEndpoints(context, [validator.handler], {}, chain.genesis);
  assert.equal((await client.submitAndExecute(transactions[0] as Transaction, "saved")).value.code, 0);
  await assert.rejects(client.submitAndExecute(transactions[1] as Transaction), ExecutionFailedError);
});

test("a chain without an application gets no submission for a result", async (context) => {
  const validator = new MockValidator(new MockChain([[1, []]]));
  const { client } = await startEndpoints(context, [validator.handler], {}, validator.chain.genesis);
  await assert.rejects(client.submitAndExecute(success.transaction), /no application/);
  assert.deepEqual(validator.paths, []);
});

test("a proved query has the verified execution of its height", async (context) => {
  const { execution } = success.proof;
  const response = {
    code: 0,
    log: "",
    key: "01",
    value: "02",
    app_height: 7,
    proof_ops: [{ type: "a", key: "01", data: "03" }],
    execution,
  };
  const edits = [
    { execution: undefined },
    { app_height: 8 },
    { execution: forgeries["/execution/app_hash"]?.execution },
    { execution: forgeries["/execution/finality/full"]?.execution },
    {},
  ];
  const { client, errors } = await startEndpoints(
    context,
    edits.map((edit) => serveValue({ ...response, ...edit })),
    {},
    genesis,
  );
  assert.deepEqual(
    (await client.queryApplication({ path: "/store", data: "01", prove: true })).value,
    response,
  );
  assert.match(errors.join(), /is missing.*received app_height 8.*execution_hashes lacks.*full.signature/);
  await assert.rejects(
    client.queryApplication({ path: "/store", data: "01", app_height: 6 }),
    /expected app_height 6/,
  );
});

test("on a chain with an application, the bridge pays only the transfers that have succeeded", async (context) => {
  const { chain_id } = new MockChain([], { application }).genesis;
  const payloads = [1, 2].map((nonce) =>
    signTransfer({ nonce, recipient: "alice", amount: 5 }, chain_id, custodian.secretKey),
  );
  const { chain, validator } = createExecutedChain(payloads);
  const bridge = await startBridge(context, chain.genesis, validator.handler);
  await bridge.waitForCheckpoint(3);
  assert.deepEqual(bridge.readReleases().match(/"nonce":\d+/g), ['"nonce":1']);
});

test("results leave an endpoint that is slow, but within its timeout", async (context) => {
  const { chain, validator, transactions } = createExecutedChain(["01"]);
  const slow: RequestListener = (request, response) =>
    void setTimeout(validator.handler, 400, request, response);
  const { client, endpoints } = await startEndpoints(
    context,
    [slow, validator.handler],
    { probeDelayMs: 500 },
    chain.genesis,
  );
  for (let count = 0; count < 40; count++) {
    if ((await client.waitForResult(transactions[0] as Transaction, 1, "saved")).endpoint === endpoints[1])
      return;
  }
  assert.fail("every result came from the slow endpoint");
});

test("the bridge looks up a block's results together, and none for a paid nonce", async (context) => {
  const { chain_id } = new MockChain([], { application }).genesis;
  const nonces = Array.from({ length: 130 }, (_, index) => (index < 128 ? index + 1 : 1));
  const payloads = nonces.map((nonce, index) =>
    signTransfer({ nonce, recipient: "alice", amount: index + 1 }, chain_id, custodian.secretKey),
  );
  const { chain, validator } = createExecutedChain(payloads);
  const held: (() => void)[] = [];
  const bridge = await startBridge(context, chain.genesis, (request, response) => {
    if (!request.url?.includes("/results/") || held.length >= 2) return validator.handler(request, response);
    if (held.push(() => validator.handler(request, response)) === 2) for (const respond of held) respond();
  });
  await bridge.waitForCheckpoint(3);
  assert.equal(new Set(validator.paths.filter((path) => path.includes("/results/"))).size, 128);
});

const queryResponse = { code: 0, log: "", key: "01", value: "02", app_height: 7 };

test("only hexadecimal data may take a response above a mebibyte", async (context) => {
  const handlers = [{ log: "x".repeat(2 << 20) }, { value: "ab".repeat(32 << 20) }].map((edit) =>
    serveValue({ ...queryResponse, ...edit }),
  );
  const { client, errors } = await startEndpoints(context, handlers, {}, genesis);
  assert.equal((await client.queryApplication({ path: "/", data: "" })).value.value.length, 64 << 20);
  assert.match(errors.join(), /not hexadecimal/);
});

test("a proved query waits for a whole block interval", async (context) => {
  const { genesis } = new MockChain([], { application, block_interval_ms: 8000 });
  // A quarter of the interval has passed by then.
  const handler: RequestListener = (request, response) =>
    void setTimeout(serveJson({ ...queryResponse, code: 1 }), 2500, request, response);
  const { client } = await startEndpoints(context, [handler], { requestTimeoutMs: 100 }, genesis);
  assert.equal((await client.queryApplication({ path: "/", data: "", prove: true })).value.code, 1);
});
