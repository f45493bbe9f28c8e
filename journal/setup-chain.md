# The first keys: `dkg` on a setup chain

## The problem

Whoever ran `genesis` could forge full certificates. The ceremony needs an ordered broadcast, and a new network has no chain yet.

## Choices

| Question | Options | Choice |
|---|---|---|
| What orders the messages | A coordinator must be trusted not to show different dealings to different operators. A mode without full certificates touches every part | An ordinary chain with a public group secret. Its preliminary certificates still need t vote keys |
| How operators agree on the roster and options | Comparing files by hand | They determine the setup chain's keys and so its id. The handshake refuses any other |
| Who signs the genesis | A further round of signatures | Nobody separately. The genesis is a function of that id and of the last block, which t vote keys signed, and each operator computes it |
| The genesis time | A required option | By default the slot of the last block, which is the same for all |
| When a node may stop | The others may still need its blocks | 2 s after it has seen each attester vote in epoch 1, or more than f leave. At most 20 s after its own entry |

## A second run

The same keys, roster and options give the same setup chain, so a faulty operator could replay an earlier run.

| Replay of | Harm | Remedy |
|---|---|---|
| Messages, into new blocks | Old attestations freeze new dealings that deny every share | Messages and dealings are bound to the block that completed the change's content |
| Whole blocks | The earlier group key | An operator approves only after a block has covered its nonce, and records that. It refuses a result with its approval and without that record. `--attempt` gives a new chain |

A mandatory unique label would be simpler, but nothing detects a reused one. A token in the key directory returns with each backup of it.

## Measured

40 operators on one loaded machine, one of them absent, at width 1, one run: the ceremony was ready after 13 s, and the command ended after 37 s. All 39 wrote the same genesis.

`bench dkg scenarios/dkg.toml` at 240bcec8, on 24 machines of 8 cores, one run: 980 of 1,000 operators took 133 s, against a goal of 120. On one host, the check of the roster
took 38 s, the start and the approvals 22, the dealings 38, the attestations 12 and the end 23. The check is 3.6 CPU seconds, which about 41 operators on each host repeat.
It verified each proof of possession twice, and the end waited for its timeout of 20 s. Both have changed since.

## Open

- The setup chain is deleted, so an operator that missed it cannot derive its share. It votes without one until a change refreshes the shares.
- No file lets a third party check afterwards that a genesis came from a ceremony.
