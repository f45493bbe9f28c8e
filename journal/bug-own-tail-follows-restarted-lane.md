# A source could propose its old tail after it had restarted its lane

**Found by** reading the code, by a model. No run has shown it.

**Cause.** A restart abandons the open batches, and skips sequences so that no tail follows them. Other validators see that gap in the next batch. The source's own store had none until then,
so its own proposal could carry the tail without the abandoned transactions before it.

**Fix.** Its store moves to the next sequence at once.

**Test.** `own_tail_does_not_continue_a_restarted_lane`.
