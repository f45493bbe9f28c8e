# Evidence of an old log

The floor P+3 and the searches behind it are in `restart-floor.md`. This entry is about the rest of the restart rule.

**Problem.** Only prepare and skip votes showed that a log was old. Restore a copy from height 10 after killing the cluster near height 23, just
after that validator proposed: it resumed and prepared two blocks in one view, although its peers' certificates listed it as a signer of heights
that its log lacked.

## Commit and store certificates count

Evidence must have no false positives. A validator that records its log as lost needs t running peers, so too many wrong records halt the chain
for good. A commit vote of rule 5 cannot conflict with another vote and was therefore not logged, which made a commit certificate ambiguous. It is
now logged like the others, at the cost of a sync. A store vote already followed its sync. So a signature in either certificate that the log does
not explain is exact evidence, and every certificate is checked for it before the chain takes it. Votes up to the root's view are pruned, and
those up to a recorded floor may be absent, so neither counts.

A log of 0.1.0 can lack a vote of rule 5 for a block that was not yet stored. If more than f validators took that for an old disk just after the
upgrade, no t running peers would be left. So while the root has the metadata of 0.1.0, commit votes up to 32 heights above the tip are no evidence.

## The t-1 answers must be simultaneous

While one validator with an old disk collects answers, its peers can get an old disk one after the other, answer low, and recover, each within the
fault bound. It then resumes in a view that ended long ago. The model finds two prepared blocks at n = 7, and it takes f of at least 2.

Each answer now carries a random incarnation, and each round of requests a new nonce. A process that answered before a round and again in it was
running when that round began, and the second path needs t-1 of those for one round. That costs one more round trip. Rounds start on a timer: if t-1
answers started one, fast faulty peers would starve slow correct ones. The first path needs none of this. (Surveys later replaced the rounds: see
`surveys.md`.)

## A floor is recorded only once passed

A floor that binds at once lets one restart and f silent validators halt the chain, since the cluster can then never pass it. It is now recorded when
passed, for a lost log too, together with the whole justification of the next view. With only the highest proof, disk faults in sequence during a run
of skipped views erase one view's proof from every disk, and no proposal is ever valid again. The model finds that deadlock at n = 4 after three disk
faults.

## Catching up erased the evidence

Two of 64,000 random seeds had a validator with an old log fetch the missing heights before a slower peer's answer arrived. That answer's certificate then lay
at or below the root, and its own new store votes hid the old ones, so it resumed and voted twice. The voter now judges evidence against the log as it was
restored, and casts no store vote before the peers have answered.
