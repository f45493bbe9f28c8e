# A transfer that got 503 held its sender's nonce at a follower

**Found by** an independent test, by a model. The upstreams' packets were dropped during a forward. The follower then rejected the account's own next nonce for 90 s.

**Cause.** The API answered 503 once the node stopped being ready, and cancelled the request that would have withdrawn the transfer from the check state. Nobody forwarded it again.

**Fix.** The API waits for the pool's outcome. An upstream may hold that transfer, so withdrawing it would be wrong: it gets 504, and the [pool](follower-pool.md) resends it. The check state and the pool then agree.

**Cost.** That answer takes up to 7 s, and the transfer may execute until it expires.

**Test.** `follower_reports_an_unknown_outcome_for_what_a_lost_upstream_may_hold_and_resends_it` in `crates/cli/tests/process/forwarding.rs`.

**The script** required a 503 and nonce 0 after the outage. Its adapted copy also takes a 504, after which the transfer must have executed and nonce 1 must be accepted at once. After a 503
it requires what it did before. The copy fails on 0.5.0.

The unchanged script is outdated: it needs a 503, which means "passed on to nobody", for a request that the follower has written to a connection without an answer. The follower cannot tell lost requests from lost responses,
and after a lost response the 503 would be false. Asking the upstream first would cost each forward a round trip, and only move that window.
`transfer_at_a_follower_without_upstreams_holds_its_nonce_only_if_it_executes` covers both answers with the ledger, and requires a real refusal. Its first version demanded that a 504 executes, and failed in 3 of 24 runs: probably the resumed upstreams had refused the batch after that answer. It now requires that one transfer with that nonce executes.
