// The bridge as a process, with one endpoint.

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

/** `endpoint` is a URL, or the handler of a mock. */
export async function startBridge(
  context: TestContext,
  genesis: Genesis,
  endpoint: RequestListener | string,
  extraOptions: string[] = [],
) {
  const directory = fs.mkdtempSync(join(tmpdir(), "tiercert-bridge-"));
  const [genesisPath, checkpointPath] = [join(directory, "genesis.json"), join(directory, "checkpoint.json")];
  fs.writeFileSync(genesisPath, JSON.stringify(genesis));
  const program = fileURLToPath(new URL("../../examples/bridge/main.js", import.meta.url));
  const url = typeof endpoint === "string" ? endpoint : await startServer(context, endpoint);
  const options = ["--genesis", genesisPath, "--endpoint", url, ...extraOptions];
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
  async function waitUntilPast(height: number): Promise<void> {
    while (readHeight() <= height && bridge.exitCode === null && !bridge.killed) await sleep(20);
  }
  return {
    exitCode,
    readReleases: () => fs.readFileSync(join(directory, "releases.jsonl"), "utf8"),
    waitUntilPast,
    async waitForCheckpoint(fromHeight: number): Promise<void> {
      await waitUntilPast(fromHeight - 1);
      assert.equal(readHeight(), fromHeight);
    },
  };
}
