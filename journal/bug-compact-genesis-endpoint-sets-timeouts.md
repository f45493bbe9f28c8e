# An endpoint chose a wallet's timeouts

**Found by** an independent test, by a model.

**Symptom.** After `compact-genesis --chain-id`, a wallet took 17 s to leave a frozen endpoint, or in TypeScript never did.

**Cause.** The download kept the endpoint's `parameters`, which the chain id omits. The libraries scaled their timeouts by `max_delay_ms` without a bound.

**Fix.** `Endpoints::get_genesis` returns the default parameters, and `--max-delay-ms` sets the one that clients read. Both libraries refuse a value outside 1 to 10,000.

**Cost.** A wallet of a chain with slower links than the default passes that option.

**Test.** `a_downloaded_genesis_has_the_default_parameters`, `only_an_option_sets_the_max_delay_of_a_downloaded_genesis`, `a_max_delay_outside_its_range_is_refused`.
