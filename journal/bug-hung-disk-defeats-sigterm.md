# A hung disk stopped votes without a log line, and defeated SIGTERM

**Found by** an independent review of the code, by a model, and shown with an `fdatasync` that never returns.

**Cause.** The protocol thread blocks on the full queue of the `log` thread, and handles SIGTERM itself. The exit also joins that thread.

**Fix.** A `watchdog` thread logs a write or sync that has taken 5 s. It ends the process 9.7 s after a stop signal, or after the event loop has
ended, which also covers a final error message that a full pipe blocks. The protocol thread still blocks: it cannot vote anyway, and must not run
ahead of its disk without bound. Its readiness expires by itself.

**Test.** `a_hung_disk_is_logged_and_does_not_prevent_the_exit`.

**Cost.** One thread and its runtime's descriptors. The kernel keeps a process whose thread is in an uninterruptible wait until that ends.
