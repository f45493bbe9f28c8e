# Unfinished handshakes delayed incoming peer connections

**Found by** a review of the documents, by a model: `docs/network.md` stated it as a limit.

**Cause.** At the limit of unauthenticated connections, one with a ClientHello is closed only after 2 s, and accepting pauses until then. A
ClientHello needs no key. So one host could fill the kernel's backlog, and a validator's dial timed out behind it.

**Fix.** At that limit, the source address with the most handshakes loses its oldest at once, if it has more than twice as many as the
largest host of the genesis has validators. An IPv6 /64 is one source. A fixed limit for each address was rejected: hundreds of validators may share a host,
and must wait in the backlog instead of displacing each other.

**Tests.** `unfinished_handshakes_of_one_source_lock_nobody_out` in `crates/network/tests/transport/limits.rs`.

**Open.** Many addresses together still cause the delay, as `unfinished_handshakes_of_many_sources_lock_nobody_out` shows, which is expected
to fail. So does one address if a host has 256 validators or more. Telling those dials from a validator's takes a credential in the ClientHello.

**Cost.** Validators that have their own addresses, but dial from one translated address, are redialled instead of queued if over 512 dial at once.
