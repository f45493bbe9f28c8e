// Keeps one silent name server from blocking the lookups of all endpoints.
//
// Node.js runs two `getaddrinfo` calls at a time, and aborting a `fetch` cancels none. So the requests to an endpoint
// that has not answered recently share one lookup, and start only once that has ended.

/** For this long after an answer, requests start at once. */
const CONFIRMATION_MS = 5000;
/** A lookup that fails sooner has blocked nothing, and `fetch` reports the error. */
const MAX_FAILURE_MS = 1000;

/** Whether `fetch` resolves names itself, which it does not with a proxy as its global dispatcher. */
function isResolvingLocally(): boolean {
  const dispatcher: object | undefined = Reflect.get(globalThis, Symbol.for("undici.globalDispatcher.1"));
  return !dispatcher || dispatcher.constructor.name === "Agent";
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
    const waiters = this.#waiters ?? this.#startLookup(dns);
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
    });
  }

  #startLookup(dns: typeof import("node:dns")) {
    const [waiters, startMs] = [new Set<(error?: unknown) => void>(), performance.now()];
    this.#waiters = waiters;
    dns.lookup(this.hostname, { hints: dns.ADDRCONFIG }, (error) => {
      this.#waiters = undefined;
      if (!error) this.confirmName();
      const isSlow = performance.now() - startMs > MAX_FAILURE_MS;
      for (const finish of waiters) finish(isSlow ? error : undefined);
    });
    return waiters;
  }
}
