# A restart beside a cut link halted exactly t validators (reduced)

**Found by** an independent test of the core, by a model. 0.3.0 has it too.

**Symptom.** Of four validators one is down, and the link between two others is cut. The three finalize. After one end of that link restarts with an intact disk,
it stays `recovering` until the link or the fourth validator returns.

**Cause.** A witness's survey answer counts only once it has sent its evidence that the log is old, and that took the direct link. With up to 16 validators
every peer is a witness, so one cut link between two of three regions also kept a restarted validator out.

**Fix.** From its fourth attempt on, the starter also asks each silent witness that a survey shows running through two random relays: a witness that has responded, and any
running peer. The witness signs the chain, both validators, the nonce and its whole response. The starter verifies that, and then treats the response like a direct one.

| Option | Why not |
|---|---|
| Count the answer after a timeout | The unreachable witness may hold the one vote that shows a rollback. A slip that cost a halt could then fork the chain |
| Relay the evidence unsigned | The relay could remove it |
| Charge relayed requests to the account for requests | A faulty requester could get a correct relay's probes and pulls refused by the witness |
| Relay from the third attempt | That is after 0.8 s, less than a handshake may take. It also changed the trace of seed 94018783, which shows another bug |

**Cost.** Two peer messages, and a budget account. A start whose witnesses respond or are down sends neither. A relay passes on one request in 1.1 s for each requester and witness.
By the prices, f requesters that use all relays can exhaust one witness's account from about 60 validators on. That was not run, and would delay only starts that need a relay.

**Tests.** `restart_beside_a_cut_link_does_not_halt_exactly_t_validators`, and `relayed_evidence.rs` for cut regions, an old log, eight forgeries and a flood.

## The wait for a survey

An independent test of restarts, by a model, then measured halts of 22 to 58 s with 19 validators, of which the starter reached one. The starter also needs a survey whose origin reaches both it
and a quorum, and the origin of flat surveys is drawn from all n validators in each term.

**Fix.** With up to 32 validators, a late starter also asks a random peer that it has reached, and any validator without progress serves. Its pings also go to the peers that are no witnesses.

| Until the starter votes, 8 simulated runs | Median | Worst |
|---|---|---|
| Before | 104 s | 514 s |
| With any origin | 11 s | 117 s |
| Also with the pings | 9 s | 11 s |

**Cost.** While such a set has no progress, a faulty validator can make each of the others begin a flat survey every 1.7 s, within the budget for surveys.

In a larger set, those surveys would cost n connections at each validator. [Routing](bug-one-remaining-link-stalls.md) carries the ordinary surveys instead, beyond 40 [on demand](routes-on-demand.md).

**Tests.** `starter_with_one_link_votes_within_30_s_among_19_validators`, and likewise among 34 and 67.
