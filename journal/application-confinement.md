# Confining the application's child

**Found by** a review of the design, by a model. The child ran as the node's user, so it could read the keys and `control.token`. All validators run the same application, so one flaw
in it yielded t keys.

| Option | Why not, or its cost |
|---|---|
| A separate user | The node would need a privilege to change users, which the shipped unit removes, and every installation a new account |
| A mount namespace that hides the files | It needs user namespaces, which the unit and most containers forbid |
| Landlock, granting only `state_dir` and the system's libraries | It breaks each application with an interpreter or data elsewhere |
| Landlock, restricting only reads | The child could write `confine = false` into `config.toml`, or roll back the vote log |
| **Landlock, granting everything but the node's files** | The child can create no file directly in a directory above those, since a grant there would cover them |

A short-lived thread restricts itself and spawns the child. `pre_exec` would need `unsafe`, and a `fork` of the node's whole address space at each restart.

Landlock does not stop a process with the capabilities that inspect or administer the system, so the thread also drops those. Root can still read a disk's device file.

**A wrong guess.** The first version treated the entries beside the keys as a separate user would see them, and granted those that all may read. An independent test, by a model, had a child
`chmod` a backup and exit, after which its successor read it. With `chmod 0` on the target of a key's link, the path no longer resolved and dropped out of the protected set. Now nothing beside the
keys is granted unless the command names it, a path that cannot be resolved fails the start, and other nodes are looked for at each start of the child. A second test found another node behind a link, and one whose parent directory was unlistable for a moment, so both are protected too.

**A command that names a link.** Links were never resolved, since the child could point one at a backup. One in a directory above a protected path now is: the child can create nothing there.
`child_reads_an_empty_directory_that_the_command_names_by_a_link` shows it.

**A replaced `/etc/resolv.conf` stays unreadable** while the keys are below `/etc`. A rule belongs to an inode, and one for `/etc` covers the keys. Layers of rules only intersect, so none can subtract them. Restarting the child
at each replacement would interrupt the execution for a DHCP lease, and opening files through the supervisor would put the node in the path of every `open`. Neither was built. Keys outside `/etc`, or a link to `/run` as with systemd-resolved, avoid it.

**What remains.** [Modes, limits and sockets](bug-child-kills-node-through-prlimit.md) came later. The child can still change timestamps. Outside the shipped unit it can edit other files of its user, such as a shell's profile. `bench` does not confine, since its keys are temporary.

**Cost.** A kernel with Landlock, a new `SystemCallFilter=` in the unit, and no `sudo` in `command`. The rules are built once for each start of the child.

**Test.** `child_can_neither_read_the_secrets_nor_change_the_node` runs 37 attempts in a node's child.
