# The key ceremony: keys, memory and pacing

**Problem.** Going from 500 to 1,000 validators takes 167 dealings. At share width 6 they have 339 MB, which every node must check and add.
Any dealer, receiver or proposer can be faulty, and any can restart.

One validator that deals and is in both sets, in a release build on a loaded 32-core AMD EPYC machine. Each row has three runs of
`ceremony_cost`. Blocks carry 1.25 MB, and a chunk is final in the next block, so the block counts are lower bounds.

| 500 to 1,000 validators | Chain data | Blocks | CPU, public | CPU, private | Peak memory |
|---|---|---|---|---|---|
| Width 1 | 58 MB | 51 | 2.7 to 2.9 s | 0.9 to 1.0 s | 9 MB |
| Width 6 | 339 MB | 278 | 6.6 to 8.7 s | 2.7 to 3.4 s | 24 MB |
| Width 1, 20 absent, 10 invalid polynomials | 58 MB | 224 | 9.1 to 10.5 s | 0.8 to 1.2 s | 9 MB |

The memory excludes the page cache of the temporary file.

## Where the first design was wrong

- **An absent validator of the genesis could never get a share.** It was to publish an encryption key in the chain first. Dealers would either
  wait for it or leave it out. Encryption keys are now in G2, and a validator without one receives under its vote key. That also removes the
  publication step. A complaint then reveals the vote secret times the dealer's ephemeral key. The dealer has proved that it knows that key's
  secret, so it could compute the same point.
- **One challenge for the degree check is too few.** Faulty dealers choose which of their dealings remain, by complaining about each other. With 333
  of them there are more subsets than challenges. Each check now derives its challenge from exactly the dealings that it sums.
- **Excluding one dealer per bisection costs f bisections.** One bisection now examines both halves, and finds all invalid dealings.
- **A dealer can make an absent validator's share key the identity,** since it need not know a value that nobody checks. The change then fails
  before any mask is sent.
- **A replaced change is exposed from the start of the mask step,** and not from its first final mask. A proposer can collect t masks and include none.

## Choices

| Question | Options | Choice |
|---|---|---|
| Where dealings wait for complaints | Memory needs the chain data's size, and 898 MB for a later change among 1,000 | At first a temporary file, and now [the blocks themselves](ceremony-pacing.md#each-dealing-was-stored-twice). Each read is checked against the manifest |
| Who signs a chunk | Transport keys are cheapest, but f+1 leaked ones would then reveal the group secret. A BLS signature on each of 10,000 fragments would take about 11 s of pairings | A Schnorr signature of the vote key on each message, and hashes for the fragments |
| When a change's content is published | With the first approval, any validator could add megabytes to the chain | After t approvals of its digest |
| How many dealers send at once | All of them offer 339 MB to a proposer that takes 1.25 MB | A window of 16 MiB. Each completion or timeout asks the next |
| Who verifies a roster's proofs | Every node, at about 2 ms a joiner | The approvers, of whom f+1 are correct |

## The wait for complaints

With any absentee, the freeze waited for f+1 distinct proposers: 167 of the 224 blocks above. On real processes that step took 17 s from 100 to 200
validators, and 44 s from 250 to 500. From 500 to 1,000 it alone needs 84 s of the 120 s goal.

The wait guarantees that a correct proposer can include each complaint. A censored complainer gets no share, like an absent validator, and secrecy is not
affected. The default `min_attestations` accepts f'/4 of those anyway. So with at most f'/8 silent parties the freeze now waits for 32 proposers, or 16 s.
Harm then needs 32 faulty proposers in a row, and leaves 7/8 of the new set's margin. Sets of up to 96 validators wait as before.

## The default waits for all

The default of n' - f'/4 attestations was unsafe. One faulty dealer denies the absent members their shares, f' faulty attesters withhold theirs, and fewer than t' remain.
Since t' + f' = n', one absent member is enough. No later repair exists: the correct holders are too few to rebuild a share, and the chain stops 8 heights later.
Publishing the absent shares breaks the rule that no used share is public, and verifiable encryption would be a new primitive.

So new shares need all n' attestations by default. A lower `min_attestations` is the operators' choice, and `propose` and `approve` print the faults that it still tolerates.
The shorter wait above cannot exceed that choice: a censored member does not attest, and so counts against `min_attestations`.
