# `set-address` moved another validator on a node that had missed a change

**Found by** the fix of [the same mistake on an empty disk](bug-set-address-on-empty-disk.md), which left it open. The command exited with 0.

**Cause.** `--index` refers to the stored epoch, and no file shows a change that happened while the node was stopped.

| Option | Verdict |
|---|---|
| Demand `--epoch` on every stopped node | Safe, but the procedure of 0.5.0 for a halted chain would fail |
| Store the index and the time, and resolve them once the node has caught up | The command has by then moved a listener in `config.toml`, or omitted that |
| Ask the peers | Chosen. Each connection already begins with the epoch of both ends, also in 0.5.0 |

**Fix.** Without `--epoch`, the command fails if a peer or an upstream is in a later epoch. A running node reports what its connections show, since a second process with its transport key would raise an alert.
For a stopped one, the command dials up to 32 members of the stored epoch with that key.

**Cost.** It waits up to 5 s for silent peers, and as long for silent upstreams. A faulty peer can claim a later epoch, and so force `--epoch`.

**What remains.** If no peer and no upstream answers, a missed change looks like a halt of all validators. The command then trusts the stored epoch, and prints it with the old address.

**Tests.** `stopped_validator_that_has_missed_a_change_needs_the_epoch`. [The random procedures](random-procedures.md) check whom each command has moved.

**A regression.** An independent test, by a model, found that the command dialed with the key of a running node of 0.5.0, which does not know the request. It now dials only while no process holds the data directory. Only that test's script shows it.
