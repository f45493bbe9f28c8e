// Requests to one endpoint, with bounded responses. Nothing here verifies an answer.

import { Attempt, TimeoutError } from "./attempt.js";
import { check } from "./encoding.js";
import { fetchWithSharedLookup } from "./lookup-hook.js";
import type { Timing } from "./timing.js";

/** The limit for every response and event but a block. */
export const MAX_RESPONSE_BYTES = 64 * 1024;
/** A response's timeout starts again after each this many bytes. */
const PROGRESS_BYTES = 1 << 20;
/** Each timeout of a stream's opening doubles the next one, up to this factor. */
const MAX_OPEN_TIMEOUT_FACTOR = 8;
/** The most characters of an endpoint's own text that an error keeps. */
const MAX_TEXT_CHARACTERS = 300;
/** A path segment of this length may be an API key, and this many of its characters identify it in a text. */
const KEY_PREFIX_LENGTH = 8;

/** An endpoint's refusal, which is unverified. `code` is one of the API's, or `http_<status>`. */
export class ApiError extends Error {
  override name = "ApiError";
  constructor(
    readonly code: string,
    message: string,
    /** With the code `pruned`, the lowest height that the endpoint retains. */
    readonly earliestHeight?: number,
  ) {
    super(`${code}${code === "expired" ? " (the endpoint's claim, unverified)" : ""}: ${message}`);
  }
}

export function getErrorCode(error: unknown): string | undefined {
  return error instanceof ApiError ? error.code : undefined;
}

/** Bounds text that an endpoint controls, and removes control characters, which a terminal would interpret. */
function sanitizeText(text: unknown): string {
  return String(text)
    .replace(/\p{Cc}/gu, "")
    .slice(0, MAX_TEXT_CHARACTERS);
}

/** Removes an endpoint's `basePath` from its own text: the response to an unknown route repeats that path. */
function redactPath(text: string, basePath: string): string {
  const keys = basePath.split("/").filter((segment) => segment.length >= KEY_PREFIX_LENGTH);
  const patterns = [basePath, ...keys.map((key) => key.slice(0, KEY_PREFIX_LENGTH))].filter(Boolean);
  return text.replace(/\S+/g, (word) => (patterns.some((pattern) => word.includes(pattern)) ? "***" : word));
}

function convertError(error: unknown, basePath: string): ApiError {
  const { code, message, earliest_height } = error as Record<string, unknown>;
  const hasHeight = code === "pruned" && Number.isSafeInteger(earliest_height);
  const text = redactPath(sanitizeText(message), basePath);
  return new ApiError(sanitizeText(code), text, hasHeight ? (earliest_height as number) : undefined);
}

function parseRefusal(text: string, status: number, basePath: string): ApiError {
  try {
    return convertError(JSON.parse(text).error, basePath);
  } catch {
    return new ApiError(`http_${status}`, "the response is not an API error");
  }
}

/** Counts the bytes of downloads that share the client's link, and so share each restart of their timeouts. */
export class Progress {
  readonly listeners = new Set<() => void>();
  #byteCount = 0;

  addBytes(byteCount: number): void {
    this.#byteCount += byteCount;
    if (this.#byteCount < PROGRESS_BYTES) return;
    this.#byteCount %= PROGRESS_BYTES;
    for (const listener of this.listeners) listener();
  }
}

/** Cancels the body itself: after a garbage collection, `fetch` of Node.js 20 and 22 may ignore its signal. */
async function* readChunks(response: Response, signal: AbortSignal): AsyncGenerator<string> {
  const [reader, decoder] = [response.body?.getReader(), new TextDecoder()];
  const cancelBody = () => void reader?.cancel().catch(() => {});
  signal.addEventListener("abort", cancelBody);
  try {
    for (;;) {
      signal.throwIfAborted();
      const chunk = await reader?.read();
      signal.throwIfAborted();
      if (!chunk || chunk.done) return;
      yield decoder.decode(chunk.value, { stream: true });
    }
  } finally {
    signal.removeEventListener("abort", cancelBody);
    cancelBody();
  }
}

async function readText(
  response: Response,
  signal: AbortSignal,
  maxBytes: number,
  progress?: Progress,
): Promise<string> {
  let text = "";
  for await (const chunk of readChunks(response, signal)) {
    progress?.addBytes(chunk.length);
    text += chunk;
    check(text.length <= maxBytes, `the response exceeds ${maxBytes} bytes`);
  }
  return text;
}

/** Node.js reports every network error as "fetch failed", with the reason in `cause`. */
function describeFetchError(error: unknown): unknown {
  if (!(error instanceof TypeError && error.cause instanceof Error)) return error;
  const { message, code } = error.cause as Error & { code?: string };
  return new TypeError(`${error.message}: ${sanitizeText(message || code)}`, { cause: error.cause });
}

/**
 * Node.js abandons the connection attempt at each address of a name but the last after 250 ms, which is less than a
 * round trip between regions. `fetch` has no option for that, so this raises the default of the process.
 */
export function raiseConnectTimeout(timeoutMs: number): void {
  const net = globalThis.process?.getBuiltinModule?.("node:net");
  if (net && net.getDefaultAutoSelectFamilyAttemptTimeout?.() < timeoutMs)
    net.setDefaultAutoSelectFamilyAttemptTimeout(timeoutMs);
}

/** Returns the bytes of a URL's percent-encoded ASCII text, one character each, as `btoa` expects them. */
function decodePercent(text: string): string {
  return text.replace(/%([0-9a-f]{2})/gi, (_, digits) => String.fromCharCode(Number.parseInt(digits, 16)));
}

export interface FetchOptions {
  /** Makes the request a POST with this JSON or binary body. */
  body?: string | Uint8Array;
  maxBytes?: number;
  timeoutMs?: number;
  progress?: Progress;
  signal?: AbortSignal;
}

const JSON_HEADERS = { "content-type": "application/json" };
const BINARY_HEADERS = { "content-type": "application/octet-stream" };
/** A proxy that compresses a stream may hold back its events. Browsers ignore this header. */
const STREAM_HEADERS = { "accept-encoding": "identity" };

export class Endpoint {
  /** The origin. A path may hold an API key, so it becomes three asterisks and the endpoint's index. */
  readonly url: string;
  readonly #origin: string;
  readonly #basePath: string;
  readonly #headers: Record<string, string> = {};
  readonly #timing: Timing;
  #openTimeoutFactor = 1;

  /** No error repeats `text`: where a URL is malformed, any part of it may be the password. */
  constructor(text: string, index: number, timing: Timing) {
    const url = URL.canParse(text) ? new URL(text) : undefined;
    if (!url || !/^https?:$/.test(url.protocol) || /[?#]/.test(url.href) || url.pathname.includes("@")) {
      throw new TypeError(
        `endpoints[${index}] must be an http or https URL without a query or fragment, and with its password percent-encoded`,
      );
    }
    // `fetch` refuses a URL with credentials, and names the whole URL in its error.
    if (url.username || url.password) {
      this.#headers.authorization = `Basic ${btoa(decodePercent(`${url.username}:${url.password}`))}`;
    }
    this.#origin = url.origin;
    this.#basePath = url.pathname.replace(/\/+$/, "");
    this.url = this.#basePath ? `${url.origin}/***#${index}` : url.origin;
    this.#timing = timing;
  }

  async #sendRequest(
    path: string,
    signal: AbortSignal,
    headers: Record<string, string>,
    body?: string | Uint8Array,
  ): Promise<Response> {
    const response = await fetchWithSharedLookup(this.#origin + this.#basePath + path, {
      method: body === undefined ? "GET" : "POST",
      headers: { ...this.#headers, ...headers },
      // With "error", a garbage collection disconnects `signal` from the request in Node.js 20 and 22.
      redirect: "manual",
      body: body as RequestInit["body"],
      signal,
    }).catch((error) => Promise.reject(signal.aborted ? error : describeFetchError(error)));
    if (!response.ok)
      throw parseRefusal(
        await readText(response, signal, MAX_RESPONSE_BYTES),
        response.status,
        this.#basePath,
      );
    return response;
  }

  /** Converts the `error` of one transaction of a batch. */
  convertError(error: unknown): ApiError {
    return convertError(error, this.#basePath);
  }

  async fetchJson<T>(path: string, options: FetchOptions = {}): Promise<T> {
    return JSON.parse(await this.fetchText(path, options));
  }

  async fetchText(path: string, options: FetchOptions): Promise<string> {
    const { body, maxBytes = MAX_RESPONSE_BYTES, timeoutMs = this.#timing.requestTimeoutMs } = options;
    const attempt = new Attempt(options.signal);
    const startTimeout = () => attempt.startTimeout(timeoutMs, "no response");
    const { progress = new Progress() } = options;
    progress.listeners.add(startTimeout);
    try {
      startTimeout();
      const response = await this.#sendRequest(
        path,
        attempt.signal,
        body === undefined ? {} : typeof body === "string" ? JSON_HEADERS : BINARY_HEADERS,
        body,
      );
      return await readText(response, attempt.signal, maxBytes, progress);
    } finally {
      progress.listeners.delete(startTimeout);
      attempt.close();
    }
  }

  /**
   * Yields the JSON of the server-sent events, in arrays of those that arrived together, after one empty array when
   * the stream opens. It throws when the stream fails, ends or misses its heartbeats.
   */
  async *readEvents<T>(path: string, signal: AbortSignal): AsyncGenerator<T[], never> {
    const attempt = new Attempt(signal);
    let [buffer, name, data] = ["", "", ""];
    try {
      attempt.startTimeout(this.#openTimeoutFactor * this.#timing.streamOpenTimeoutMs, "no response");
      const response = await this.#sendRequest(path, attempt.signal, STREAM_HEADERS).catch((error) => {
        // A slow name server or handshake would outlast every attempt with the same timeout.
        if (error instanceof TimeoutError)
          this.#openTimeoutFactor = Math.min(2 * this.#openTimeoutFactor, MAX_OPEN_TIMEOUT_FACTOR);
        throw error;
      });
      this.#openTimeoutFactor = 1;
      attempt.startTimeout(this.#timing.streamOpenTimeoutMs, "no heartbeat");
      yield [];
      for await (const chunk of readChunks(response, attempt.signal)) {
        attempt.stopTimeout();
        const [lines, events] = [(buffer + chunk).split(/\r?\n/), [] as T[]];
        let refusal: ApiError | undefined;
        buffer = lines.pop() ?? "";
        for (const line of lines) {
          if (line.startsWith("event:")) name = line.slice("event:".length).trim();
          if (line.startsWith("data:")) data += `${line.slice("data:".length)}\n`;
          if (line !== "") continue;
          if (name === "error") refusal ??= parseRefusal(data, 200, this.#basePath);
          if (!refusal && data.trim() !== "") events.push(JSON.parse(data));
          [name, data] = ["", ""];
        }
        if (events.length > 0) yield events;
        if (refusal) throw refusal;
        check(
          buffer.length + data.length <= MAX_RESPONSE_BYTES,
          `an event exceeds ${MAX_RESPONSE_BYTES} bytes`,
        );
        attempt.startTimeout(this.#timing.heartbeatTimeoutMs, "no heartbeat");
      }
      throw new Error("the stream ended");
    } finally {
      attempt.close();
    }
  }
}
