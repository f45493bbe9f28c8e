# The report called a halted handover a success, and counted followers as offline validators

**Found by** an independent test, by a model, on real runs. Its scripts are `halted-change-reported-as-done` and `offline-count-includes-followers`.

**Symptom.** "4 validators became 8" for a set that never had a block. The published doubling had "4% offline" for 2%. "Missed limits" named no limit.

**Cause.** An epoch's proof was taken for its start, and a fault's targets were counted whatever their kind.

**Fix.** An epoch without an observed block is said to have none, and the page says when its rounds cover only a part of a change. The summary counts the targets in the genesis. Older summaries lack that count, so theirs is scaled by the share of the genesis in the largest set. Each limit has words and a unit, and the peak load a section.

**Test.** `handover_without_a_block_of_the_new_set_is_no_success`, `offline_followers_do_not_count_against_a_quorum` and `peak_load_has_a_section_with_its_limits`.
