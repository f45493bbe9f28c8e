# Payloads of 64 KiB in blocks of 128 KiB got light clients refused

**Found by** an independent test of admission, by a model.

**Symptom.** Three clients offered 640 KiB a second each. Wallets at the same validators got 429 for 8 to 48% of their submissions.

**Cause.** From reading. A block holds one such payload, so a lane advances once in about three blocks, which is longer than a submission waits. A light client had no credit of its own.

**Fix.** The [reserve of credit](../docs/lanes.md#admission) for light clients. On real processes, in one run each, 101 of 480 submissions were refused without it, and none with it.

**Still open.** They wait 5.4 s at the median, as before, and 2.4 s beside the same bytes in small payloads. A proposer takes only a prefix of each lane, which keeps each client's order, so it cannot pass the large payload.

**Test.** `light_client_is_not_refused_while_its_lane_pauses`.
