// Requests to one endpoint, with bounded responses. Nothing here verifies an answer.

import { check } from "./encoding.js";

/** The limit for every response and event but a block. */
export const MAX_RESPONSE_BYTES = 64 * 1024;

/** An endpoint's refusal. `code` is one of the API's, or `http_<status>`. */
export class ApiError extends Error {
  override name = "ApiError";
  constructor(
    readonly code: string,
    message: string,
  ) {
    super(`${code}: ${message}`);
  }
}

function parseRefusal(text: string, status: number): ApiError {
  try {
    const { code, message } = JSON.parse(text).error;
    return new ApiError(String(code), String(message));
  } catch {
    return new ApiError(`http_${status}`, "the response is not an API error");
  }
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
    this.#timer = setTimeout(
      () => this.#controller.abort(new Error(`${message} within ${timeoutMs} ms`)),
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

async function* readChunks(response: Response): AsyncGenerator<string> {
  const reader = response.body?.pipeThrough(new TextDecoderStream()).getReader();
  for (let chunk = await reader?.read(); chunk && !chunk.done; chunk = await reader?.read())
    yield chunk.value;
}

async function readText(response: Response, maxBytes: number): Promise<string> {
  let text = "";
  for await (const chunk of readChunks(response)) {
    text += chunk;
    check(text.length <= maxBytes, `the response exceeds ${maxBytes} bytes`);
  }
  return text;
}

async function sendRequest(url: string, init: RequestInit): Promise<Response> {
  const response = await fetch(url, { ...init, redirect: "error" });
  if (!response.ok) throw parseRefusal(await readText(response, MAX_RESPONSE_BYTES), response.status);
  return response;
}

export async function fetchJson<T>(
  url: string,
  init: RequestInit,
  maxBytes = MAX_RESPONSE_BYTES,
): Promise<T> {
  return JSON.parse(await readText(await sendRequest(url, init), maxBytes));
}

/** Yields the JSON of each server-sent event, and throws when the stream fails, ends or misses its heartbeats. */
export async function* readEvents<T>(
  url: string,
  signal: AbortSignal,
  heartbeatTimeoutMs: number,
): AsyncGenerator<T> {
  const attempt = new Attempt(signal);
  let [buffer, name, data] = ["", "", ""];
  try {
    attempt.startTimeout(heartbeatTimeoutMs, "no response");
    for await (const chunk of readChunks(await sendRequest(url, { signal: attempt.signal }))) {
      attempt.stopTimeout();
      const lines = (buffer + chunk).split(/\r?\n/);
      buffer = lines.pop() ?? "";
      for (const line of lines) {
        if (line.startsWith("event:")) name = line.slice("event:".length).trim();
        if (line.startsWith("data:")) data += `${line.slice("data:".length)}\n`;
        if (line !== "") continue;
        if (name === "error") throw parseRefusal(data, 200);
        if (data.trim() !== "") yield JSON.parse(data);
        [name, data] = ["", ""];
      }
      check(
        buffer.length + data.length <= MAX_RESPONSE_BYTES,
        `an event exceeds ${MAX_RESPONSE_BYTES} bytes`,
      );
      attempt.startTimeout(heartbeatTimeoutMs, "no heartbeat");
    }
    throw new Error("the stream ended");
  } finally {
    attempt.close();
  }
}
