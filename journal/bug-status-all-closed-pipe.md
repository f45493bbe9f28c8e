# `status --all | head` exited with 0 although a validator was silent

Found by an independent test of the clients, by a model.

**Cause.** The line that reported the failure returned `OutputClosed`, which means status 0, before the failures were counted.

**Fix.** The command stops printing, and keeps counting. `verify`, `bench check` and `bench report` already did so.

**Test.** `a_closed_pipe_does_not_hide_a_failed_endpoint` in `crates/cli/tests/client_commands/mock.rs`.

**Cost.** The command waits for every endpoint after its reader has gone.
