# A follower without a running upstream had to have every result

**Found by** an independent test of an earlier fix, by a model. Its script is `follower-without-upstreams-must-agree`.

**Symptom.** The faults killed the three upstreams of a follower for good. The run was unverified, although the cluster was correct.

**Cause.** Whether a node should serve depended only on its side of each partition.

**Fix.** The plan has the upstreams of each follower and joiner, from the code that writes their configurations. Such a node should serve, and catch up, only if one of them should serve.

**Tests.** `follower_must_catch_up_unless_all_its_upstreams_are_down`.
