# A proxy's connection was closed because its link stayed full

**Found by** an independent test of the API fixes, by a model. Every client read at once, and still the connection was closed for its memory.

**Cause.** Ended streams and received frames were released only when nothing was left to write, which never happens on a full link. [Charging more frames](bug-http2-invalid-urls.md) made that quicker.

**Fix.** Each written frame releases one of them, and window updates are not charged. Waiting for a number of written bytes was rejected on paper: with thousands of open streams,
the charges would outgrow the wait.

**Test.** `a_connection_whose_socket_is_always_full_is_not_charged_for_its_past` in `crates/api/tests/server/shared_connections.rs`.
