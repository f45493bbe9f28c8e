# Unfinished handshakes delayed incoming peer connections

**Found by** a review of the documents, by a model: `docs/network.md` stated it as a limit.

**Cause.** At the limit of unauthenticated connections, one with a ClientHello is closed only after 2 s, and accepting pauses until then. A
ClientHello needs no key. So one host could fill the kernel's backlog, and a validator's dial timed out behind it.

**Fix.** At that limit, the source address with the most handshakes loses its oldest at once, if it has more than twice as many as the
largest host of the genesis has validators. An IPv6 /64 is one source. A fixed limit for each address was rejected: hundreds of validators may share a host,
and must wait in the backlog instead of displacing each other.

That left many addresses together. So next the oldest handshake gives way whose source is not known as a validator's: from the genesis, a name lookup or its latest connection.

**Tests.** The three `unfinished_handshakes_*` in `crates/network/tests/transport/limits.rs`.

**Limit.** Faulty validators can still hold handshakes from their own addresses, which fills the limit of 512 if they have 256 addresses, or fewer where hosts are shared. Only a credential in the ClientHello would tell those
from correct ones. A flood also displaces a dial from an unknown address if 512 connections arrive within its round trip.

**Cost.** Validators that dial from translated addresses are redialled instead of queued if over 512 dial at once for the first time.
