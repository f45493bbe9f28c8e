// This test kills a validator for good, so `.ci/clients` gives it a devnet of its own.

import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { appendFileSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { signTransfer } from "../../examples/bridge/transfer.js";
import { Client } from "../../src/index.js";
import {
  createTransaction,
  endpoints,
  genesis,
  genesisPath,
  SUBMIT_TIMEOUT_MS,
  validators,
} from "../support/cluster.js";

const BRIDGE_PATH = fileURLToPath(new URL("../../examples/bridge/main.js", import.meta.url));
const CHAIN_ARGUMENTS = ["--genesis", genesisPath, ...endpoints.flatMap((url) => ["--endpoint", url])];

async function runCommand(...commandArguments: string[]): Promise<string> {
  const allArguments = [BRIDGE_PATH, ...commandArguments, ...CHAIN_ARGUMENTS];
  return (await promisify(execFile)(process.execPath, allArguments, { timeout: 60_000 })).stdout.trim();
}

test("the bridge releases each transfer once across its crashes and its endpoint's", {
  timeout: 240_000,
}, async (context) => {
  const directory = mkdtempSync(join(tmpdir(), "tiercert-bridge-"));
  const [secretPath, releasesPath] = [join(directory, "secret"), join(directory, "releases.jsonl")];
  const publicKey = await runCommand("keygen", secretPath);
  const secretKey = Buffer.from(readFileSync(secretPath, "utf8"), "hex");
  const client = new Client(genesis, endpoints);

  async function sendTransfers(nonces: number[], key = secretKey): Promise<void> {
    const payloads = nonces.map((nonce) =>
      signTransfer({ nonce, recipient: "alice", amount: 10 * nonce }, genesis.chain_id, key),
    );
    await Promise.all(
      payloads.map((payload) =>
        client.submit({ ...createTransaction(""), payload }, "full", SUBMIT_TIMEOUT_MS),
      ),
    );
  }

  function startBridge() {
    const child = spawn(process.execPath, [BRIDGE_PATH, "run", publicKey, directory, ...CHAIN_ARGUMENTS], {
      stdio: ["ignore", "pipe", "inherit"],
    });
    const [exit, lines] = [once(child, "exit"), createInterface(child.stdout)[Symbol.asyncIterator]()];
    return {
      /** Returns the endpoint that served the release of `nonce`, or the next release. */
      async waitForRelease(nonce?: number): Promise<string> {
        for (;;) {
          const line = await lines.next();
          assert(!line.done, "the bridge has exited");
          const { released, endpoint } = JSON.parse(line.value);
          if (released.nonce === (nonce ?? released.nonce)) return endpoint;
        }
      },
      async kill(): Promise<void> {
        child.kill("SIGKILL");
        await exit;
      },
    };
  }

  // A crash in the middle of a block's payouts, and a torn write.
  await sendTransfers(Array.from({ length: 20 }, (_, index) => index + 1));
  let bridge = startBridge();
  context.after(() => bridge.kill().then(() => rmSync(directory, { recursive: true })));
  await bridge.waitForRelease();
  await bridge.kill();
  appendFileSync(releasesPath, '{"nonce":21,"recipient":"al');
  bridge = startBridge();
  await runCommand("send", secretPath, "21", "alice", "210");
  const killedEndpoint = await bridge.waitForRelease(21);
  await assert.rejects(runCommand("run", publicKey, directory), /another bridge/);

  // A crash of the endpoint. Nonces 1 and 21 return with a new expiry, and nonce 99 has the wrong signer.
  const killedValidator = validators[endpoints.indexOf(killedEndpoint)];
  assert(killedValidator);
  process.kill(killedValidator.pid, "SIGKILL");
  await Promise.all([
    sendTransfers([1, 21]),
    sendTransfers([99], Buffer.alloc(32, 7)),
    client.submit(createTransaction("not a transfer"), "full", SUBMIT_TIMEOUT_MS),
  ]);
  await sendTransfers([22]);
  assert.notEqual(await bridge.waitForRelease(22), killedEndpoint);

  // A crash that loses every checkpoint, so that the whole chain is replayed.
  await bridge.kill();
  writeFileSync(join(directory, "checkpoint.json"), '{"fromHeight":1}');
  bridge = startBridge();
  await sendTransfers([23]);
  await bridge.waitForRelease(23);

  // A checkpoint of release 0.3.0 that is past an unpaid transfer, after one of another chain.
  await bridge.kill();
  await sendTransfers([24]);
  const { header, block_hash } = (await client.submit(createTransaction("later"), "saved", SUBMIT_TIMEOUT_MS))
    .value.finality;
  const writeCheckpoint = (parentHash: string) =>
    writeFileSync(
      join(directory, "checkpoint.json"),
      JSON.stringify({ fromHeight: header.height + 1, parentHash }),
    );
  writeCheckpoint("00".repeat(32));
  await assert.rejects(runCommand("run", publicKey, directory), /has parent_hash/);
  writeCheckpoint(block_hash);
  // The bridge of that release shows only by its writes, and must fail at the next one after the upgrade.
  const timer = setInterval(() => appendFileSync(join(directory, "checkpoint.json"), " "), 100);
  await assert
    .rejects(runCommand("run", publicKey, directory), /another bridge/)
    .finally(() => clearInterval(timer));
  bridge = startBridge();
  await bridge.waitForRelease(24);
  assert.throws(() => writeFileSync(join(directory, "checkpoint.json.new"), ""), /EISDIR/);

  const releases = readFileSync(releasesPath, "utf8")
    .trimEnd()
    .split("\n")
    .map((line) => JSON.parse(line));
  assert.deepEqual(
    releases.map(({ nonce, amount }) => [nonce, amount]).sort(([left], [right]) => left - right),
    Array.from({ length: 24 }, (_, index) => [index + 1, 10 * (index + 1)]),
  );
});
