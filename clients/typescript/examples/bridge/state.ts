// The bridge's durable state.
//
// A line in releases.jsonl is the payout: it stands for the destination system. A payout and the record of its
// nonce are one write, and that is what makes it happen exactly once. The checkpoint only saves work: it is
// written after a block's payouts, so a crash repeats a block and never skips one.

import * as fs from "node:fs";
import { dirname, join, resolve } from "node:path";
import { lockDirectory } from "./lock.js";
import { NonceSet } from "./nonces.js";
import type { Transfer } from "./transfer.js";

export interface Checkpoint {
  fromHeight: number;
  parentHash?: string;
}

/** What selects the transfers of a block, in lowercase hex. A checkpoint holds for no other values. */
export interface Identity {
  chainId: string;
  custodianKey: string;
}

/** `releasesBytes` is the synced length of releases.jsonl. Release 0.3.0 stored only the fields of `Checkpoint`. */
type StoredCheckpoint = Checkpoint & Partial<Identity> & { releasesBytes?: number };

const CHUNK_BYTES = 1 << 20;
const REPLAY_ADVICE =
  "delete checkpoint.json to read the chain again, and to pay every transfer that releases.jsonl lacks";

/**
 * Yields each line with its newline, which it adds to a last line that ends in a brace: an editor may omit it. Any
 * other last line without one is a torn write.
 */
function* readLines(descriptor: number): Generator<Buffer> {
  for (let position = 0, rest = Buffer.alloc(0); ;) {
    const chunk = Buffer.allocUnsafe(CHUNK_BYTES);
    const byteCount = fs.readSync(descriptor, chunk, 0, CHUNK_BYTES, position);
    if (byteCount === 0) {
      if (rest.toString().trimEnd().endsWith("}") && !rest.includes(0))
        yield Buffer.concat([rest, Buffer.from("\n")]);
      return;
    }
    position += byteCount;
    const bytes = Buffer.concat([rest, chunk.subarray(0, byteCount)]);
    let start = 0;
    for (let end = bytes.indexOf(10); end >= 0; start = end + 1, end = bytes.indexOf(10, start))
      yield bytes.subarray(start, end + 1);
    rest = bytes.subarray(start);
  }
}

function parseNonce(line: Buffer): number | undefined {
  try {
    const { nonce } = JSON.parse(line.toString().trim());
    return Number.isSafeInteger(nonce) ? nonce : undefined;
  } catch {
    return undefined;
  }
}

function syncDirectory(path: string): void {
  const descriptor = fs.openSync(path, "r");
  fs.fsyncSync(descriptor);
  fs.closeSync(descriptor);
}

function createDirectory(path: string): void {
  if (fs.existsSync(path)) return;
  createDirectory(dirname(path));
  fs.mkdirSync(path, { recursive: true });
  syncDirectory(dirname(path));
}

export class BridgeState {
  readonly #checkpointPath: string;
  readonly #releasesPath: string;
  readonly #identity: Identity;
  readonly #releases: number;
  readonly #nonces = new NonceSet();
  #releasesBytes = 0;

  /** Refuses a directory that another process uses, that belongs to another identity, or that has lost payouts. */
  static async open(directory: string, identity: Identity): Promise<BridgeState> {
    createDirectory(resolve(directory));
    // Without O_APPEND, which would ignore the position of a write.
    const releases = fs.openSync(
      join(directory, "releases.jsonl"),
      fs.constants.O_RDWR | fs.constants.O_CREAT,
    );
    try {
      await lockDirectory(directory, releases);
      return new BridgeState(directory, identity, releases);
    } catch (error) {
      fs.closeSync(releases);
      throw error;
    }
  }

  private constructor(directory: string, identity: Identity, releases: number) {
    this.#checkpointPath = join(directory, "checkpoint.json");
    this.#releasesPath = join(directory, "releases.jsonl");
    [this.#identity, this.#releases] = [identity, releases];
    const stored = this.#readStoredCheckpoint();
    for (const field of ["chainId", "custodianKey"] as const) {
      if ((stored[field] ?? identity[field]) === identity[field]) continue;
      throw new Error(
        `${directory} belongs to ${field} ${stored[field]}, not ${identity[field]}. If the new value is right, ${REPLAY_ADVICE}`,
      );
    }
    this.#recoverReleases(stored.releasesBytes);
    syncDirectory(directory);
  }

  /** Each line is synced before the next one is written, so only the last one can be incomplete on the disk. */
  #recoverReleases(syncedBytes: number | undefined): void {
    const [path, { size }] = [this.#releasesPath, fs.fstatSync(this.#releases)];
    let [lastLine, lineNumber]: [Buffer, number] = [Buffer.alloc(0), 1];
    for (const line of readLines(this.#releases)) {
      const nonce = parseNonce(line);
      if (nonce !== undefined) this.#nonces.add(nonce);
      else if (line.toString().trim() !== "") {
        // A last line with zeros is a torn write: they stand for a block that never reached the disk.
        const isUnsynced = this.#releasesBytes >= (syncedBytes ?? Infinity);
        if (isUnsynced && this.#releasesBytes + line.length === size && line.includes(0)) break;
        throw new Error(
          `line ${lineNumber} of ${path} is damaged. Restore it, or remove it and ${REPLAY_ADVICE}`,
        );
      }
      this.#releasesBytes += line.length;
      lastLine = line;
      lineNumber++;
    }
    if (this.#releasesBytes < (syncedBytes ?? 0)) {
      throw new Error(
        `${path} has ${this.#releasesBytes} bytes of payouts, but had ${syncedBytes}. Restore it, or ${REPLAY_ADVICE}`,
      );
    }
    if (size > this.#releasesBytes) {
      console.error(
        `removing line ${lineNumber} of ${path}: it is incomplete, so that payout did not happen`,
      );
      fs.ftruncateSync(this.#releases, this.#releasesBytes);
    }
    // The previous process may have died before its sync, or after a failed one. Linux then keeps the line in the
    // page cache as clean, and no sync stores it unless it is written again.
    this.#writeAndSync(lastLine, this.#releasesBytes - lastLine.length);
  }

  #writeAndSync(bytes: Buffer, position: number): void {
    for (let offset = 0; offset < bytes.length;)
      offset += fs.writeSync(this.#releases, bytes, offset, bytes.length - offset, position + offset);
    fs.fdatasyncSync(this.#releases);
  }

  /** Throws unless the path still names the open file with all its payouts. An editor may save by rename. */
  #checkReleasesFile(): void {
    const current = fs.statSync(this.#releasesPath, { bigint: true, throwIfNoEntry: false });
    const { dev, ino, size } = fs.fstatSync(this.#releases, { bigint: true });
    if (current?.dev === dev && current.ino === ino && size >= this.#releasesBytes) return;
    // The next start must also refuse a file that lacks only the payouts since the last checkpoint.
    this.#storeCheckpoint(this.#readStoredCheckpoint());
    throw new Error(
      `${this.#releasesPath} was replaced, deleted or truncated while the bridge ran. Restart the bridge once that file has all ${this.#releasesBytes} bytes of payouts`,
    );
  }

  hasReleased({ nonce }: Transfer): boolean {
    return this.#nonces.has(nonce);
  }

  /** Returns false if the transfer's nonce has been released before. After an error, the process must exit. */
  releaseTransfer(transfer: Transfer, height: number): boolean {
    if (this.hasReleased(transfer)) return false;
    this.#checkReleasesFile();
    // The lock does not exclude release 0.3.0, or a host whose mount keeps its locks to itself.
    if (fs.fstatSync(this.#releases).size !== this.#releasesBytes)
      throw new Error("releases.jsonl has changed; is another bridge using it?");
    const line = Buffer.from(`${JSON.stringify({ ...transfer, height })}\n`);
    try {
      this.#writeAndSync(line, this.#releasesBytes);
      this.#checkReleasesFile();
    } catch (error) {
      fs.ftruncateSync(this.#releases, this.#releasesBytes);
      throw error;
    }
    this.#releasesBytes += line.length;
    this.#nonces.add(transfer.nonce);
    return true;
  }

  #readStoredCheckpoint(): StoredCheckpoint {
    const path = this.#checkpointPath;
    return fs.existsSync(path) ? JSON.parse(fs.readFileSync(path, "utf8")) : { fromHeight: 1 };
  }

  readCheckpoint(): Checkpoint {
    const { fromHeight, parentHash } = this.#readStoredCheckpoint();
    // Without a height, the stream would start at the latest block.
    if (fromHeight === undefined)
      throw new Error(`${this.#checkpointPath} has no fromHeight: ${REPLAY_ADVICE}`);
    return { fromHeight, parentHash };
  }

  /** A checkpoint of release 0.3.0 names no key, so it may be past transfers that were never paid. */
  isCheckpointBound(): boolean {
    return this.#readStoredCheckpoint().custodianKey !== undefined;
  }

  writeCheckpoint(checkpoint: Checkpoint): void {
    this.#storeCheckpoint({ ...checkpoint, ...this.#identity });
    this.#checkReleasesFile();
  }

  #storeCheckpoint(checkpoint: StoredCheckpoint): void {
    const stored: StoredCheckpoint = { ...checkpoint, releasesBytes: this.#releasesBytes };
    // A rename onto a symbolic link would replace the link.
    const path = fs.existsSync(this.#checkpointPath)
      ? fs.realpathSync(this.#checkpointPath)
      : this.#checkpointPath;
    fs.writeFileSync(`${path}.tmp`, JSON.stringify(stored), { flush: true });
    fs.renameSync(`${path}.tmp`, path);
  }
}
