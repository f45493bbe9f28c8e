# The exchange of routes prevented a recovery on shared cores

Found by an independent test of routing, by a model. It was a regression from [routing for up to 64 validators](bug-one-remaining-link-stalls.md).

64 validators ran on 2 cores, of which they use 1.1. One region was cut off for 20 s. Without routing, all were ready again after 5 to 27 s in six runs. With it, none was
when three runs ended, after 80, 90 and 175 s. If a validator had died during the outage, routing also continued for about 90 s, with 3.5 times the traffic.

**Cause,** from the code. After a stall of 12 s every validator sends its routes to every other, and each answer makes its recipient search all tables again.
That work grows with the fourth power of n, and prolongs the stall. A route to a dead validator grows by a hop in each exchange, and ends only when it contains every validator.

**Fix.** Routing covers 40 validators, which takes 15% of that work. The finder saw neither symptom with 40 in two runs.

**Test.** `outage_without_cut_links_routes_nothing_and_causes_no_query_above_40_validators` in `crates/sim/tests/simulator/routing.rs`. It checks the limit, and not the load.

**Cost.** Sets of 41 to 64 validators halt without direct links, as they did before and as larger ones do.
