// Makes the `fetch` of Node.js resolve names through `lookUpName`.

import type { LookupOptions } from "node:dns";
import { lookUpName } from "./lookup.js";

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

/** Returns the options of `fetch` that select a copy of the global dispatcher with the shared lookup, if there is one. */
export function getDispatcherOptions(): object {
  // Node.js creates the global dispatcher when a class of `fetch` is first used.
  void Response;
  const agent: Agent | undefined = Reflect.get(globalThis, Symbol.for("undici.globalDispatcher.1"));
  if (!agent || !globalThis.process?.getBuiltinModule) return {};
  if (!agents.has(agent)) agents.set(agent, copyAgent(agent));
  const dispatcher = agents.get(agent);
  return dispatcher ? { dispatcher } : {};
}
