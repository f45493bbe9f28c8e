# Two bridges in different containers paid every transfer twice

Found by an independent test of the clients, by a model. A second bridge in another network namespace opened the same state directory,
and `releases.jsonl` had the nonces 1, 1, 2, 2, 3, 3.

**Cause.** The lock was an abstract Unix socket, whose name belongs to a network namespace and not to the file system.

**Fix.** The bridge holds `flock` on `releases.jsonl`. Node.js has no such call, so the program `flock` takes the lock on an inherited
descriptor. It is a regular file, because FUSE keeps a directory's lock local. The socket stays, since a running bridge of 0.3.0 holds nothing else.
One file for each nonce would need no lock, but the payout and its record would then be two writes.

**Test.** "the state directory is locked through the file system" in `clients/typescript/test/bridge.test.ts`.

**Cost.** The bridge refuses to start without the program `flock`. It used to run unlocked outside Linux.
