// The client and a plain EventSource in headless Chromium, on a page whose origin is not the validators'.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync } from "node:fs";
import { readFile } from "node:fs/promises";
import { after, type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { chromium, type Page } from "playwright-core";
import { computeChainId } from "../../src/genesis.js";
import { endpoints, genesis, SUBMIT_TIMEOUT_MS, validators } from "../support/cluster.js";
import { startServer } from "../support/endpoints.js";

declare global {
  var tiercert: typeof import("../../src/index.js");
  var received: { heights: number[]; errorCodes: string[]; source: EventSource };
}

const timeout = 120_000;
const PACKAGE_URL = new URL("../../../", import.meta.url);
const PAGE = `<!doctype html>
<script type="importmap">{"imports": {"@noble/": "/node_modules/@noble/"}}</script>
<script type="module">globalThis.tiercert = await import("/dist/src/index.js");</script>`;

const browser = await chromium.launch({ executablePath: process.env.CHROMIUM, args: ["--disable-quic"] });
after(() => browser.close());

async function openPage(context: TestContext): Promise<Page> {
  const origin = await startServer(context, async ({ url = "/" }, response) => {
    if (url === "/") return response.writeHead(200, { "content-type": "text/html" }).end(PAGE);
    const script = await readFile(new URL(`.${url}`, PACKAGE_URL)).catch(() => undefined);
    return response.writeHead(script ? 200 : 404, { "content-type": "text/javascript" }).end(script);
  });
  const page = await browser.newPage();
  context.after(() => page.close());
  page.setDefaultTimeout(timeout / 2);
  await page.goto(origin);
  await page.waitForFunction(() => globalThis.tiercert !== undefined);
  return page;
}

test("a page of another origin submits, follows and proves outcomes", { timeout }, async (context) => {
  const page = await openPage(context);
  // Credentials add a header that the validator must allow.
  const urls = endpoints.map((url) => url.replace("//", "//user:password@"));
  const otherGenesis = { ...genesis, genesis_time_ms: genesis.genesis_time_ms + 1 };
  otherGenesis.chain_id = computeChainId(otherGenesis);
  const result = await page.evaluate(
    async ([genesis, otherGenesis, urls, timeoutMs]) => {
      const client = new tiercert.Client(genesis, urls);
      const transaction = client.createTransaction("68656c6c6f");
      const { finality, index } = (await client.submit(transaction, "saved", timeoutMs)).value;
      const heights = [];
      for await (const { value } of client.follow({ fromHeight: finality.header.height })) {
        if (heights.push(value.header.height - finality.header.height) === 3) break;
      }
      const pastMs = genesis.genesis_time_ms + finality.header.slot * genesis.block_interval_ms;
      const outcomes = [];
      for (const expires_at_ms of [transaction.expires_at_ms, pastMs, pastMs + 3_600_000]) {
        outcomes.push((await client.getOutcome({ ...transaction, expires_at_ms })).value.outcome);
      }
      const otherClient = new tiercert.Client(otherGenesis, urls);
      return {
        payload: (await client.getTransactions(finality)).value[index]?.payload,
        heights,
        outcomes,
        lateError: await client
          .submit({ ...transaction, expires_at_ms: pastMs })
          .catch((error) => error.name),
        chainError: await otherClient.submit(client.createTransaction("00")).catch((error) => error.message),
      };
    },
    [genesis, otherGenesis, urls, SUBMIT_TIMEOUT_MS] as const,
  );
  const { chainError, ...rest } = result;
  assert.deepEqual(rest, {
    payload: "68656c6c6f",
    heights: [0, 1, 2],
    outcomes: ["included", "never_included", "pending"],
    lateError: "NeverIncludedError",
  });
  for (const text of ["wrong_chain", genesis.chain_id, otherGenesis.chain_id])
    assert.match(chainError, new RegExp(text));
});

test("a plain EventSource survives its validator's restart and a loss of quorum", {
  timeout,
}, async (context) => {
  const [validator, ...peers] = validators;
  assert(validator && process.env.TIERCERT, "TIERCERT must name the binary: use .ci/clients");
  const page = await openPage(context);
  await page.evaluate((url) => {
    const source = new EventSource(`${url}/v1/finality/stream?from_height=1`);
    globalThis.received = { heights: [], errorCodes: [], source };
    source.onmessage = ({ data }) => received.heights.push(JSON.parse(data).header.height);
    // The validator's `error` events have data, and the browser's own have none.
    source.addEventListener(
      "error",
      ({ data }: Partial<MessageEvent>) => data && received.errorCodes.push(JSON.parse(data).error.code),
    );
  }, validator.api_url);

  /** Waits for a block that did not exist at the time of the call. */
  async function waitForNewBlock(): Promise<void> {
    const status = await (await fetch(`${peers[0]?.api_url}/v1/status`)).json();
    await page.waitForFunction(
      (height) => received.heights.length > height || received.source.readyState === EventSource.CLOSED,
      status.preliminary_height,
    );
    assert.notEqual(await page.evaluate(() => received.source.readyState), 2, "the EventSource has closed");
  }
  await waitForNewBlock();

  process.kill(validator.pid, "SIGKILL");
  await page.waitForFunction(() => received.source.readyState !== EventSource.OPEN);
  // The old process holds the lock of its data directory until it has exited.
  while (existsSync(`/proc/${validator.pid}`)) await sleep(50);
  const restarted = spawn(
    process.env.TIERCERT,
    ["node", "--config", validator.config, "--log-level", "error"],
    {
      stdio: "inherit",
    },
  );
  const exit = once(restarted, "exit");
  context.after(() => restarted.kill("SIGKILL") && exit);
  await waitForNewBlock();

  const signalPeers = (signal: NodeJS.Signals) => peers.slice(1).map(({ pid }) => process.kill(pid, signal));
  context.after(() => signalPeers("SIGCONT"));
  await page.evaluate(() => received.errorCodes.splice(0));
  signalPeers("SIGSTOP");
  // The first error ends the open stream. The second is the answer to a reconnection without a quorum.
  await page.waitForFunction(
    () => received.errorCodes.length >= 2 || received.source.readyState === EventSource.CLOSED,
  );
  signalPeers("SIGCONT");
  await waitForNewBlock();

  const heights = await page.evaluate(() => received.heights);
  assert.deepEqual(
    heights,
    Array.from(heights.keys(), (index) => index + 1),
  );
});
