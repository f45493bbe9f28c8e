# One address with all connections, or a few slow readers, gave a light client 429

**Found by** reading the code, by a model.

**Cause.** Streams and waits together may exceed `max_connections`, and only idle or stalled connections gave way. Likewise an unread response gave way only to a client with less, or to a smaller response, so two addresses could keep the rest from a result of 6 MiB.

**Fix.** A request above the limit takes the slot of the latest request of the client with the most connections, if that then still has more. The request decides, and not the socket, because only its header names a client behind a proxy.
A reader that is 1 s behind 1 MB/s gives way, [unless it is much lighter](bug-heavy-reader-cuts-slow-light-reader.md). The one that has read the most is exempt, or honest readers on slow links would end each other for ever.

**Cost.** One pass over the connections, which a refused client causes at most every 100 ms. The displaced request has an unknown outcome. Readers of 1 MB/s can still hold the limit for 6 s, as can new responses for their first second.

**Test.** `light_client_displaces_busy_connections_of_one_that_has_all` and `slow_reader_gives_way_to_a_response_of_its_size_unless_it_has_read_the_most`.
