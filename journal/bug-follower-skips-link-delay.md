# Followers and joiners replicated across regions without the link's delay

**Found by** an independent test, by a model. Its script is `follower-skips-link-delay`.

**Symptom.** A region that was 400 ms from the quorum, and whose validators were offline, had a full p50 of 30 ms through its joiners. Losing the region improved its clients' figures.

**Cause.** The validators and the emulator delay only the peer protocol. A follower uses HTTP.

**Fix.** Each upstream or archive in another region is reached through a TCP proxy in the harness, which delays both directions and the handshake. Its address follows from the region and the
target, so a host that rejoins finds its configurations valid.

| Rejected on paper | Why |
|---|---|
| Only upstreams of the own region | Real followers survive the loss of their region's validators, and its joiners could never join |
| A development setting in the node | It adds test code to every path by which a node asks an upstream |
| Adding the delay to the recorded times | The harness does not know which upstream a node uses |

**Test.** `follower_of_another_region_has_the_delay_of_the_link`.

**Cost.** One more port on each host. These connections have no jitter, loss or rate limit, and a pause of the harness stalls them. A dead upstream closes the connection instead of refusing it.
