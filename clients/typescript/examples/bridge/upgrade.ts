// Takes over the state directory of release 0.3.0, whose bridge holds no lock that another container can see.

import * as fs from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import type { Client } from "../../src/index.js";

/** The time that a running bridge gets to write its checkpoint after a new block. */
const OBSERVATION_MS = 3000;

/** Throws if the checkpoint is of another chain, or if its bridge still runs. Does nothing in any later directory. */
export async function prepareUpgrade(client: Client, directory: string): Promise<void> {
  const path = join(directory, "checkpoint.json");
  if (!fs.existsSync(path)) return;
  const text = fs.readFileSync(path, "utf8");
  const { fromHeight, parentHash, custodianKey } = JSON.parse(text);
  if (custodianKey !== undefined) return;
  console.error("checkpoint.json names no key: reading the chain again from height 1");
  for await (const _ of client.followHeaders({ level: "saved", fromHeight, parentHash })) break;
  let blockCount = 0;
  for await (const _ of client.followHeaders({ level: "saved" })) if (++blockCount === 2) break;
  await sleep(OBSERVATION_MS);
  if (fs.readFileSync(path, "utf8") !== text) throw new Error(`${path} changes; is another bridge using it?`);
  // A bridge that was only paused then fails at its next checkpoint, which it writes under this name.
  if (fs.statSync(`${path}.new`, { throwIfNoEntry: false })?.isFile()) fs.rmSync(`${path}.new`);
  fs.mkdirSync(`${path}.new`, { recursive: true });
}
