# A leaver kept keys that it could erase

**Found by** an independent test, by a model, in two cases.

| Case | Cause | Fix | Test |
|---|---|---|---|
| An erasure had failed on read-only files, and the restarted leaver reached no peer. It erased and logged nothing | Only a synced node decided again, although a record showed the decision | A start erases if the record names the vote key, and the stored epochs show that it has left | `leaver_without_peers_repeats_an_erasure_that_failed` |
| `share.key` lay beside the keys of a node from `init --without-share`. The log said that it was erased | Only configured paths were erased | That file is erased if the genesis gives its index to this vote key | `erasure_covers_an_own_share_that_the_configuration_does_not_list` |

The record alone does not suffice: with 0.5.0, a key whose erasure had failed could be listed again.
