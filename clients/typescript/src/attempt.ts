// Timeouts and cancellation.

/** `setTimeout` fires at once for a longer delay. */
const MAX_TIMEOUT_MS = 2 ** 31 - 1;

export class TimeoutError extends Error {
  override name = "TimeoutError";
}

/** Rejects when `signal` aborts. */
export function sleep(delayMs: number, signal?: AbortSignal): Promise<void> {
  return new Promise((resolve, reject) => {
    signal?.throwIfAborted();
    const finish = () => {
      clearTimeout(timer);
      signal?.removeEventListener("abort", finish);
      if (signal?.aborted) reject(signal.reason);
      else resolve();
    };
    const timer = setTimeout(finish, Math.max(0, Math.min(delayMs, MAX_TIMEOUT_MS)));
    signal?.addEventListener("abort", finish);
  });
}

/** Lets other tasks run. It uses no timer, since a browser runs chained timers of a hidden tab only once a minute. */
export function yieldToEventLoop(): Promise<void> {
  return new Promise((resolve) => {
    const { port1, port2 } = new MessageChannel();
    port1.addEventListener("message", () => {
      port1.close();
      resolve();
    });
    port1.start();
    port2.postMessage(undefined);
  });
}

/** Returns the result of `work`, unless `signal` aborts first. `work` continues in either case. */
export function rejectOnAbort<T>(work: Promise<T>, signal?: AbortSignal): Promise<T> {
  return new Promise((resolve, reject) => {
    const abort = () => reject(signal?.reason);
    if (signal?.aborted) abort();
    signal?.addEventListener("abort", abort);
    work.then(resolve, reject).finally(() => signal?.removeEventListener("abort", abort));
  });
}

/** Aborts with `parent`, or when a timeout passes. Call `close` to release the timer and the connection. */
export class Attempt {
  readonly #controller = new AbortController();
  readonly signal = this.#controller.signal;
  readonly #abortWithParent = () => this.#controller.abort(this.parent?.reason);
  #timer: ReturnType<typeof setTimeout> | undefined;

  constructor(private readonly parent: AbortSignal | undefined) {
    parent?.throwIfAborted();
    parent?.addEventListener("abort", this.#abortWithParent);
  }

  /** Replaces any earlier timeout. */
  startTimeout(timeoutMs: number, message: string): void {
    this.stopTimeout();
    if (timeoutMs > MAX_TIMEOUT_MS) return;
    this.#timer = setTimeout(
      () => this.#controller.abort(new TimeoutError(`${message} within ${Math.ceil(timeoutMs)} ms`)),
      timeoutMs,
    );
  }

  stopTimeout(): void {
    clearTimeout(this.#timer);
  }

  close(): void {
    this.stopTimeout();
    this.parent?.removeEventListener("abort", this.#abortWithParent);
    this.#controller.abort();
  }
}
