# The campaign's second run: order, tiny payloads and loaded changes

The random campaign submitted about one transaction for each fault, checked no order, and changed no set. So it missed [the reordering](lane-order.md) and [the halt](lane-memory.md).

Every tenth seed now has a second simulation with its own random stream. Adding load to the first would have changed what each pinned seed and mutant runs.
The second has no Byzantine validator, since a faulty source or proposer may reorder.

Clients submit 30 to 400% of the capacity of blocks of 8 to 64 KiB, with payloads of 4 to 2,000 bytes. Random faults, an outage of 20 to 70 s, or one or two changes of the set follow.
The checks are a block in each 3 s without faults, the order of each client, and the inclusion of what a running validator has accepted.

## On the protocol code of 68e0e4c2

`tiercert-sim seeds --traffic --count 100` fails 30 seeds.

| Check | Seed | Violation |
|---|---|---|
| Order after an outage | 84 | One validator is out for 35 s, and a transaction overtakes at height 94 |
| Order after a resend | 1, 5, 6 and others | Overtakes before any fault |
| Tiny payloads in small blocks | 259 | The load alone stops finality at height 12 |
| Likewise, with faults | 17 | No block for 75 s after the faults |
| Load across a change of the set | 45 | Under payloads of 8 bytes, the next epoch does not begin within 75 s |
| Inclusion | 96 | Accepted transactions are not final 60 s after the faults. Not traced |

At first every seed resent from a second address. That failed 81 of 100, and hid the other causes, so only a quarter do.

## The four failing seeds of 0.5.0

| Seed | At 68e0e4c2 | Now |
|---|---|---|
| 317, 83603854, 83605914 | An accepted transaction missed over two blocks of correct proposers. All have blocks of 64 KiB | They pass since the [one cost for batches](lane-memory.md). In all three, three faulty validators fill the lanes with payloads of 4 bytes. In 83605914, the transaction's batch then never reaches a quorum. A scenario of that kind misses the bound in 8 of 24 seeds at 68e0e4c2, and in none now. Its first six seeds are `transactions_that_no_block_may_hold_do_not_fill_the_lanes_of_blocks_of_64_kib`, of which four failed |
| 83601070 | "An accepted transaction" is not final after 75 s | The check was wrong. A lost message had filled the window, so the submission was deferred, and then refused. It was never sent. The check now asks for that decision, as it asks for an immediate one |
