# Refused transfers kept their nonces after a disconnect

**Found by** an independent test, by a model. 30 s after a client had closed its connection, its certified nonce got 400: "the nonce is 20, expected 4096".

**Cause.** That of [the abandoned refusals](bug-abandoned-refusals-starve-checks.md). Even with a reply, the nonce stayed used until the next Commit.

**Fix.** The same. Also, a rejection is not reported while the check state has a transaction that was refused before the request arrived.

**Cost.** After any refusal at a node, its rejections wait for the next Commit, or get 503 after 8 s.

**Test.** `nonce_of_a_refused_transaction_is_not_reported_as_used` in `crates/application/tests/application/submissions.rs`.
