// The bridge's durable state.
//
// A line in releases.jsonl is the payout: it stands for the destination system. A payout and the record of its
// nonce are one write, and that is what makes it happen exactly once. The checkpoint only saves work: it is
// written after a block's payouts, so a crash repeats a block and never skips one.

import { once } from "node:events";
import * as fs from "node:fs";
import { createServer } from "node:net";
import { join } from "node:path";
import type { Transfer } from "./transfer.js";

export interface Checkpoint {
  fromHeight: number;
  parentHash?: string;
}

export class BridgeState {
  readonly #checkpointPath: string;
  readonly #releases: number;
  readonly #nonces: Set<number>;

  /** On Linux, refuses a directory that another process uses. The kernel frees the lock when its holder dies. */
  static async open(directory: string): Promise<BridgeState> {
    fs.mkdirSync(directory, { recursive: true });
    if (process.platform === "linux") {
      const { dev, ino } = fs.statSync(directory);
      await once(createServer().listen(`\0tiercert-bridge-${dev}-${ino}`).unref(), "listening").catch(
        (cause) => {
          throw new Error(`cannot lock ${directory}; is another bridge using it?`, { cause });
        },
      );
    }
    return new BridgeState(directory);
  }

  private constructor(directory: string) {
    this.#checkpointPath = join(directory, "checkpoint.json");
    this.#releases = fs.openSync(join(directory, "releases.jsonl"), "a+");
    // A line without its newline is a torn write: that payout did not happen.
    const content = fs.readFileSync(this.#releases);
    fs.ftruncateSync(this.#releases, content.lastIndexOf("\n") + 1);
    const lines = content.toString().split("\n").slice(0, -1);
    this.#nonces = new Set(lines.map((line) => JSON.parse(line).nonce));
    // The previous process may have died between a write and its sync.
    fs.fdatasyncSync(this.#releases);
    const directoryDescriptor = fs.openSync(directory, "r");
    fs.fsyncSync(directoryDescriptor);
    fs.closeSync(directoryDescriptor);
  }

  /** Returns false if the transfer's nonce has been released before. */
  releaseTransfer(transfer: Transfer, height: number): boolean {
    if (this.#nonces.has(transfer.nonce)) return false;
    fs.appendFileSync(this.#releases, `${JSON.stringify({ ...transfer, height })}\n`);
    fs.fdatasyncSync(this.#releases);
    this.#nonces.add(transfer.nonce);
    return true;
  }

  readCheckpoint(): Checkpoint {
    const path = this.#checkpointPath;
    return fs.existsSync(path) ? JSON.parse(fs.readFileSync(path, "utf8")) : { fromHeight: 1 };
  }

  writeCheckpoint(checkpoint: Checkpoint): void {
    fs.writeFileSync(`${this.#checkpointPath}.new`, JSON.stringify(checkpoint), { flush: true });
    fs.renameSync(`${this.#checkpointPath}.new`, this.#checkpointPath);
  }
}
