# A signal makes a child application's `chmod` fail

**Found by** an independent test, by a model, on real processes. It is a cost of [the supervisor](bug-child-kills-node-through-prlimit.md), and **is only narrowed.**

**Symptom.** Four Python applications copied 300 files for each block, with a timer signal every 100 ms. At a load average of 300 they exited 30 times in 20 s with `InterruptedError`. None did under 0.5.0.

**Cause.** A call that waits for the supervisor is interruptible. Python installs its handlers without `SA_RESTART`, and does not repeat `chmod`.

**Attempt.** The call is now interruptible only until the supervisor receives it, and that thread wakes on the caller's core. The same run then had 10 exits. The kernel offers nothing for the time before.

**Decision.** The supervisor stays. Without it a hostile application can make the keys readable for the host's other users, whereas this failure only restarts an application, and the node checks its state.
The manual names the remedies: `SA_RESTART`, a retry, or a separate user with `confine = false`.

**An interrupted call changed another file.** The child had reused the descriptor before the supervisor opened it, in about 1 of 60 interrupted calls. The supervisor now checks that the caller still waits.
Only the tester's script shows that race.

**Two smaller finds** of that test are fixed: `chmod` of `/dev/fd/N` meant the node's descriptor, and a file that the command names in a list with `:` or `,` was denied.
`child_changes_only_the_modes_of_its_own_files` and `empty_directory_beside_the_nodes_is_private_unless_the_command_names_it` show them.

**Open.** `chmod` fails in a child that has made itself non-dumpable, and `fchmod` for a file whose first name was removed while another remains. A path that is attached to a short option, or is relative to a script's `cd`, does not count as named.
