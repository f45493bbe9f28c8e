// Makes the `fetch` of Node.js resolve the names of endpoints through `lookUpName`.
//
// `fetch` has no option for that, but its sockets call `dns.lookup` in the asynchronous context of the request.

import type { AsyncLocalStorage } from "node:async_hooks";
import { lookUpName, retainName } from "./lookup.js";

/** Holds the host name of the client's request, in the context of that request. */
let requestHostname: AsyncLocalStorage<string> | undefined;

/** Wraps `dns.lookup`, which is unchanged for other names and outside the contexts of the returned storage. */
function installHook(): AsyncLocalStorage<string> {
  const storage = new (process.getBuiltinModule("node:async_hooks").AsyncLocalStorage)<string>();
  const dns = process.getBuiltinModule("node:dns");
  const originalDns = { ...dns };
  const hook = new Proxy(dns.lookup, {
    apply(lookup, receiver, parameters) {
      const [hostname, options, callback] = parameters;
      if (!hostname || hostname !== storage.getStore() || typeof callback !== "function")
        return Reflect.apply(lookup, receiver, parameters);
      void lookUpName(originalDns, hostname, options).then((result) => callback(...result));
    },
  });
  Reflect.set(dns, "lookup", hook);
  return storage;
}

/** Calls `fetch`. Under Node.js, its new connections to the host of `url` use the shared lookup. */
export function fetchWithSharedLookup(url: string, options: RequestInit): Promise<Response> {
  if (!globalThis.process?.getBuiltinModule) return fetch(url, options);
  requestHostname ??= installHook();
  const { hostname } = new URL(url);
  return retainName(
    hostname,
    requestHostname.run(hostname, () => fetch(url, options)),
  );
}
