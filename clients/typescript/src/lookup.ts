// Keeps silent name servers from blocking the lookups of all endpoints.
//
// Node.js runs two `getaddrinfo` calls at a time, and aborting a `fetch` cancels none. So the requests to an endpoint
// that has not answered recently share one lookup, and start only once that has ended. A second lookup starts only
// for a name that is known to resolve quickly, so silent names take at most one of the two threads.

type Dns = typeof import("node:dns");

/** For this long after an answer, requests start at once. */
const CONFIRMATION_MS = 5000;
/** A lookup that fails sooner has blocked nothing, and `fetch` reports the error. */
const MAX_FAILURE_MS = 1000;

/** Whether `fetch` resolves names itself, which it does not with a proxy as its global dispatcher. */
function isResolvingLocally(): boolean {
  const dispatcher: object | undefined = Reflect.get(globalThis, Symbol.for("undici.globalDispatcher.1"));
  return !dispatcher || dispatcher.constructor.name === "Agent";
}

/** The running lookups of all clients, and the functions that start the others, in order of arrival. */
let runningCount = 0;
const queuedStarts = new Set<() => void>();

/** Returns the text of `path` in lowercase and without comments, or "" if it is unreadable. */
function readConfiguration(path: string): string {
  const fs = process.getBuiltinModule("node:fs");
  try {
    return fs.readFileSync(path, "utf8").replace(/#.*/g, "").toLowerCase();
  } catch {
    return "";
  }
}

function isInHostsFile(hostname: string): boolean {
  return readConfiguration("/etc/hosts").split(/\s+/).includes(hostname);
}

/** The names that `getaddrinfo` queries for `hostname`, in order. `dns.Resolver` applies no search domains. */
function listQueryNames(hostname: string): string[] {
  if (hostname.endsWith(".")) return [hostname];
  const text = readConfiguration("/etc/resolv.conf");
  const domains = [...text.matchAll(/^(?:search|domain)[ \t](.*)/gm)].at(-1)?.[1]?.match(/\S+/g) ?? [];
  const names = domains.map((domain) => (domain === "." ? hostname : `${hostname}.${domain}`));
  const minDotCount = Number(/^options.*\bndots:(\d+)/m.exec(text)?.[1] ?? 1);
  return hostname.split(".").length > minDotCount ? [hostname, ...names] : [...names, hostname];
}

/** Runs `lookUp` once no other lookup runs, or once the server of `hostname` has answered a query that needs no thread. */
function scheduleLookup(dns: Dns, hostname: string, lookUp: () => Promise<void>): void {
  const resolver = new dns.Resolver();
  const start = () => {
    if (!queuedStarts.delete(start)) return;
    resolver.cancel();
    runningCount++;
    void lookUp().finally(() => {
      if (--runningCount === 0) queuedStarts.values().next().value?.();
    });
  };
  const queryNames = ([name, ...remainingNames]: string[]) => {
    if (name === undefined) return queueMicrotask(start);
    resolver.resolve4(name, (error) => {
      if (!error) queueMicrotask(start);
      else if (error.code === dns.NOTFOUND || error.code === dns.NODATA) queryNames(remainingNames);
    });
  };
  queuedStarts.add(start);
  if (runningCount === 0 || isInHostsFile(hostname)) start();
  else queryNames(listQueryNames(hostname));
}

export class SharedLookup {
  #confirmedMs = -Infinity;
  /** Each is called with the error of the running lookup, if any. */
  #waiters: Set<(error?: unknown) => void> | undefined;

  constructor(private readonly hostname: string) {}

  /** Call it when the endpoint answers. */
  confirmName(): void {
    this.#confirmedMs = performance.now();
  }

  /** Resolves when a request may start. */
  async waitForName(signal: AbortSignal): Promise<void> {
    const dns = globalThis.process?.getBuiltinModule?.("node:dns");
    const isAddress = /^\[|^[\d.]+$/.test(this.hostname);
    if (!dns || isAddress || performance.now() - this.#confirmedMs < CONFIRMATION_MS || !isResolvingLocally())
      return;
    signal.throwIfAborted();
    const waiters = this.#waiters ?? new Set();
    return new Promise((resolve, reject) => {
      const abort = () => finish(signal.reason);
      const finish = (error?: unknown) => {
        waiters.delete(finish);
        signal.removeEventListener("abort", abort);
        if (error) reject(error);
        else resolve();
      };
      waiters.add(finish);
      signal.addEventListener("abort", abort);
      if (this.#waiters) return;
      this.#waiters = waiters;
      scheduleLookup(dns, this.hostname, () => this.#lookUp(dns, waiters));
    });
  }

  async #lookUp(dns: Dns, waiters: Set<(error?: unknown) => void>): Promise<void> {
    const startMs = performance.now();
    let error: unknown;
    // All requests may have been aborted while the lookup was queued.
    if (waiters.size > 0) {
      error = await new Promise((resolve) => dns.lookup(this.hostname, { hints: dns.ADDRCONFIG }, resolve));
      if (!error) this.confirmName();
    }
    this.#waiters = undefined;
    const isSlow = performance.now() - startMs > MAX_FAILURE_MS;
    for (const finish of waiters) finish(isSlow ? error : undefined);
  }
}
