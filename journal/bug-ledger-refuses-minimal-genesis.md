# The manual's minimal genesis yielded a ledger that never executed

**Found by** an independent test, by a model, with the script `ledger-refuses-minimal-genesis`. Every ledger exited in InitChain.

**Cause.** It parsed an absent `app_state` as JSON.

**Fix.** An absent `app_state` means no accounts.

**Test.** `genesis_without_app_state_has_no_accounts`.
