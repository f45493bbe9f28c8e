# A transport key could not be replaced after the loss of the data directory

**Found by** an independent test, by a model. The validator ran as a ready follower with its new key, and the change waited for its attestation for good.

**Cause.** An attestation needs a current vote log. A log recovers only among peers, which refuse the new key before the change.

**Fix.** A follower attests once a final block covers one of its nonces. It then enters the next epoch as its first process, which needs no earlier log. The log stays marked as lost in the present epoch, where clearing it could permit a double vote.

**Tests.** `validator_with_an_empty_disk_attests_for_its_new_transport_key`.

**Cost.** If that node is down during the handover, it recovers from its peers like any validator with a lost log, and counts among the f until then.
