// This test replaces every validator, so `.ci/clients` gives it a cluster of its own: the chain that release 0.4.0
// made, with four joiners.

import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { dirname, join } from "node:path";
import { createInterface } from "node:readline";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { signTransfer } from "../../examples/bridge/transfer.js";
import {
  Client,
  encodeGroupKey,
  type Finality,
  GroupVerifier,
  type Transaction,
  type TransactionProof,
  VerificationError,
  Verifier,
} from "../../src/index.js";
import {
  createTransaction,
  endpoints,
  genesis,
  genesisPath,
  SUBMIT_TIMEOUT_MS,
  validators,
} from "../support/cluster.js";
import { assertAccepted, deployContract } from "../support/contract.js";

const BRIDGE_PATH = fileURLToPath(new URL("../../examples/bridge/main.js", import.meta.url));
const CHAIN_ARGUMENTS = ["--genesis", genesisPath, ...endpoints.flatMap((url) => ["--endpoint", url])];
const [FOUNDERS, JOINERS] = [validators.slice(0, 4), validators.slice(4)];

async function runProgram(program: string, ...programArguments: string[]): Promise<string> {
  return (await promisify(execFile)(program, programArguments, { timeout: 60_000 })).stdout.trim();
}

/** Returns once all of `approvers` have approved the change to `roster`. */
async function approveChange(
  path: string,
  approvers: typeof validators,
  roster: typeof validators,
  ...options: string[]
): Promise<void> {
  const runEpochCommand = (...words: string[]) => runProgram(process.env.TIERCERT ?? "", "epoch", ...words);
  const entries = roster.map(({ config }) => join(dirname(config), "roster-entry.toml"));
  const connection = ["--genesis", genesisPath, "--endpoint", approvers[0]?.api_url ?? ""];
  await runEpochCommand("propose", ...connection, "--out", path, ...options, "--roster", ...entries);
  for (const { config } of approvers) await runEpochCommand("approve", path, "--config", config);
}

test("a wallet, a subscriber, the bridge and the contract follow three changes without a restart", {
  timeout: 240_000,
}, async (context) => {
  const workDirectory = mkdtempSync(join(tmpdir(), "tiercert-epochs-"));
  const secretPath = join(workDirectory, "secret");
  const publicKey = await runProgram(process.execPath, BRIDGE_PATH, "keygen", secretPath, ...CHAIN_ARGUMENTS);
  const secretKey = Buffer.from(readFileSync(secretPath, "utf8"), "hex");
  const callContract = await deployContract(encodeGroupKey(genesis.group_key), genesis.chain_id);
  const bridge = spawn(process.execPath, [BRIDGE_PATH, "run", publicKey, workDirectory, ...CHAIN_ARGUMENTS], {
    stdio: ["ignore", "pipe", "inherit"],
  });
  const [bridgeExit, releases] = [
    once(bridge, "exit"),
    createInterface(bridge.stdout)[Symbol.asyncIterator](),
  ];
  const subscription = new AbortController();
  context.after(async () => {
    subscription.abort();
    bridge.kill("SIGKILL");
    await bridgeExit;
    rmSync(workDirectory, { recursive: true });
  });
  const stream = new Client(genesis, endpoints).follow({ fromHeight: 1, signal: subscription.signal });
  const blocks: Finality[] = [];
  const wallet = new Client(genesis, endpoints);
  const payments: { transaction: Transaction; proof: TransactionProof }[] = [];

  /** Pays until a payment is in `epoch`. The bridge must release each one, and the subscriber must see its block. */
  async function payUntilEpoch(epoch: number): Promise<void> {
    while (payments.at(-1)?.proof.finality.header.epoch !== epoch) {
      const nonce = payments.length + 1;
      const payload = signTransfer({ nonce, recipient: "alice", amount: nonce }, genesis.chain_id, secretKey);
      const transaction = { ...createTransaction(""), payload };
      const { value: proof } = await wallet.submit(transaction, "saved", SUBMIT_TIMEOUT_MS);
      payments.push({ transaction, proof });
      const line = await releases.next();
      assert(!line.done, "the bridge has exited");
      assert.equal(JSON.parse(line.value).released.nonce, nonce);
      while (blocks.length < proof.finality.header.height) blocks.push((await stream.next()).value.value);
      assert.equal(blocks[proof.finality.header.height - 1]?.block_hash, proof.finality.block_hash);
    }
  }

  await payUntilEpoch(0);
  const omitted = { payload: "00", expires_at_ms: Date.now() };
  await approveChange(join(workDirectory, "double.json"), FOUNDERS.slice(1), validators);
  await payUntilEpoch(1);
  await approveChange(join(workDirectory, "replace.json"), validators.slice(2), JOINERS);
  await payUntilEpoch(2);
  for (const { pid } of FOUNDERS) process.kill(pid, "SIGKILL");
  await approveChange(join(workDirectory, "new-key.json"), JOINERS.slice(1), JOINERS, "--new-group-key");
  await payUntilEpoch(3);

  // No validator of the genesis runs, and a new client has only the genesis.
  const newcomer = new Client(genesis, endpoints);
  const [offlineVerifier, groupVerifier] = [
    new Verifier(genesis),
    new GroupVerifier(genesis.group_key, genesis.chain_id),
  ];
  for (const epochProof of wallet.verifier.getEpochProofs()) offlineVerifier.addEpoch(epochProof);
  for (const epoch of [3, 0, 1, 2]) {
    const payment = payments.find(({ proof }) => proof.finality.header.epoch === epoch);
    assert(payment, `no payment is in epoch ${epoch}`);
    const { transaction, proof } = payment;
    offlineVerifier.verifyTransaction(proof, transaction, "saved");
    const { value: outcome } = await newcomer.getOutcome(transaction, "saved");
    assert(outcome.outcome === "included");
    assert.equal(outcome.finality.block_hash, proof.finality.block_hash);
    if (epoch < 3) {
      groupVerifier.verifyTransaction(proof, transaction);
      await assertAccepted(callContract, proof, transaction);
    } else {
      assert.throws(() => groupVerifier.verifyTransaction(proof, transaction), VerificationError);
      await assert.rejects(assertAccepted(callContract, proof, transaction), { message: "InvalidSignature" });
      const groupKey = wallet.verifier.getEpochProofs().at(-1)?.group_key ?? "";
      await assertAccepted(
        await deployContract(encodeGroupKey(groupKey), genesis.chain_id),
        proof,
        transaction,
      );
    }
  }
  assert.equal((await newcomer.getOutcome(omitted)).value.outcome, "never_included");
  const { value: range } = await new Client(genesis, endpoints).getBlocks(1, blocks.length);
  assert.deepEqual(
    range.blocks.map(({ header }) => header),
    blocks.map(({ header }) => header),
  );
});
