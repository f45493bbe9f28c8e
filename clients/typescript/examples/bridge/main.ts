// A bridge that releases each signed transfer exactly once, across its own crashes and its endpoints'.

import { createReadStream, writeFileSync } from "node:fs";
import { buffer } from "node:stream/consumers";
import { parseArgs } from "node:util";
import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { normalizeHash } from "../../src/encoding.js";
import { Client, type Genesis, type Transaction } from "../../src/index.js";
import { BridgeState } from "./state.js";
import { isValidCustodianKey, parseTransfer, signTransfer } from "./transfer.js";
import { prepareUpgrade } from "./upgrade.js";

const USAGE = `usage:
  keygen SECRET_FILE                               print the custodian's public key
  send SECRET_FILE NONCE RECIPIENT AMOUNT  CHAIN   sign and submit a transfer
  run PUBLIC_KEY STATE_DIRECTORY           CHAIN   release transfers into STATE_DIRECTORY/releases.jsonl
where CHAIN is --genesis FILE --endpoint URL [--endpoint URL]... [--require-every-handover]`;

const MAX_GENESIS_BYTES = 64 << 20;
const MAX_SECRET_BYTES = 1024;
/** Each result takes a round trip, so at 100 ms this allows 1,280 transfers a second. */
const MAX_CONCURRENT_LOOKUPS = 128;

/** Reads UTF-8, without a byte order mark. */
async function readText(path: string, maxBytes: number): Promise<string> {
  const bytes = await buffer(createReadStream(path, { end: maxBytes }));
  if (bytes.length > maxBytes) throw new Error(`${path} exceeds the limit of ${maxBytes} bytes`);
  return new TextDecoder().decode(bytes);
}

async function runBridge(client: Client, genesis: Genesis, custodianKey: string, directory: string) {
  const chainId = genesis.chain_id;
  const publicKey = hexToBytes(custodianKey);
  if (!isValidCustodianKey(publicKey)) throw new Error("PUBLIC_KEY is not an Ed25519 public key");
  await prepareUpgrade(client, directory);
  const state = await BridgeState.open(directory, {
    chainId: normalizeHash("chain_id", chainId),
    custodianKey: bytesToHex(publicKey),
  });
  // The nonces make a replay safe.
  const checkpoint = state.isCheckpointBound() ? state.readCheckpoint() : { fromHeight: 1 };
  // Level saved, because a payout must not depend on a block that a crash could make unavailable.
  for await (const { value: block, endpoint } of client.followBlocks({
    level: "saved",
    ...checkpoint,
  })) {
    const { height } = block.header;
    // An application may reject a transfer that a block includes.
    const hasSucceeded = async (transaction: Transaction) =>
      !genesis.application ||
      (await client.waitForResult(transaction, height, "saved", Infinity)).value.code === 0;
    const candidates = block.transactions.flatMap((transaction) => {
      const transfer = parseTransfer(transaction.payload, chainId, publicKey);
      return transfer && !state.hasReleased(transfer) ? [{ transaction, transfer }] : [];
    });
    for (let index = 0; index < candidates.length; index += MAX_CONCURRENT_LOOKUPS) {
      const group = candidates
        .slice(index, index + MAX_CONCURRENT_LOOKUPS)
        .filter(({ transfer }) => !state.hasReleased(transfer));
      const successes = await Promise.all(group.map(({ transaction }) => hasSucceeded(transaction)));
      for (const { transfer } of group.filter((_, index) => successes[index])) {
        if (state.releaseTransfer(transfer, height))
          console.log(JSON.stringify({ released: transfer, height, endpoint }));
      }
    }
    state.writeCheckpoint({ fromHeight: height + 1, parentHash: block.block_hash });
  }
}

async function runCommand(): Promise<void> {
  const { values, positionals } = parseArgs({
    options: {
      genesis: { type: "string" },
      endpoint: { type: "string", multiple: true },
      "require-every-handover": { type: "boolean" },
    },
    allowPositionals: true,
  });
  const [command, key, ...rest] = positionals;
  if (command === "keygen" && key) {
    const { secretKey, publicKey } = ed25519.keygen();
    writeFileSync(key, bytesToHex(secretKey), { mode: 0o600, flag: "wx" });
    return console.log(bytesToHex(publicKey));
  }
  if (!key || !values.genesis || !values.endpoint) throw new Error(USAGE);
  const genesis: Genesis = JSON.parse(await readText(values.genesis, MAX_GENESIS_BYTES));
  const client = new Client(genesis, values.endpoint, {
    onFailover: (endpoint, error) => console.error(`leaving ${endpoint}: ${error}`),
  });
  if (values["require-every-handover"]) client.verifier.requireEveryHandover();
  if (command === "run" && rest[0]) return runBridge(client, genesis, key, rest[0]);
  if (command !== "send" || rest.length !== 3) throw new Error(USAGE);
  const transfer = { nonce: Number(rest[0]), recipient: String(rest[1]), amount: Number(rest[2]) };
  const secretKey = hexToBytes((await readText(key, MAX_SECRET_BYTES)).trim());
  const payload = signTransfer(transfer, genesis.chain_id, secretKey);
  const transaction = client.createTransaction(payload);
  const height = genesis.application
    ? (await client.submitAndExecute(transaction, "saved")).value.execution.height
    : (await client.submit(transaction, "saved")).value.finality.header.height;
  console.log(`saved at height ${height}`);
}

await runCommand().catch((error) => {
  // A URL that was passed in place of a file name appears in the message.
  const message = error.message
    .replace(/:\/\/\S*@/g, "://")
    .replace(/(:\/\/[^\s/?#]*[/?#])(?!\*{3})[^\s']+/g, "$1***");
  console.error(`error: ${message}`);
  process.exitCode = 1;
});
