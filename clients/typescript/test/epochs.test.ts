// Following epochs, on the vectors that the Rust tests generate.

import assert from "node:assert/strict";
import type { RequestListener } from "node:http";
import { test } from "node:test";
import {
  computeTransactionId,
  type EpochProof,
  encodeFinalityArguments,
  encodeGroupKey,
  type Finality,
  type Genesis,
  GroupVerifier,
  type Transaction,
  VerificationError,
  Verifier,
} from "../src/index.js";
import { startBridge } from "./support/bridge.js";
import { deployContract } from "./support/contract.js";
import { serveJson, serveRefusal, startEndpoints } from "./support/endpoints.js";
import { readRepositoryFile } from "./support/fixtures.js";

interface EpochVectors {
  genesis: Genesis;
  compact_genesis: Genesis;
  epochs: [EpochProof, EpochProof, EpochProof];
  finalities: Finality[];
  transactions: Transaction[][];
  conflicting_epoch: EpochProof;
  invalid_finalities: Record<string, Finality>;
  invalid_epochs: Record<string, EpochProof>;
}

const vectors: EpochVectors = JSON.parse(readRepositoryFile("crates/crypto/tests/epoch-vectors.json"));
const { genesis, epochs, finalities, transactions } = vectors;
const payment = transactions[10]?.[0] as Transaction;

function createVerifier(latestEpoch: number, root = genesis): Verifier {
  const verifier = new Verifier(root);
  for (const proof of epochs.slice(0, latestEpoch)) verifier.addEpoch(proof);
  return verifier;
}

/** Serves the chain of the vectors. `serveEpoch` replaces the responses for epochs. */
function serveChain(serveEpoch = (epoch: number) => serveJson(epochs[epoch - 1])): RequestListener {
  return (request, response) => {
    const url = new URL(request.url ?? "", "http://127.0.0.1");
    const [, , resource, key] = url.pathname.split("/");
    const index = (key === "latest" ? finalities.length : Number(key)) - 1;
    if (key === "stream") {
      const events = finalities.slice(Number(url.searchParams.get("from_height")) - 1);
      return void response.write(events.map((finality) => `data: ${JSON.stringify(finality)}\n\n`).join(""));
    }
    const proof = { id: computeTransactionId(payment), index: 0, path: [], finality: finalities[10] };
    const routes: Record<string, () => RequestListener> = {
      genesis: () => serveJson(genesis),
      epochs: () => serveEpoch(Number(key)),
      finality: () => serveJson(finalities[index]),
      blocks: () => serveJson({ header: finalities[index]?.header, transactions: transactions[index] }),
      transactions: () => (key ? serveRefusal(404, "not_found") : serveJson(proof)),
    };
    routes[resource ?? ""]?.()(request, response);
  };
}

test("each block verifies once its epochs are known", () => {
  const verifier = createVerifier(0);
  for (const finality of finalities) {
    if (finality.saved?.epoch !== undefined) {
      assert.throws(() => verifier.verifyFinality(finality), /validators of epoch \d are unknown/);
      verifier.addEpoch(epochs[verifier.latestEpoch] as EpochProof);
    }
    assert.equal(verifier.verifyFinality(finality), "saved");
  }
  assert.deepEqual(verifier.getEpochProofs(), epochs);
});

test("invalid finality objects and handovers are rejected", () => {
  const verifiers = [0, 1, 3].map((epoch) => createVerifier(epoch));
  for (const [name, finality] of Object.entries(vectors.invalid_finalities)) {
    assert.throws(() => verifiers[2]?.verifyFinality(finality, "preliminary"), VerificationError, name);
  }
  for (const [name, proof] of Object.entries(vectors.invalid_epochs)) {
    const { epoch } = proof.finality.header;
    assert.throws(() => verifiers[epoch]?.addEpoch(proof), VerificationError, name);
    assert.equal(verifiers[epoch]?.latestEpoch, epoch, name);
  }
  for (const field of Object.keys(epochs[0])) {
    assert.throws(() => verifiers[0]?.addEpoch({ ...epochs[0], [field]: null }), VerificationError, field);
  }
});

test("handovers are added in sequence, and never replaced", () => {
  const verifier = createVerifier(1);
  assert.throws(() => verifier.addEpoch(epochs[2]), /epoch 2 are unknown/);
  verifier.addEpoch(epochs[0]);
  assert.throws(() => verifier.addEpoch(vectors.conflicting_epoch), /another handover/);
  assert.deepEqual(verifier.getEpochProofs(), [epochs[0]]);
});

test("a compact genesis follows every handover", () => {
  assert.equal(createVerifier(3, vectors.compact_genesis).latestEpoch, 3);
});

test("the group key alone accepts every epoch that has it, also in the contract", async () => {
  const verifier = new GroupVerifier(genesis.group_key, genesis.chain_id);
  const call = await deployContract(encodeGroupKey(genesis.group_key), genesis.chain_id);
  for (const finality of finalities.filter(({ header }) => header.height % 3 === 1)) {
    const result = call("verifyFinality", encodeFinalityArguments(finality));
    if (finality.header.epoch < 3) {
      await result;
      assert.equal(verifier.verifyFinality(finality), "full");
    } else {
      await assert.rejects(result, { message: "InvalidSignature" });
      assert.throws(() => verifier.verifyFinality(finality), /full.signature is invalid/);
    }
  }
});

test("a stream and an outcome search continue through every handover", async (context) => {
  const connect = () => startEndpoints(context, [serveChain()], {}, genesis);
  const [{ client, errors }, delivered] = [await connect(), [] as Finality[]];
  for await (const { value } of client.follow({
    level: "saved",
    fromHeight: 1,
    signal: AbortSignal.timeout(50_000),
  })) {
    if (delivered.push(value) === finalities.length) break;
  }
  assert.deepEqual([delivered, errors], [finalities, []]);
  const absent = { ...(transactions[7]?.[0] as Transaction), payload: "00" };
  assert.deepEqual((await (await connect()).client.getOutcome(absent, "saved")).value, {
    outcome: "never_included",
    height: 11,
  });
});

test("concurrent submissions download each epoch once", async (context) => {
  const requestedEpochs: number[] = [];
  const handler = serveChain((epoch) => {
    requestedEpochs.push(epoch);
    return serveJson(epochs[epoch - 1]);
  });
  const { client } = await startEndpoints(context, [handler], {}, genesis);
  await Promise.all(Array.from({ length: 20 }, () => client.submit(payment, "saved")));
  assert.deepEqual(requestedEpochs.sort(), [1, 2, 3]);
});

test("the client leaves an endpoint whose handover is forged, repeated or missing", async (context) => {
  const responses = [
    serveJson(vectors.invalid_epochs.vote_keys_changed),
    serveJson(epochs[0]),
    serveRefusal(404, "not_found"),
  ];
  const handlers = [...responses.map((response) => serveChain(() => response)), serveChain()];
  const { client, endpoints, errors } = await startEndpoints(context, handlers, {}, genesis);
  assert.equal((await client.getLatestFinality()).endpoint, endpoints[3]);
  assert.match(errors.join(), /does not commit.*expected epoch 2.*not_found/);
});

test("a timeout ends the wait for a withheld epoch", async (context) => {
  const { client } = await startEndpoints(context, [serveChain(() => () => {})], {}, genesis);
  await assert.rejects(client.submit(payment, "full", 300), /no response within 300 ms/);
});

test("the bridge passes every handover, and exits at a pruned height", async (context) => {
  let handler = serveChain();
  const bridge = await startBridge(context, vectors.compact_genesis, (request, response) =>
    handler(request, response),
  );
  await bridge.waitForCheckpoint(13);
  handler = serveJson({ error: { code: "pruned", message: "mock", earliest_height: 20 } }, 410);
  assert.equal(await bridge.exitCode, 1);
});

test("a stale endpoint does not win while the handovers of a current one arrive", async (context) => {
  context.mock.method(Date, "now", () => genesis.genesis_time_ms + 3_600_000);
  const current = serveChain((epoch) => (request, response) => {
    setTimeout(serveJson(epochs[epoch - 1]), 1500, request, response);
  });
  const stale: RequestListener = (request, response) =>
    (request.url?.includes("latest") ? serveJson(finalities[1]) : serveChain())(request, response);
  const { client } = await startEndpoints(context, [stale, current], { requestTimeoutMs: 6000 }, genesis);
  const absent = { ...(transactions[7]?.[0] as Transaction), payload: "00" };
  assert.deepEqual((await client.getOutcome(absent)).value, { outcome: "never_included", height: 11 });
});

test("a replay waits for no timer, as in a hidden tab", { timeout: 60_000 }, async (context) => {
  const { client } = await startEndpoints(context, [serveChain()], {}, genesis);
  const startTimer = globalThis.setTimeout;
  // The timers of `fetch` have parameters.
  context.mock.method(globalThis, "setTimeout", (callback: () => void, delayMs: number, ...parameters: []) =>
    startTimer(callback, delayMs === 0 ? 120_000 : delayMs, ...parameters).unref(),
  );
  for await (const { value } of client.follow({ fromHeight: 1, signal: context.signal }))
    if (value.header.height === finalities.length) return assert.deepEqual(value, finalities.at(-1));
});
