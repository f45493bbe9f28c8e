# Fetching lost results

A node without its results log, or one that started from a snapshot, answered 503 for old results for good. A replay needs every block, and takes the
node out of service. Each further loss left one copy less.

## Decisions

These were made by reasoning, and the alternatives were not built.

- **A background scan, not a fetch for each request.** A fetch on demand leaves the last copy alone until a wallet asks, and nodes that all lack a result would
  forward the request in a cycle. The scan reads only the index. A failed read of a client adds its height, which covers damaged and uncertified records.
- **The existing sources.** A validator knows no URL of another, but each peer's gateway relays a stream from its own API. So the protocol has no new message.
- **Only hashed fields travel.** Otherwise a faulty peer could plant events on a node that its operator trusts. A replay replaces a fetched record.
- **The request lists heights.** With a range, a source whose first megabyte the node already has would never reach the missing ones.

## Limits

A block's results above 64 MiB are not fetched. Nothing reads old records unless a client does, so damage inside one stays unnoticed until then. An application
above the certified height still needs its own uncertified results, or must wait until others certify them.
