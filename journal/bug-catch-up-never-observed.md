# No catch-up was observed on distant links

**Found by** an independent test of the harness, by a model. With links of 900 ms, `max_catch_up_s` was missed although the validator was at the tip.

**Cause.** A served block had to be younger than 1.5 s and an interval, which is less than its latency there.

**Fix.** That age grows by four times the excess of `max_delay_ms` over its default. Nothing else was tried.

**Test.** `catch_up_is_observed_on_links_with_a_long_delay`.

**Cost.** None at the default delay.
