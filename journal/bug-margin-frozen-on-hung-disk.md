# A validator with a hung disk served a frozen quorum margin

**Found by** an independent test of the core, by a model. It reported 1 when the truth was -1, 21 s after two further kills. It was not `ready`, so no alert read that value.

**Cause.** The protocol thread blocks behind a full log queue, and only its readiness expired.

**Fix.** The API reports a negative margin once that thread has published nothing for 10 s, unless the validator is still `ready`.
A shorter time was rejected: on a halted chain of 1,000 validators, the surveys are 8.3 s apart.

**Test.** `the_quorum_margin_expires_without_the_protocol_thread`.

**Still open.** For those 10 s the old value remains. `down_validators` stays as it was, so the finder's script still fails, now with a margin of -1.
`the_down_validators_expire_without_the_protocol_thread` is expected to fail.
