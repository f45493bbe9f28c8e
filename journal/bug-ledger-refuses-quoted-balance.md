# A quoted balance yielded a chain that never executed

**Found by** an independent test, by a model, with the script `ledger-refuses-quoted-balance`. Every ledger exited in InitChain.

**Cause.** `balance` had to be a JSON integer, while CometBFT's tools write strings.

**Fix.** Any spelling of an exact integer is accepted. No command checks a file beforehand.

**Test.** `balance_is_any_spelling_of_an_exact_integer`.
