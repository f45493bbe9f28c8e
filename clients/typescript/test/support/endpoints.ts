// HTTP servers on loopback, and a client of them.

import { once } from "node:events";
import { createServer, type RequestListener } from "node:http";
import type { AddressInfo } from "node:net";
import type { TestContext } from "node:test";
import { Client, type ClientOptions } from "../../src/index.js";
import { vectors } from "./fixtures.js";

/** Timeouts that no test reaches. Each test shortens only the one that it exercises. */
const LONG_TIMEOUTS = {
  requestTimeoutMs: 60_000,
  probeDelayMs: 60_000,
  heartbeatTimeoutMs: 60_000,
  maxStreamLagMs: 60_000,
};

export async function startServer(context: TestContext, handler: RequestListener): Promise<string> {
  const server = createServer(handler).listen(0, "127.0.0.1");
  await once(server, "listening");
  context.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

/** `errors` receives the cause of each failover. */
export async function startEndpoints(
  context: TestContext,
  handlers: RequestListener[],
  options: ClientOptions = {},
  genesis = vectors.genesis,
) {
  const endpoints = await Promise.all(handlers.map((handler) => startServer(context, handler)));
  const errors: string[] = [];
  const onFailover = (_: string, error: unknown) => errors.push(String(error));
  return {
    client: new Client(genesis, endpoints, { ...LONG_TIMEOUTS, ...options, onFailover }),
    endpoints,
    errors,
  };
}

export function serveJson(value: unknown, status = 200): RequestListener {
  return (_, response) => response.writeHead(status).end(JSON.stringify(value));
}

export function serveRefusal(status: number, code: string, message = "mock"): RequestListener {
  return serveJson({ error: { code, message } }, status);
}
