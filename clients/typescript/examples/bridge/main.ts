// A bridge that releases each signed transfer exactly once, across its own crashes and its endpoints'.

import { readFileSync, writeFileSync } from "node:fs";
import { parseArgs } from "node:util";
import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { Client, type Genesis } from "../../src/index.js";
import { BridgeState } from "./state.js";
import { parseTransfer, signTransfer } from "./transfer.js";

const USAGE = `usage:
  keygen SECRET_FILE                               print the custodian's public key
  send SECRET_FILE NONCE RECIPIENT AMOUNT  CHAIN   sign and submit a transfer
  run PUBLIC_KEY STATE_DIRECTORY           CHAIN   release transfers into STATE_DIRECTORY/releases.jsonl
where CHAIN is --genesis FILE --endpoint URL [--endpoint URL]...`;

/** Reads UTF-8, without a byte order mark. */
function readText(path: string): string {
  return new TextDecoder().decode(readFileSync(path));
}

async function runBridge(client: Client, chainId: string, custodianKey: string, directory: string) {
  const publicKey = hexToBytes(custodianKey);
  if (!ed25519.utils.isValidPublicKey(publicKey)) throw new Error("PUBLIC_KEY is not an Ed25519 public key");
  const state = await BridgeState.open(directory);
  // Level saved, because a payout must not depend on a block that a crash could make unavailable.
  for await (const { value: finality, endpoint } of client.follow({
    level: "saved",
    ...state.readCheckpoint(),
  })) {
    const { height, transaction_count } = finality.header;
    const transactions =
      transaction_count > 0 ? (await client.getTransactions(finality, Infinity)).value : [];
    for (const { payload } of transactions) {
      const transfer = parseTransfer(payload, chainId, publicKey);
      if (transfer && state.releaseTransfer(transfer, height)) {
        console.log(JSON.stringify({ released: transfer, height, endpoint }));
      }
    }
    state.writeCheckpoint({ fromHeight: height + 1, parentHash: finality.block_hash });
  }
}

async function runCommand(): Promise<void> {
  const { values, positionals } = parseArgs({
    options: { genesis: { type: "string" }, endpoint: { type: "string", multiple: true } },
    allowPositionals: true,
  });
  const [command, key, ...rest] = positionals;
  if (command === "keygen" && key) {
    const { secretKey, publicKey } = ed25519.keygen();
    writeFileSync(key, bytesToHex(secretKey), { mode: 0o600, flag: "wx" });
    return console.log(bytesToHex(publicKey));
  }
  if (!key || !values.genesis || !values.endpoint) throw new Error(USAGE);
  const genesis: Genesis = JSON.parse(readText(values.genesis));
  const client = new Client(genesis, values.endpoint, {
    onFailover: (endpoint, error) => console.error(`leaving ${endpoint}: ${error}`),
  });
  if (command === "run" && rest[0]) return runBridge(client, genesis.chain_id, key, rest[0]);
  if (command !== "send" || rest.length !== 3) throw new Error(USAGE);
  const transfer = { nonce: Number(rest[0]), recipient: String(rest[1]), amount: Number(rest[2]) };
  const payload = signTransfer(transfer, genesis.chain_id, hexToBytes(readText(key).trim()));
  const proof = await client.submit({ payload, expires_at_ms: Date.now() + 60_000 }, "saved");
  console.log(`saved at height ${proof.value.finality.header.height}`);
}

await runCommand().catch((error) => {
  console.error(`error: ${error.message}`);
  process.exitCode = 1;
});
