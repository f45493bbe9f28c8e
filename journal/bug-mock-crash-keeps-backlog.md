# A test of the application's restore failed now and then

**Found by** CI: `wrong_state_is_refused_until_it_is_restored` timed out at its second divergence.

**Cause.** A node that waits for a restart of its application waits until all four connections are closed. The mock's crash closed only those that it had accepted. A handshake that diverges
uses one connection, so the test could crash the mock while the fourth was still in the listener's backlog. The next "process" accepted that one, and it stayed open. The kernel resets such a connection when a real process dies.

**Fix.** The mock accepts under its lock, and a crash empties the backlog. That covers every test which restarts it.

**Test.** With 300 ms of delay before the fourth `accept`, the old mock gave CI's exact failure. No assertion changed.
