# A catch-up through a past epoch was reported as a halt

**Found by** an independent test, by a model. A validator of a healthy chain lost its disk after a change, and advised `epoch force` while it fetched the blocks of epoch 0.

**Cause.** The warning took the lack of new views for a halt, and a past epoch has none.

**Fix.** A rising final height counts as progress. While a full certificate shows further blocks, the warning waits 60 s for each.

**Rejected on paper.** No warning at all while a certificate is ahead. After more than f lost disks, a certified block may exist nowhere, and the operators then need the advice.

**Tests.** `catch_up_in_a_past_epoch_is_no_halt`.

**Cost.** In a real halt in which no peer can supply a certified block, the first warning comes after 60 s in place of about 4.
