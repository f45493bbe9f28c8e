# A chunk that took 24 to 30 s made `sync-state` fail every time

**Found by** an independent test, by a model, with one correct source.

**Cause.** The abandoned chunk of the first round still occupied the source's application, and the later rounds' lists had the general timeout of 10 s.

**Fix.** A list has the timeout of a chunk, which exceeds the node's wait for its application.

Reading showed two more faults. If all sources refused their lists for 2 s, the command copied every block: the last round now retries for 20 s. And it took an application that reports `initial_height` less one for one that has executed a block.

**Test.** `a_list_of_snapshots_outlasts_the_request_timeout`, and for the refusals `no_single_endpoint_keeps_the_application_from_a_snapshot_or_leaves_it_a_part_of_one`. The initial height has none.
