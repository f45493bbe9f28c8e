# A replaced approval still counted, and started the withdrawn change

**Found by** an independent test, by a model. During a halt, three of five operators replaced their approval, each with exit status 0. The chain later got the first approvals, and removed a validator that was to stay, which erased its key.

**Cause.** Both changes had one sequence number, because only final approvals counted for it. The pool kept the first chunk with that id, and the node dropped the second approval without a log line.

**Fix.** A node refuses another change unless its sequence number exceeds that of the stored approval, and its `next_sequence` counts that approval. A pool drops an approval for a later one of the same validator.
A command that replaces an approval succeeds only once the new one is final. It fails if the earlier change starts first. The node judges a command only after it has applied its newest block, and logs an approval that ends without counting.

**Rejected on paper.** The suggested fix, a higher sequence number alone. A chunk that has left the node cannot be recalled, so after a halt the old approvals can reach a block first, and one more approval starts the change.
Waiting for every approval: an operator could then not approve during a halt.

**A second case,** from another independent test by a model. A validator with an empty disk and no peer knew of no earlier approval, and confirmed one with a used sequence number. The command now also waits while the vote log is lost or a copy. Requiring a confirmed log was too strict: a first approval then failed in a halt soon after a start.

**Tests.** `replacing_approval_succeeds_only_once_it_is_final`.

**Cost.** A replacing command takes a few blocks longer. In a halt it fails after 32 block intervals, within 10 to 100 s, and the node goes on publishing. A first approval is confirmed at once, as before.
