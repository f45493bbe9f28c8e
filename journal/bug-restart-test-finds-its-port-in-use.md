# A test of a restart found its port in use

Found by a run of `.ci/run`: `a_restarted_peer_gets_a_new_path_and_its_messages_are_no_duplicates` failed once with `AddrInUse`.

**Cause,** from the code. The port is reserved, so no other socket can take it. But other tests of that executable start child processes, and a child holds a copy of every
descriptor until its `exec`. A listener that is closed at that moment stays open, and the test binds its port again at once.

**Fix.** The test runs in a process of its own, as the other tests there that bind a port again already do. Its steps and assertions are unchanged.

**Rejected.** Retrying the bind would also hide a listener that the product leaks.

**Cost.** One more process.
