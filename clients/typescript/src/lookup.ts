// Keeps slow and silent name servers from blocking requests.
//
// Node.js runs two `getaddrinfo` calls at a time, and aborting a `fetch` cancels none. So all new connections to a name
// share one lookup, and use the previous addresses if that is slow. A second lookup starts only for a name that is
// known to resolve quickly, so silent names take at most one of the two threads.

import type { LookupOptions, Resolver } from "node:dns";

type Dns = typeof import("node:dns");
/** The arguments of the callback of `dns.lookup`. */
type LookupResult = [error: NodeJS.ErrnoException | null, ...addresses: unknown[]];

/** How long a connection waits for a lookup if the previous addresses are known. */
const MAX_REFRESH_MS = 200;
const MAX_NAME_COUNT = 4096;

/** The running lookups of all clients, and the functions that start the others with their direct queries, in order of arrival. */
let runningCount = 0;
const queuedStarts = new Map<() => void, Resolver>();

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

function startNextLookup(): void {
  if (runningCount === 0) queuedStarts.keys().next().value?.();
}

/** Lookups and queries delay the exit of the process, so without a request it may exit first. */
function finishLookup(): void {
  runningCount--;
  if (requestCounts.size > 0) {
    startNextLookup();
    return;
  }
  for (const resolver of queuedStarts.values()) resolver.cancel();
  setTimeout(startNextLookup, MAX_REFRESH_MS).unref();
}

/** Runs `lookUp` once no other lookup runs, or once the server of `hostname` has answered a query that needs no thread. */
function scheduleLookup(dns: Dns, hostname: string, lookUp: () => Promise<void>): void {
  const resolver = new dns.Resolver();
  const nextNameCodes: unknown[] = [dns.NOTFOUND, dns.NODATA, dns.SERVFAIL, dns.REFUSED];
  const start = () => {
    if (!queuedStarts.delete(start)) return;
    resolver.cancel();
    runningCount++;
    void lookUp().finally(finishLookup);
  };
  const queryNames = ([name, ...remainingNames]: string[]) => {
    if (name === undefined) return queueMicrotask(start);
    resolver.resolve4(name, (error) => {
      if (!error) queueMicrotask(start);
      else if (nextNameCodes.includes(error.code)) queryNames(remainingNames);
    });
  };
  startNextLookup();
  queuedStarts.set(start, resolver);
  if (runningCount === 0 || isInHostsFile(hostname)) start();
  else queryNames(listQueryNames(hostname));
}

/** By name and options, in order of first use: the latest addresses, and the running lookup. */
const names = new Map<string, { latest?: LookupResult; pending?: Promise<LookupResult> | undefined }>();

/** By name, the number of requests that have no response yet. */
const requestCounts = new Map<string, number>();

/** Keeps a queued lookup of `hostname` from being dropped until `response` has settled. */
export function retainName(hostname: string, response: Promise<Response>): Promise<Response> {
  requestCounts.set(hostname, (requestCounts.get(hostname) ?? 0) + 1);
  return response.finally(() => {
    const count = (requestCounts.get(hostname) ?? 0) - 1;
    if (count > 0) requestCounts.set(hostname, count);
    else requestCounts.delete(hostname);
  });
}

/** Resolves `hostname` for a new connection. */
export function lookUpName(dns: Dns, hostname: string, options: LookupOptions): Promise<LookupResult> {
  const key = JSON.stringify([hostname, options]);
  const entry = names.get(key) ?? {};
  names.set(key, entry);
  if (names.size > MAX_NAME_COUNT) names.delete(names.keys().next().value as string);
  entry.pending ??= new Promise((resolve) => {
    let isQueued = false;
    scheduleLookup(dns, hostname, async () => {
      const result = await new Promise<LookupResult>((finish) => {
        // A lookup delays the exit of the process. But previous addresses would serve for good if theirs were dropped.
        if (isQueued && !entry.latest && !requestCounts.has(hostname))
          finish([new Error(`no request needs ${hostname}`)]);
        else dns.lookup(hostname, options, (...values) => finish(values));
      });
      const [error] = result;
      if (!error) entry.latest = result;
      else if (error.code === dns.NOTFOUND) delete entry.latest;
      entry.pending = undefined;
      resolve(entry.latest ?? result);
    });
    isQueued = true;
  });
  const { latest, pending } = entry;
  if (!latest) return pending;
  const timeout = new Promise<LookupResult>((resolve) => setTimeout(resolve, MAX_REFRESH_MS, latest).unref());
  return Promise.race([pending, timeout]);
}
