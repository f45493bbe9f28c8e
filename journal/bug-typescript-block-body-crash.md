# One endpoint's block body killed or blocked the TypeScript client

Found by an independent test of the clients, by a model. 80 MiB of nested objects exhausted the heap, and one object with 9,000,000 keys
blocked the event loop for over 120 s.

**Cause.** `JSON.parse` received the text before any check of its shape.

**Fix.** One linear pass removes every well-formed transaction, and at most 64 KiB may remain. Limits on depth and on the number of objects
were rejected: a million objects with numeric or distinct keys pass them. The outcome search also authenticates a header before it hashes
the body, since a forged header could claim millions of transactions.

**Tests.** "a block of another shape is not parsed" and "a large block may have any spacing, key order and spelling" in
`clients/typescript/test/failover.test.ts`.

**Cost.** One more pass over each block. A further field in the API's transactions would need a new client.
