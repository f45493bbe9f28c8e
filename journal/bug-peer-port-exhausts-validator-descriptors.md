# Unfinished handshakes made a validator with many clients exit

**Found by** an independent test, by a model. With 1,024 descriptors, 850 subscribers and 200 connections that sent one byte to the peer port, the log could not open its next segment.

**Cause.** The API gave clients all but 2n + 128 descriptors, and the peer network allowed itself a quarter of the same limit. The gateway's 128 connections to the node's own API were in no account.

**Fix.** `api/src/descriptors.rs` divides the limit once, among clients, the peer network, the gateway and forwards. The network has 2n + 16, and a quarter of what `max_connections` leaves.
Handshakes get what the peers' connections leave of that, and a dial closes one if it must. A fixed share for handshakes would have refused clients within the documented sizing, or slowed the start of a large set.

**Cost.** At the least sizing, a validator holds about n + 16 handshakes and 32 requests of peers at once. A follower's forwards get half of the spare descriptors, where they had all.

**Limits.** Each leaver's four reserved requests are beyond the gateway's share. Files have a reserve of 48 descriptors, and no limit.

**Tests.** `clients_and_unfinished_handshakes_leave_descriptors_for_the_log` and `sockets_leave_descriptors_for_files_and_refusals`.
