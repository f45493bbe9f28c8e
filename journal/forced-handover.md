# The forced handover appends a last block

## The problem

More than f lost vote logs halted a chain for good. The first design let t operators sign a statement that made the highest reported block
the last of its epoch. Both clients got a second kind of handover evidence for it.

## Options

| | Sign the reported block as the last | Append an empty last block (chosen) |
|---|---|---|
| An epoch without a block | Cannot end: the evidence needs a header of that epoch. That is the state after a regular last block with more than f lost logs | Ends like any other |
| A validator that catches up | Cannot see that an unmarked block ended the epoch, so the evidence needs new peer messages | Sees a last block |
| Clients, followers, the contract | A second rule, under which t vote keys replace the group key without a full certificate | Nothing new. That rule was removed |
| Approvals | A fourth step distributes the t signatures | Votes in the overlay, which repeats them after a restart |
| A lost group secret | A setup chain supplies a new key | Not covered. It takes the loss of more than f dealt shares, since other shares follow from the vote keys |

A report names its block by the header and the metadata. The body is not in the file: a correct reporter has logged it with its prepare vote, and serves it to
the ordinary fetch of final blocks. The last block carries the addresses and parameters, because an operator may have edited those in one genesis.

## What failed

| Guess | Flaw | Rule |
|---|---|---|
| An approval is a commit vote | For a proposed last block it adds to earlier commit votes. One approval then finalizes that block while t others approve another statement (`approve-by-commit-vote`) | A close vote in view 0 |
| A logged nonce in the statement clears the marks | A copy of the reported log has that nonce and lacks the votes of the next epoch (`nonce-of-copy`). So does the sealed segment after the loss of the active one, and a lost log was never compared with the floor file | The report turns a copy into a lost log. Any later copy or loss voids the nonce, and so does a later epoch in the floor file |
| A log that is neither lost nor a copy is current | A damaged tip takes its commit votes with it, and leaves only a floor | Every view above the reported block, up to the floor and the last commit vote, needs a skip proof |
| The reporters need to be current only when they report | The model found a fork at n = 4 with two disk faults. A lost validator enters and stops counting among the f, but its old commit vote exists. A reporter is then rolled back undetected, resumes in the old epoch, and completes that quorum (`rollback-after-report`) | An assumption. A report begins a segment, so the floor file detects the rollback unless it is rolled back too |
| An approval has the window of a commit vote | A validator that lacked the reported blocks dropped its own approval, and nothing permitted it again | It is sent until the block is final |

The names are values of `tiercert-sim model handover --forced --weakening`.

## Two statements

A validator votes for one last block in an epoch. At first it voted as soon as its operator approved, so two statements with more than f approvals each halted the epoch for good.
Running `propose` again after a late report was enough to get two.

| Option | Flaw |
|---|---|
| Withdraw a vote, or report again and choose | With f double voters, either block of an even split may already be final |
| Each report names one proposer, who signs one statement | One faulty proposer still splits the operators |
| Operators exchange a second file before they approve | One more manual step for each operator |
| Rounds with locks, as in Tendermint | Complete, but safety would rest on locks in logs that are lost here |
| Validators exchange the operators' choices, and vote once t agree (chosen) | See below |

An *endorsement* is unsigned, repeated to all peers and replaceable, so the voting rule and its model are unchanged. It ends with the report's nonce: a restored copy may hold
one that its operator has replaced. Faulty validators could still split the votes, which [confirmations](bug-faulty-validators-split-forced-handover.md) now prevent.

## Measured

In the simulator, one seed each, from the first report until every validator has saved a new block. Exactly t report and approve at once.

| Validators | Lost disks | Time |
|---|---|---|
| 4 | 2 | 2.6 s |
| 10 | 4, 6 | 3.4, 2.9 s |
| 40 | 14 | 3.9 s |
| 100 | 34 | 4.9 s |

Real processes were run with 10 validators only.

## Open

- A lost group secret cannot be replaced. The first design took a new key from a setup chain, and every client would need a second rule for that.
- A reporter's status shows `recovering`, and only its log names the forced handover.
