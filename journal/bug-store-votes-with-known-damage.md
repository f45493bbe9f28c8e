# Store votes continued for up to 2 s after damage was known

**Found by** an independent test of storage, by a model: 3 saved certificates were signed while a height got 503.

**Cause.** A failed read only changed the reader's catalog. The protocol heard of it when the `history` thread next woke. A restart forgot it.

**Fix.** The event loop takes newly damaged heights from the reader before each step of the protocol, which also withholds a store vote whose
sync was under way. The input adds heights instead of replacing the set, so its cost does not grow with the damage. The scrub stores the damaged
heights, and a start reads them and those of missing segments before the validator runs.

The first version read both within one limit of 64 MiB. An independent test by a model showed that gaps repaired long before used that up, and
hid the known damage. So known damage has no limit, and a gap is read only when it is new.

A transient error on all validators would then pause store votes for good, since no validator serves a height that it counts as damaged. So
the scrub reads damaged heights again, and hands a readable one to the protocol as a peer would.

**Tests.** `store_votes_pause_from_the_detection_of_damage_until_the_block_is_readable_again`, `missing_or_empty_segment_is_known_at_the_start`,
`store_vote_is_withheld_if_damage_is_found_during_its_sync`.

**Cost.** One uncontended lock in each iteration of the event loop. Damage from the last 2 s before a crash is forgotten until it is read again.
