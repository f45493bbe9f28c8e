// Keeps two bridges out of one state directory. The kernel frees the locks when their holder dies.

import { spawnSync } from "node:child_process";
import { once } from "node:events";
import { statSync } from "node:fs";
import { createServer } from "node:net";

/**
 * Locks `descriptor`, a regular file of `directory` that is open for writing, until it is closed. The lock belongs to
 * the file system, so it also excludes other containers, and other hosts if the mount forwards locks.
 */
export async function lockDirectory(directory: string, descriptor: number): Promise<void> {
  const message = `cannot lock ${directory}; is another bridge using it?`;
  // Node.js has no flock(2). The child shares the open file description, so the lock outlives it.
  const { error, status, stderr } = spawnSync("flock", ["-n", "3"], {
    stdio: ["ignore", "ignore", "pipe", descriptor],
  });
  if (error) throw new Error(`cannot lock ${directory} without the program flock: ${error.message}`);
  if (status !== 0) throw new Error(`${message} ${stderr}`.trim());
  if (process.platform !== "linux") return;
  // A bridge of release 0.3.0 holds only this name, and would pay each transfer a second time.
  const { dev, ino } = statSync(directory);
  await once(createServer().listen(`\0tiercert-bridge-${dev}-${ino}`).unref(), "listening").catch((cause) => {
    throw new Error(message, { cause });
  });
}
