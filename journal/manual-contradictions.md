# The manual's contradictions, and the limits that it had dropped

A model listed the promises of 0.5.0. It found twelve pairs of statements that contradict each other, and five groups of limits that a shorter manual had lost since 0.4.0.
The rule was to keep the stronger statement unless it cannot hold. Each value was read from the code again, and not copied from the old manual.

## Contradictions

| The stronger statement | The other | Settled |
|---|---|---|
| X1. A leaver erases its keys | The unit makes them read-only | Holds: [the unit was fixed](bug-unit-prevents-key-erasure.md) |
| X2. The chain id covers all but addresses and parameters | It omits `skip_heights` and `max_block_gas` too | Cannot hold: operators edit both on a running chain, and covering them would change every chain id. The manual lists them |
| X3. Only a faulty proposer reorders | So does a faulty source | Cannot hold: a source builds the batches, and nobody signs a client's order. Both pages name both |
| X4. No application can fork finality | The child reads the keys | Holds: [the child is confined](application-confinement.md). P6 now tells an application's answers, which cannot delay finality either, from a compromised child |
| X5. A forced handover ends the halt | Faulty validators can stall it | Holds since [their fix](bug-faulty-validators-split-forced-handover.md). Like all progress it needs bounded delays, and it needs validators above 0.5.0. The promise says so |
| X6. A follower needs no backup | With pruning it needs `sync-state`, and an archive may have the last copy | Holds for a follower, given an archive or `sync-state`. It cannot hold for all archives at once, of which the page warns |
| X7. An overload never delays accepted transactions | They expire | Holds for a steady capacity since [its fix](bug-overload-expires-accepted.md). No admission can foresee a loss of capacity, so the page states that condition |
| X8. Lanes double a link's payload, and a faulty region cannot limit blocks | 25% became 39 to 47%, and a source can congest links | The measurement stands, so the changelog must give it |
| X9. CPU time rose by at most a quarter | Other cases had 33% and 92% | Likewise |
| X10. Never stop after a failed `drain` | Do so while results are overdue | No trial can succeed then, as in a halt. Both pages name that exception, and advise to restart only the applications |
| X11. Every client's verifier uses `blst` | Only Rust's does | The purpose holds: no client uses tiercert's own arithmetic. TypeScript uses `@noble/curves` |
| X12. The report has every run | Some quoted runs are not committed | Only committed runs may be quoted |

## Dropped limits

| Group | Now in | Changed since 0.4.0 |
|---|---|---|
| W6. The backlog, the vote windows, the CPU budgets, the view timeouts, each queue | `protocol.md`, `network.md` | Transfers also get four times the chain's rate. The formula by which timeouts grow stays in the code |
| W7. The clients' timeouts, failover and response sizes, 2^53, the commands' input limits | `clients.md`, `commands.md` | A frozen endpoint costs 0.4 s, or 0.9 s without a token of the retry budget. Results and epochs have their own sizes |
| W8. 503 for a damaged height, health and metrics above the connection limit, `EventSource`, `/v1/development` and web pages | `http-api.md` | Nothing |
| W9. Mode 0600, SIGHUP, the checks of `init`, old blocks after a lower `max_block_bytes`, the bridge and another chain | `cryptography.md`, `operations.md`, `clients.md` | Nothing |
| W10. The check's halt and outage bounds, resource checks, a paused harness, the confidence bound | `benchmarking.md`, `report.md` | Nothing |

## Two gaps beside them

The joiner's commands omitted `--data-dir`, so its blocks went beside its keys. The 404 for a block that is never executed had no test, which is now part of
`diverged_nodes_serve_no_result_of_their_own_and_recover_with_their_data_directory`.
