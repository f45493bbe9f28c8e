// Both clients, `verify` and the contract, on a cluster that runs the example ledger.

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { ed25519 } from "@noble/curves/ed25519.js";
import {
  Client,
  ExecutionFailedError,
  encodeGroupKey,
  encodeSuccessArguments,
  GroupVerifier,
  type ResultProof,
  type Transaction,
} from "../../src/index.js";
import {
  createTransaction,
  directory,
  endpoints,
  followerUrl,
  genesis,
  genesisPath,
  SUBMIT_TIMEOUT_MS,
  validators,
} from "../support/cluster.js";
import { deployContract } from "../support/contract.js";

const timeout = 120_000;
const RECIPIENT = Buffer.from(ed25519.keygen().publicKey).toString("hex");
const WRONG_NONCE_CODE = 3;
const call = await deployContract(encodeGroupKey(genesis.group_key), genesis.chain_id);
let paidAmount = 0n;
let nextNonce = 0;

function runCommand(suffix: "" | "-ledger", ...commandArguments: (string | number)[]) {
  return spawnSync(`${process.env.TIERCERT}${suffix}`, commandArguments.map(String), { encoding: "utf8" });
}

function signTransfer(amount: number, nonce: number): Transaction {
  const { stdout } = runCommand(
    "-ledger",
    ...["transfer", "--key", `${directory}.key`, "--chain-id", genesis.chain_id, "--recipient", RECIPIENT],
    ...["--amount", amount, "--nonce", nonce],
  );
  return { ...createTransaction(""), payload: stdout.trim() };
}

/** Checks that every verifier takes `proof` as a success of `transaction` exactly if `isSuccess`. */
async function assertVerdict(proof: ResultProof, transaction: Transaction, isSuccess: boolean) {
  const path = join(directory, "proof.json");
  writeFileSync(path, JSON.stringify(proof));
  const { status, stderr } = runCommand(
    "",
    ...["verify", "--genesis", genesisPath, "--payload", transaction.payload],
    ...["--expires-at-ms", transaction.expires_at_ms, path],
  );
  assert.equal(status, isSuccess ? 0 : 1, stderr);
  const verifier = new GroupVerifier(genesis.group_key, genesis.chain_id);
  const verifyInClient = () => verifier.verifySuccess(proof, transaction);
  const verifyInContract = () => call("verifySuccess", encodeSuccessArguments(proof, transaction));
  if (isSuccess) {
    verifyInClient();
    assert.equal((await verifyInContract()).output, proof.id);
  } else {
    assert.throws(verifyInClient);
    await assert.rejects(verifyInContract, { message: /^(ExecutionFailed|InvalidAuditPath)$/ });
  }
}

function submitWithRustClient({ payload, expires_at_ms }: Transaction) {
  return runCommand(
    "",
    ...["submit", "--genesis", genesisPath, "--endpoint", followerUrl, "--result", "--json"],
    ...["--payload", payload, "--expires-at-ms", expires_at_ms, "--timeout-ms", SUBMIT_TIMEOUT_MS],
  );
}

test("every verifier accepts the success of a transfer, and of no other payload", { timeout }, async () => {
  const client = new Client(genesis, [followerUrl]);
  const [first, second] = [signTransfer(100, nextNonce++), signTransfer(20, nextNonce++)];
  const proof = (await client.submitAndExecute(first, "saved", SUBMIT_TIMEOUT_MS)).value;
  const { status, stdout, stderr } = submitWithRustClient(second);
  assert.equal(status, 0, stderr);
  paidAmount += 120n;
  await assertVerdict(proof, first, true);
  await assertVerdict(JSON.parse(stdout), second, true);
  await assertVerdict(proof, second, false);
  await assertVerdict(proof, { ...first, expires_at_ms: first.expires_at_ms + 1 }, false);
});

test("an overdraft and a replay are refused with their reasons", { timeout }, async () => {
  const client = new Client(genesis, [followerUrl, ...endpoints]);
  for (const [transaction, reason] of [
    [signTransfer(1000, nextNonce), /exceeds the balance/],
    [signTransfer(100, 0), /the nonce is 0/],
  ] as const) {
    await assert.rejects(client.submitAndExecute(transaction, "full", SUBMIT_TIMEOUT_MS), reason);
    const { status, stderr } = submitWithRustClient(transaction);
    assert.equal(status, 1);
    assert.match(stderr, reason);
  }
});

test("of a double spend that two validators accept, only one transfer is a success", {
  timeout,
}, async () => {
  // Both transfers enter a block unless a Commit falls between their checks.
  for (;;) {
    const transfers = [1, 2].map((amount) => signTransfer(amount, nextNonce));
    nextNonce++;
    const outcomes = await Promise.all(
      transfers.map((transfer, index) =>
        new Client(genesis, endpoints.slice(index, index + 1))
          .submitAndExecute(transfer, "full", SUBMIT_TIMEOUT_MS)
          .catch((error: Error) => error),
      ),
    );
    const failedIndex = outcomes.findIndex((outcome) => outcome instanceof Error);
    const [failure, success] = [outcomes[failedIndex], outcomes[1 - failedIndex]];
    assert(success && !(success instanceof Error));
    paidAmount += BigInt(2 - failedIndex);
    if (!(failure instanceof ExecutionFailedError)) continue;
    const failedTransfer = transfers[failedIndex] as Transaction;
    assert.equal(failure.proof.code, WRONG_NONCE_CODE);
    await assertVerdict(success.value, transfers[1 - failedIndex] as Transaction, true);
    await assertVerdict(failure.proof, failedTransfer, false);
    await assertVerdict({ ...failure.proof, code: 0 }, failedTransfer, false);
    const { status, stdout } = submitWithRustClient(failedTransfer);
    assert.deepEqual([status, JSON.parse(stdout).code], [1, WRONG_NONCE_CODE]);
    break;
  }
});

test("a transfer succeeds once if its endpoint dies after accepting it", { timeout }, async () => {
  const transfer = signTransfer(5, nextNonce++);
  const body = JSON.stringify(transfer);
  assert.equal((await fetch(`${endpoints[0]}/v1/transactions`, { method: "POST", body })).status, 202);
  process.kill(validators[0]?.pid as number, "SIGKILL");
  const client = new Client(genesis, endpoints);
  await assertVerdict(
    (await client.submitAndExecute(transfer, "saved", SUBMIT_TIMEOUT_MS)).value,
    transfer,
    true,
  );
  const { value } = await client.queryApplication({ path: "/account", data: RECIPIENT, prove: true });
  assert.equal(Buffer.from(value.value, "hex").readBigUInt64LE(), paidAmount + 5n);
});
