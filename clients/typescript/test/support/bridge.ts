// The bridge as a process, with a mock endpoint.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import * as fs from "node:fs";
import type { RequestListener } from "node:http";
import { tmpdir } from "node:os";
import { join } from "node:path";
import type { TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToHex } from "@noble/hashes/utils.js";
import type { Genesis } from "../../src/index.js";
import { startServer } from "./endpoints.js";

export const custodian = ed25519.keygen();

export async function startBridge(context: TestContext, genesis: Genesis, handler: RequestListener) {
  const directory = fs.mkdtempSync(join(tmpdir(), "tiercert-bridge-"));
  const [genesisPath, checkpointPath] = [join(directory, "genesis.json"), join(directory, "checkpoint.json")];
  fs.writeFileSync(genesisPath, JSON.stringify(genesis));
  const program = fileURLToPath(new URL("../../examples/bridge/main.js", import.meta.url));
  const options = ["--genesis", genesisPath, "--endpoint", await startServer(context, handler)];
  const bridge = spawn(
    process.execPath,
    [program, "run", bytesToHex(custodian.publicKey), directory, ...options],
    { stdio: "ignore", timeout: 50_000 },
  );
  const exitCode = once(bridge, "exit").then(([code]) => code);
  context.after(async () => {
    bridge.kill();
    await exitCode;
    fs.rmSync(directory, { recursive: true });
  });
  const readHeight = () =>
    fs.existsSync(checkpointPath) && JSON.parse(fs.readFileSync(checkpointPath, "utf8")).fromHeight;
  return {
    exitCode,
    readReleases: () => fs.readFileSync(join(directory, "releases.jsonl"), "utf8"),
    async waitForCheckpoint(fromHeight: number): Promise<void> {
      while (readHeight() !== fromHeight && bridge.exitCode === null && !bridge.killed) await sleep(20);
      assert.equal(readHeight(), fromHeight);
    },
  };
}
