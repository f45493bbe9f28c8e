# A leaver follows the chain over the peer network

## The problem

A validator that left the set dropped the transactions that it had accepted, refused its clients, and kept its keys. All three need the new
set's blocks: to see which transactions are final, to serve clients, and to verify a saved certificate. A follower gets those from URLs, but
a roster has only peer addresses, and most validators bind their API to loopback.

## Options

| Option | Result |
|---|---|
| Require `upstreams` of a leaver | Without the key, transactions are lost. The URLs of the new set are not known when the configuration is written. Not built |
| API URLs in the roster | Every validator would need a public API. Not built |
| A second, smaller follower in the protocol, for saved certificates and transactions only | Subscribers and waits on the leaver would end. Not built |
| The follower's four requests over the peer network | Built. The new set admits the previous one anyway |

The serving validator passes each request to its own HTTP API, so the expiry check, the application's check and the limits exist once.
Peer messages can be lost or reordered, so a stream has one outstanding read, and a loss ends it like a broken connection.

## When keys are erased

A saved certificate of a later epoch is not enough. A validator that replays history on an empty disk passes epochs without it, and a faulty
upstream can show their old certificates. So the saved block must also cover a recent nonce, and no running change may list the key.

The transport key stays, because the leaver needs it to serve old validators that lag, also after a restart. It signs no vote or share.

## A validator whose peers have all left

It asks only the peers of its stored epoch, so it never learned of the end of that epoch. While it stores no block, it now asks its configured
upstreams for the next epoch's start. If that verifies, it continues as a follower. The same task fetches a damaged `.epoch` file again.

That needed an edit of the configuration, although the present members were dialling it. So a validator that stores no block and is connected to less than a
quorum now admits up to four unknown callers as guests, and asks them too. It serves them nothing. Without this limit on when, any stranger could hold a connection.

## How long leavers are served

At first only the previous epoch was admitted. In a scenario with three changes, the followers whose upstreams had left two epochs earlier then refused 31% of
all transactions. The latest leavers now stay admitted, as many as the set has members and at least 64.
