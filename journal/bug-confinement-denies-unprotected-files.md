# A child application cannot read a replaced `/etc/resolv.conf`

**Found by** an independent test, by a model, on real processes. **It is open.**

**Cause.** Landlock grants inodes and whole subtrees. With the keys below `/etc`, the child gets each entry of `/etc`, and a file that replaces one is another inode.
A link into `/run`, as systemd-resolved and NetworkManager make it, is not affected.

| Option, all on paper | Why not |
|---|---|
| Grant `/etc` | It covers the keys. Landlock has no rule that denies |
| Hide the keys in a mount namespace | The shipped unit and most containers forbid user namespaces |
| Restart the child when that file is replaced | A tool that updates all hosts would restart all applications together, although few resolve names. One that fails for the file is restarted anyway, and then has it |

**Test.** `child_reads_a_replaced_file_of_a_directory_above_the_keys` is expected to fail.
