# A stream on a busy HTTP/2 connection got only heartbeats

**Found by** an independent test of the API fixes, by a model. With 100 downloads on a link of 10 Mbit/s, a stream had no event.

**Cause.** With [one chunk in progress](bug-http2-slow-reader.md), each chunk waits for a turn of all streams. Once that took a second, a heartbeat was always due, and came first.

**Fix.** A due heartbeat shares its chunk with the waiting events, of which a chunk takes up to 6 KiB. Alternating the two was rejected: one event in two turns is slower than the chain.

**Test.** `a_stream_whose_chunks_are_slow_gets_events_between_its_heartbeats` in `crates/api/tests/server/streams.rs`.
