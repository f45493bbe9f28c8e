# Large sets open routes on demand

## The problem

With more than 40 validators, [one that kept a single link](bug-one-remaining-link-stalls.md) halted a quorum that needed it. Its vote reached a collector only while its neighbour was one.
The tables of a small set [cost too much](bug-route-exchange-prevents-recovery.md) there, and an ordinary outage must cost nothing.

## Options

| Option | Result |
|---|---|
| The neighbour collects the nonces of all validators, and announces the route to them | Not built. In any stall, faulty validators could make each correct one connect to all others |
| Every stalled validator samples its peers | Not built. That is thousands of handshakes a second in an outage of 1,000 |
| A validator searches after 3 s with fewer than four senders, and routes at once | Fixes the halt. But in outages of 64 to 200 validators some hear only one to three in 3 s, and one outage routed 468 messages |
| **The window is 6 s, and grows with the stall to 30 s. Routes begin after a whole round with few answers** | Chosen. No query in outages of 41, 64, 65 and 200 validators, which lasted 15 to 90 s |

A searching validator queries 32 more peers every 2.2 s, until a third of such a sample answers. It sends a signed request with its nonce through a random neighbour to each peer that it needs, and gets that peer's nonce back.
The messages are those of small sets, and a large set's validator of 0.5.0 ignores them. So the routes work once the relay and both ends are upgraded. That is from reading.

## Results

Simulated, one seed each, with exactly t validators running in three regions. The figures are the blocks in the 100 slots from 10 s after the cut.

| Validators | Links | Before | After | With a hundredth of the relay's price |
|---|---|---|---|---|
| 67 | One has one link | 0 | 102 | |
| 130 | Likewise | 0 | 99 | |
| 67 | Five reach only one other | 51 | 48 | 86 |
| 67 | Twenty reach only two others | 0 | 22 | 87 |

One validator with 3 or 6 links of 44, or 8 of 86, needed no route. A starter with one link among 67 votes after 12 s at the median of 8 seeds, and 23 s at worst.

## Cost

A routed validator of 67 passes about 400 messages a second through its relay, whose budget allows 1,000. Beyond that, routes lose messages and still make peers seem reachable.
In the third row, 41 of 45 validators were ready in four of five samples without routes, and at most 16 with them. Any validator of a large set now relays for any peer, within that budget, and a new destination costs the price of a handshake.

## The star of 27 in 40

The hub's budget was the suspected cause. It is only a part:

| Price of a relayed message | Blocks in 100 slots | Ready of 27, in five samples |
|---|---|---|
| As it is | 14 | 0 in each |
| A quarter | 38 | 1 to 27 |
| A hundredth | 39 | 1 to 27 |

With free relaying, 1,300 messages a second remain: a third are stripes, and the rest certificates, votes, shares and nonces. Presumably the doubled delay of each hop then makes the rounds too long for readiness.
A fix would have to move the roles to the hub. That was not built, and the price stays.

## Tests

`validator_with_one_link_does_not_stall_exactly_t_of_67`, `starter_with_one_link_votes_within_30_s_among_67_validators`, `routes_on_demand_carry_a_transaction_and_end_with_the_cut`,
`relay_can_neither_forge_nor_repeat_a_request_for_a_route` and `outage_without_cut_links_routes_nothing_and_causes_no_query_above_40_validators`. `star_of_exactly_t_in_40_stays_ready` is still expected to fail.
