// Makes the `fetch` of Node.js resolve names through `lookUpName`.

import type { LookupOptions } from "node:dns";
import { lookUpName, retainName } from "./lookup.js";

/** The parts of undici's `Agent` and of its options that matter here. */
interface Agent {
  dispatch: unknown;
}
interface AgentOptions {
  connect?: { lookup?: unknown };
}

/** By the global dispatcher that each is a copy of. */
const agents = new WeakMap<Agent, Agent | undefined>();

/** Returns `undefined` if `agent` has its own way to connect, as a proxy or a mock has. */
function copyAgent(agent: Agent): Agent | undefined {
  const dns = process.getBuiltinModule("node:dns");
  const optionsKey = Object.getOwnPropertySymbols(agent).find((key) => key.description === "options");
  const factoryKey = Object.getOwnPropertySymbols(agent).find((key) => key.description === "factory");
  const isPlain =
    agent.constructor.name === "Agent" && agent.dispatch === Object.getPrototypeOf(agent).dispatch;
  if (!isPlain || !optionsKey || !factoryKey) return undefined;
  const options: AgentOptions = Reflect.get(agent, optionsKey);
  if (typeof options.connect === "function" || options.connect?.lookup) return undefined;
  const lookup = (
    hostname: string,
    lookupOptions: LookupOptions,
    callback: (...result: unknown[]) => void,
  ) => {
    void lookUpName(dns, hostname, lookupOptions).then((result) => callback(...result));
  };
  const factory: unknown = Reflect.get(agent, factoryKey);
  return Reflect.construct(agent.constructor, [
    { ...options, factory, connect: { ...options.connect, lookup } },
  ]);
}

function getGlobalDispatcher(version: 1 | 2): Agent | undefined {
  return Reflect.get(globalThis, Symbol.for(`undici.globalDispatcher.${version}`));
}

/** Since undici 8, the dispatcher of version 1 wraps that of version 2, and the `fetch` of every version accepts it. */
function copyDispatcher(dispatcher: Agent): Agent | undefined {
  const wrapped = dispatcher.constructor.name === "Dispatcher1Wrapper" && getGlobalDispatcher(2);
  if (!wrapped) return copyAgent(dispatcher);
  const copy = copyAgent(wrapped);
  return copy && Reflect.construct(dispatcher.constructor, [copy]);
}

/** Calls `fetch` with a copy of the global dispatcher that has the shared lookup, if there is one. */
export function fetchWithSharedLookup(url: string, options: RequestInit): Promise<Response> {
  // Node.js creates the global dispatcher when a class of `fetch` is first used.
  void Response;
  const dispatcher = getGlobalDispatcher(1);
  if (!dispatcher || !globalThis.process?.getBuiltinModule) return fetch(url, options);
  if (!agents.has(dispatcher)) agents.set(dispatcher, copyDispatcher(dispatcher));
  // It is not enumerable, so a wrapper of `fetch` that copies the options into its own keeps its dispatcher.
  const descriptor = { value: agents.get(dispatcher), writable: true };
  return retainName(
    new URL(url).hostname,
    fetch(url, Object.defineProperty(options, "dispatcher", descriptor)),
  );
}
