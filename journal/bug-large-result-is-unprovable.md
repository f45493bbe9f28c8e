# No client could prove a result with more than about 520 KB of `data`

**Found by** an independent test, by a model: `submit --result` blamed every correct node.

**Cause.** Both clients limited a result and a query's answer to 1 MiB of JSON.

**Fix.** They accept 32 MiB of data. All but hexadecimal digits keeps the limit of 1 MiB, because other JSON takes many times its size to parse.

**Open.** An application may return 2 GiB. A client cannot accept that from an untrusted endpoint, and a proof with the digest in place of the data would change its type in both clients.

**Test.** `only_hexadecimal_data_may_take_a_response_above_a_mebibyte`, and its TypeScript counterpart.
