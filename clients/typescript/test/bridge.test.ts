// The bridge's state directory, with one process for each start.

import assert from "node:assert/strict";
import { execFile, spawn, spawnSync } from "node:child_process";
import { once } from "node:events";
import * as fs from "node:fs";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { type TestContext, test } from "node:test";
import { promisify } from "node:util";
import { ed25519 } from "@noble/curves/ed25519.js";
import { NonceSet } from "../examples/bridge/nonces.js";
import { isValidCustodianKey, parseTransfer, signTransfer } from "../examples/bridge/transfer.js";

const IDENTITY = { chainId: "aa".repeat(32), custodianKey: "bb".repeat(32) };
const STATE_URL = new URL("../examples/bridge/state.js", import.meta.url);

function formatLine(nonce: number, recipient = "alice"): string {
  return `${JSON.stringify({ nonce, recipient, amount: 1, height: 1 })}\n`;
}

function createStateDirectory(context: TestContext) {
  const directory = fs.mkdtempSync(join(tmpdir(), "tiercert-bridge-"));
  context.after(() => fs.rmSync(directory, { recursive: true }));
  const releasesPath = join(directory, "releases.jsonl");
  return {
    directory,
    releasesPath,
    checkpointPath: join(directory, "checkpoint.json"),
    readReleases: () => fs.readFileSync(releasesPath, "utf8"),
    /** Opens the state and evaluates `expression`. `setup` may replace functions of `fs` before that. */
    async runBridge(expression: string, { identity = IDENTITY, setup = "" } = {}): Promise<unknown> {
      const script = `
        import fs from "node:fs";
        import { syncBuiltinESMExports } from "node:module";
        import { BridgeState } from "${STATE_URL}";
        ${setup};
        syncBuiltinESMExports();
        const state = await BridgeState.open(process.argv[1], ${JSON.stringify(identity)});
        const pay = (nonce) => state.releaseTransfer({ nonce, recipient: "alice", amount: 1 }, 1);
        const advance = () => state.writeCheckpoint({ fromHeight: 2 });
        console.log(JSON.stringify((${expression}) ?? null));`;
      const nodeArguments = ["--input-type=module", "--eval", script, directory];
      return JSON.parse((await promisify(execFile)(process.execPath, nodeArguments)).stdout);
    },
  };
}

test("the state directory is locked through the file system", async (context) => {
  const { releasesPath, runBridge } = createStateDirectory(context);
  const holder = spawn("flock", [releasesPath, "sh", "-c", "echo locked; cat"]);
  context.after(() => holder.stdin.end());
  await once(holder.stdout, "data");
  await assert.rejects(runBridge("pay(1)"), /is another bridge using it/);
  holder.stdin.end();
  await once(holder, "exit");
  const setup = 'import { spawnSync } from "node:child_process"';
  const contender = `spawnSync("flock", ["-n", "--shared", ${JSON.stringify(releasesPath)}, "true"]).status`;
  assert.equal(await runBridge(contender, { setup }), 1);
  assert.equal(spawnSync("flock", ["-n", releasesPath, "true"]).status, 0);
  await assert.rejects(
    runBridge("pay(1)", { setup: 'process.env.PATH = "/nonexistent"' }),
    /without the program flock: \w+ flock ENOENT/,
  );
});

test("a running bridge of release 0.3.0 keeps its state directory", async (context) => {
  const { directory, runBridge } = createStateDirectory(context);
  const { dev, ino } = fs.statSync(directory);
  const server = createServer().listen(`\0tiercert-bridge-${dev}-${ino}`);
  context.after(() => server.close());
  await assert.rejects(runBridge("pay(1)"), /is another bridge using it/);
});

test("another writer's payout is neither repeated nor overwritten", async (context) => {
  const { releasesPath, readReleases, runBridge } = createStateDirectory(context);
  const append = `fs.appendFileSync(${JSON.stringify(releasesPath)}, ${JSON.stringify(formatLine(2, "bob"))})`;
  await assert.rejects(runBridge(`[pay(1), ${append}, pay(2)]`), /is another bridge using it/);
  assert.equal(readReleases(), formatLine(1) + formatLine(2, "bob"));
});

test("a failed sync is no payout", async (context) => {
  const { readReleases, runBridge } = createStateDirectory(context);
  const setup = `
    const { fdatasyncSync } = fs;
    fs.fdatasyncSync = (descriptor) => {
      if (fs.fstatSync(descriptor).size > ${formatLine(1).length}) throw new Error("no space " + "left");
      fdatasyncSync(descriptor);
    }`;
  await assert.rejects(runBridge("[pay(1), pay(2)]", { setup }), /no space left/);
  assert.deepEqual(await runBridge("[pay(1), pay(2)]"), [false, true]);
  assert.equal(readReleases(), formatLine(1) + formatLine(2));
});

test("a start writes the last payout again before it syncs", async (context) => {
  const { releasesPath, readReleases, runBridge } = createStateDirectory(context);
  fs.writeFileSync(releasesPath, formatLine(1) + formatLine(2));
  const setup = `
    const [calls, { writeSync }] = [[], fs];
    fs.writeSync = (...values) => (calls.push(String(values[1])), writeSync(...values));
    fs.fdatasyncSync = () => calls.push("sync")`;
  assert.deepEqual(await runBridge("calls", { setup }), [formatLine(2), "sync"]);
  assert.equal(readReleases(), formatLine(1) + formatLine(2));
});

test("only an unsynced last line may have zeros", async (context) => {
  const { releasesPath, checkpointPath, readReleases, runBridge } = createStateDirectory(context);
  const damagedLine = "\0".repeat(20) + formatLine(2).slice(20);
  await runBridge("[pay(1), advance()]");
  fs.appendFileSync(releasesPath, damagedLine);
  assert.deepEqual(await runBridge("[pay(1), pay(2), advance()]"), [false, true, null]);
  for (const [content, expected] of [
    [formatLine(1) + damagedLine, /line 2 of .* is damaged/],
    [formatLine(1) + formatLine(2) + damagedLine + formatLine(3), /line 3 of .* is damaged/],
    [`${formatLine(1)}${formatLine(2)}{nonce: 3}\n`, /line 3 of .* is damaged/],
    [`${formatLine(1)}${formatLine(2)}{nonce: 3}`, /line 3 of .* is damaged/],
    [formatLine(1) + formatLine(2).slice(0, -2), /has 54 bytes of payouts, but had 108/],
    ["", /has 0 bytes of payouts/],
  ] as const) {
    fs.writeFileSync(releasesPath, content);
    await assert.rejects(runBridge("pay(2)"), expected);
    assert.equal(readReleases(), content);
  }
  // Without a checkpoint, any line may have been synced.
  fs.rmSync(checkpointPath);
  fs.writeFileSync(releasesPath, formatLine(1) + damagedLine);
  await assert.rejects(runBridge("pay(2)"), /line 2 of .* is damaged/);
});

test("a payout that was added in an editor is not repeated", async (context) => {
  const { releasesPath, readReleases, runBridge } = createStateDirectory(context);
  const [first, second] = [formatLine(1).trimEnd(), formatLine(2).trimEnd()];
  for (const content of [`${first}\n${second}`, `\ufeff${first}\r\n\r\n${second} `]) {
    fs.writeFileSync(releasesPath, content);
    assert.deepEqual(await runBridge("[pay(1), pay(2), pay(3)]"), [false, false, true]);
    assert.equal(readReleases(), `${content}\n${formatLine(3)}`);
  }
});

test("a payout is complete after short writes", async (context) => {
  const { readReleases, runBridge } = createStateDirectory(context);
  const setup = `
    const { writeSync } = fs;
    fs.writeSync = (descriptor, bytes, offset, length, position) =>
      writeSync(descriptor, bytes, offset, Math.min(length, 7), position)`;
  await runBridge("[pay(1), pay(2)]", { setup });
  assert.equal(readReleases(), formatLine(1) + formatLine(2));
});

test("a bridge stops once releases.jsonl is replaced, deleted or restored", async (context) => {
  const replace = 'fs.copyFileSync(path, path + "~"), fs.renameSync(path + "~", path)';
  for (const fault of [replace, "fs.rmSync(path)", "fs.truncateSync(path)"]) {
    for (const operation of ["pay(2)", "advance()"]) {
      const { releasesPath, runBridge } = createStateDirectory(context);
      const setup = `const path = ${JSON.stringify(releasesPath)}`;
      await assert.rejects(runBridge(`pay(1), ${fault}, ${operation}`, { setup }), /while the bridge ran/);
      const restart = runBridge("[pay(1), pay(2)]");
      if (fault === replace) assert.deepEqual(await restart, [false, true]);
      else await assert.rejects(restart, /has 0 bytes of payouts/);
    }
  }
});

test("a payout fails if releases.jsonl is deleted during its write", async (context) => {
  const { releasesPath, runBridge } = createStateDirectory(context);
  const setup = `fs.fdatasyncSync = (descriptor) =>
    fs.fstatSync(descriptor).size > 0 && fs.rmSync(${JSON.stringify(releasesPath)})`;
  await assert.rejects(runBridge("pay(1)", { setup }), /while the bridge ran/);
  assert.equal(await runBridge("pay(1)"), true);
});

test("a new state directory and its checkpoint are synced", async (context) => {
  const { directory, runBridge } = createStateDirectory(context);
  fs.rmdirSync(directory);
  const setup = `
    const [calls, { writeFileSync }] = [[], fs];
    fs.fsyncSync = (descriptor) => fs.fstatSync(descriptor).isDirectory() && calls.push(fs.fstatSync(descriptor).ino);
    fs.writeFileSync = (...values) => (calls.push(values[2]), writeFileSync(...values))`;
  const calls = await runBridge("advance(), calls", { setup });
  assert.deepEqual(calls, [fs.statSync(tmpdir()).ino, fs.statSync(directory).ino, { flush: true }]);
});

test("a state directory of release 0.3.0 opens, and then belongs to one chain and key", async (context) => {
  const { releasesPath, checkpointPath, runBridge } = createStateDirectory(context);
  const checkpoint = { fromHeight: 7, parentHash: "cc".repeat(32) };
  fs.writeFileSync(releasesPath, `${formatLine(1)}{"nonce":2,"rec`);
  fs.writeFileSync(checkpointPath, JSON.stringify(checkpoint));
  const results = await runBridge(
    "[state.readCheckpoint(), state.isCheckpointBound(), pay(1), pay(2), advance()]",
  );
  assert.deepEqual(results, [checkpoint, false, false, true, null]);
  assert.equal(await runBridge("state.isCheckpointBound()"), true);
  for (const field of ["chainId", "custodianKey"]) {
    const identity = { ...IDENTITY, [field]: "dd".repeat(32) };
    await assert.rejects(runBridge("advance()", { identity }), new RegExp(`belongs to ${field}`));
  }
  fs.writeFileSync(checkpointPath, JSON.stringify(IDENTITY));
  await assert.rejects(runBridge("state.readCheckpoint()"), /checkpoint.json has no fromHeight/);
  fs.rmSync(checkpointPath);
  const identity = { ...IDENTITY, custodianKey: "dd".repeat(32) };
  assert.deepEqual(await runBridge("[state.readCheckpoint(), pay(2)]", { identity }), [
    { fromHeight: 1 },
    false,
  ]);
});

test("the bridge restarts with more payouts than one string holds", async (context) => {
  const { releasesPath, runBridge } = createStateDirectory(context);
  const recipient = "a".repeat(64_000);
  for (let nonce = 1; nonce <= 8400; nonce++) fs.appendFileSync(releasesPath, formatLine(nonce, recipient));
  assert(fs.statSync(releasesPath).size > 512 << 20);
  const paidNonces = "Array.from({ length: 8402 }, (_, nonce) => nonce).filter(pay)";
  assert.deepEqual(await runBridge(paidNonces), [0, 8401]);
});

test("the set of nonces grows beyond 2^24", () => {
  const [nonces, extremes] = [new NonceSet(), [Number.MIN_SAFE_INTEGER, -1, Number.MAX_SAFE_INTEGER]];
  nonces.add(65_521);
  assert(!nonces.has(0));
  for (const nonce of extremes) nonces.add(nonce);
  for (let nonce = 1; nonce <= 2 ** 24 + 1; nonce++) nonces.add(nonce);
  for (const nonce of [...extremes, 1, 65_521, 2 ** 24 + 1]) assert(nonces.has(nonce), `${nonce}`);
  for (const nonce of [0, -2, 2 ** 24 + 2, Number.MAX_SAFE_INTEGER - 1])
    assert(!nonces.has(nonce), `${nonce}`);
});

test("a transfer's signature covers the value of the chain id, not its spelling", () => {
  const { secretKey, publicKey } = ed25519.keygen();
  const transfer = { nonce: 1, recipient: "alice", amount: 1 };
  const spellings = [
    IDENTITY.chainId,
    `0x${IDENTITY.chainId}`,
    IDENTITY.chainId.toUpperCase(),
    `0x${IDENTITY.chainId.toUpperCase()}`,
  ];
  for (const spelling of spellings) {
    const payload = signTransfer(transfer, spelling, secretKey);
    assert.equal(payload, signTransfer(transfer, IDENTITY.chainId, secretKey));
    for (const other of spellings) assert.deepEqual(parseTransfer(payload, other, publicKey), transfer);
    assert.equal(parseTransfer(payload, "dd".repeat(32), publicKey), undefined);

    const json = Buffer.from(JSON.stringify(transfer));
    const olderSignature = ed25519.sign(Buffer.from(`bridge-example/v1/${spelling}${json}`), secretKey);
    const olderPayload = Buffer.concat([olderSignature, json]).toString("hex");
    for (const other of spellings) assert.deepEqual(parseTransfer(olderPayload, other, publicKey), transfer);
  }
});

test("another custodian's transfer costs less than two signature checks in JavaScript", () => {
  const [own, other] = [ed25519.keygen(), ed25519.keygen()];
  const payload = signTransfer(
    { nonce: 1, recipient: "alice", amount: 1 },
    IDENTITY.chainId,
    other.secretKey,
  );
  const signature = ed25519.sign(own.publicKey, own.secretKey);
  const measureMinimumMs = (run: () => void) =>
    Math.min(
      ...Array.from({ length: 200 }, () => {
        const startMs = performance.now();
        run();
        return performance.now() - startMs;
      }),
    );
  const parseMs = measureMinimumMs(() =>
    assert.equal(parseTransfer(payload, IDENTITY.chainId, own.publicKey), undefined),
  );
  const verifyMs = measureMinimumMs(() => ed25519.verify(signature, own.publicKey, own.publicKey));
  assert(parseMs < 2 * verifyMs, `${parseMs} ms against ${verifyMs} ms`);
});

test("a key for which anyone can sign is no custodian's key", () => {
  assert(isValidCustodianKey(ed25519.keygen().publicKey));
  for (const key of [new Uint8Array(32), ed25519.Point.ZERO.toBytes(), new Uint8Array(31)])
    assert(!isValidCustodianKey(key));
});

test("a checkpoint that is a symbolic link is written to its target", async (context) => {
  const { checkpointPath, runBridge } = createStateDirectory(context);
  await runBridge("advance()");
  fs.renameSync(checkpointPath, `${checkpointPath}.target`);
  fs.symlinkSync(`${checkpointPath}.target`, checkpointPath);
  await runBridge("state.writeCheckpoint({ fromHeight: 3 })");
  assert.equal(JSON.parse(fs.readFileSync(`${checkpointPath}.target`, "utf8")).fromHeight, 3);
});
