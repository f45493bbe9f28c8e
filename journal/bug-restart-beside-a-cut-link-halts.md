# A restart beside a cut link halted exactly t validators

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
