# A follower reordered a client when its upstream restarted unnoticed

**Found by** an independent test, by a model, on real processes.

**Symptom.** A follower had accepted transactions 0 to 2. While it was paused or cut off for 1.4 s, its upstream restarted. It then accepted transaction 3, and the chain had 0, 3, 1, 2, in 16 of 19 trials.

**Cause.** A batch has only what its upstream has not answered for. The follower relied on the end of its stream of blocks to show a restart, but a submission could be handled before that.

| Option | Verdict |
|---|---|
| Every batch starts at the oldest pending transaction | Correct, but a busy client's transactions would be sent once for each round trip until they are final |
| Resend after 250 ms without an answer | A batch can be delayed in transit. Kept for upstreams without an id, and now also for the one that serves the blocks |
| **A batch names the process that holds its predecessors** | Built, as the header `tiercert-process`. Another process refuses it, and the follower resends from the oldest without refusing a client |

**Cost.** One header in each direction. A leaver, and a follower of an upstream of 0.5.0, resend their pending transactions after each pause.

The same tester reordered a leaver without any pause: after a later change, one index named different peers for its blocks and for its submissions. The resend after 250 ms covers that.
A leaver that was paused with an open batch still reordered in 6 of 6 trials, since it took the time of reading for that of the answer.
Counting the 250 ms from the start of the batch fixed that, and failed the next test: with an upstream of 0.5.0 that was 300 ms away, every batch repeated the oldest 1 MiB, and a fifth of the submissions got 429.
A timer now watches an open batch, so that a pause of the follower itself makes its answer count as old. With 3,000 to 8,000 clients and an upstream 2 s away, that cost its thread 1.5 to 2.2 times the CPU time.
The next test stalled a leaver's links for 1.5 s, and reordered in 20 of 47 trials. So an answer that takes 1 s counts as old too. `slow_upstream_without_an_id_gets_copies_only_after_a_second` shows both.

Behind a round-robin load balancer, a second test found the order kept, where the build before reordered 219 transactions. With over 1 MiB pending, the follower then sent 16 to 29 times the payload, and lost 35 to 60% of its throughput.

**What remains.** A leaver's batches go to its peers' gateways, whose messages have no such field. A batch that is in transit for the whole of a restart can overtake there, as at an upstream of 0.5.0. So can one after a late answer, if the restart takes under 1 s.
Where every batch takes over 1 s, each repeats the oldest transactions, and the false 429s return. Only a process id in the peer protocol ends this trade.

That tester also saw an idle leaver refuse 748 of 1,100 submissions from 100 simultaneous clients, as with 0.5.0, and none from 24. From reading, it opens up to 1,024 batches, and a gateway admits 32. That is open.

**Tests.** `restarted_upstream_gets_all_again_and_no_client_is_refused`, `answer_that_is_read_late_shows_nothing_about_an_upstream_without_an_id`, `upstream_whose_restart_would_not_show_gets_all_again_after_a_pause` and `batch_for_another_process_is_refused`.
