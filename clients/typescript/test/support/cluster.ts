// The devnet of the live tests, which `.ci/clients` starts.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import type { Genesis, Transaction } from "../../src/index.js";

export const directory = process.env.TIERCERT_DEVNET ?? "";
assert(directory, "TIERCERT_DEVNET must name the directory of a running devnet: use .ci/clients");

export const genesisPath = join(directory, "genesis.json");
export const genesis: Genesis = JSON.parse(readFileSync(genesisPath, "utf8"));
const manifest = JSON.parse(readFileSync(join(directory, "cluster.json"), "utf8"));
export const validators: { api_url: string; pid: number; config: string }[] = manifest.validators;
/** Only a devnet with an application has a follower. */
export const followerUrl: string = manifest.followers?.[0]?.api_url;
export const endpoints = validators.map(({ api_url }) => api_url);
export const SUBMIT_TIMEOUT_MS = 60_000;

export function createTransaction(text: string): Transaction {
  return { payload: Buffer.from(text).toString("hex"), expires_at_ms: Date.now() + 100_000 };
}
