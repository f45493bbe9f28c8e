# A request for a snapshot chunk killed the application

**Found by** an independent test, by a model.

**Symptom.** `GET /v1/snapshots/9223372036854775808/1/0` made a tower-abci application close its connection. The node then restarted it, with a growing delay.

**Cause.** The route passed any arguments on, and a failure of any of the four connections restarted the application.

**Fix.** Only a chunk of a listed snapshot is loaded. A failure of the query or snapshot connection now ends only that connection, so a query that raises an exception restarts nothing
either. After an exception the connection is kept if it still works, since some applications exit when one closes. Clients take turns on both, since one with 256 calls got all others refused.

**Cost.** One ListSnapshots call for each chunk.

**Test.** `only_a_chunk_of_a_listed_snapshot_is_loaded`, `failed_query_or_snapshot_call_restarts_nothing`, `heavy_client_neither_displaces_nor_precedes_a_light_one`.
