# The last milliseconds at the ordinary load

**Problem.** 1,000 validators on 24 machines should reach level full within 345 ms, where the network's floor is 300. In three equal regions, each of the
three wide-area hops needs only about 30 of the last region's 333 votes. Yet a combiner waited for its whole shard, which takes about 10 ms on a host of 42 validators.

## Each change

Simulated `zaredo.toml`: 1,000 validators on 24 hosts of 8 cores, 2% offline and 2% bad signatures, one seed and 12 rounds. A round ends when half of the slowest region has the certificate.

| Variant | Full p50 / slowest, ms | Transaction p99 | CPU ms |
|---|---|---|---|
| Before | 367.6 / 372.4 | 912 | 9.21 |
| **A combiner sends its first 8 votes at once** | 357.8 / 359.0 | 905 | 9.26 |
| Its first 5 instead | 356.8 / 358.9 | 905 | 9.28 |
| 8, and **the relays of a host serve its members in one order** | 356.4 / 357.7 | 901 | 9.25 |
| And **the nonce paths follow the proposal** | 354.9 / 356.4 | 901 | 9.22 |
| And aggregators send at a growth of 30% instead of 80% | 355.9 / 358.4 | 904 | 9.24 |
| That, with the first 4 votes | 355.3 / 357.5 | 905 | 9.26 |
