# What the history check judges

**Problem.** `bench check` passed runs in which wallets got wrong answers. It asked 32 validators for `latest`, only while the whole cluster
had no quorum, and read the disks only after catch-up. It counted an unread disk as a holder, and had no rule for a halted chain or for a
SIGKILL from the kernel. `independent-check.md` found what it missed with a second recorder outside the repository.

| Question | Options | Choice |
|---|---|---|
| How to see wrong answers | The load's own errors; separate probes | Both. The client library fails over, and reports an error only if every endpoint failed, so the load alone hides single answers |
| How often to probe | All validators every 200 ms; only those that a fault has hit | The first is 420 requests a second on a host of 42, half its peak load. Others get 20 a second in all |
| What to demand of a killed disk | f+1 holders at that moment; each signer's own disk | The signer's. Counting needs 2f+1 kills at once to show anything, while a certificate's bitmap names who must have the block |
| How to measure a halt | Times of observation; slots of consecutive blocks | Slots. A paused harness replays the stream, and would otherwise blame the chain |
| A SIGKILL from outside | A violation only if the kernel's `oom_kill` counter rose; always | Always. The counter misses killers in user space, and old histories lack it |
| Unread disks | In favour; against | Against in a complete run. In an interrupted one P4 is "unverified", which fails `bench check` without turning a report's verdict into "no" |

## The first versions of both new faults found nothing

They were run on the protocol of the first release, which is known to fail both.

| Fault | Result |
|---|---|
| `damage_disk`: 20 blocks, no delay within a region, 31 validators | Passed. Each repair takes one round trip, so all were done before the validator was ready |
| 100 blocks, 10 ms within a region | 8 of 10 damaged validators answered 404 or `expired` for final transactions, within the first ten violations |
| `staggered_partition`: two halves, 7 or 31 validators | Passed 16 of 16 runs, over seeds, staggers and delays. That protocol turns ready on the second of two bursts of newer proofs, and one peer sends only one |
| Three groups, joined 1 s apart | Failed at 10 and 31 validators, and passed at 13: the first group served a stale `latest` and accepted submissions |

## The secret of a run over several hosts

Keys derived from the seed and the start time, and the API publishes the latter, so anyone could be any validator or shift the clocks.

A secret that the user must provide would be simplest, but would break every existing command line. So host 0 draws one, and sends it only to
the listed addresses, in answer to a nonce. That stops everyone who is not on the path. `TIERCERT_RUN_SECRET` covers the rest. A key exchange
was not built: without authentication it stops only passive listeners.

The development routes go by the connection's source address. A token would have changed the configuration file and the documented `curl` calls.
