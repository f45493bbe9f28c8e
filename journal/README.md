# Journal

Each file records a decision or a bug: the problem, the options and what failed. An entry describes the code at the time of writing.
The [manual](../README.md#documentation) describes the present, and [known issues](../docs/known-issues.md) lists the bugs that are open.

Each topic lists its decisions, the key ones first, and then its bugs, whose file names begin with `bug-`.

## Consensus and timeouts

- [certificate-design](certificate-design.md): the preliminary and the full certificate
- [verification](verification.md): a model for the rules, a simulator for the code
- [restructure](restructure.md): the small safety core
- [proposer-schedule](proposer-schedule.md)
- [view-timeouts](view-timeouts.md)
- [windows](windows.md): limits on heights that cannot halt the chain
- [commit-gate-misses](commit-gate-misses.md): fault tests that failed with the commit gate
- [slow-rounds](slow-rounds.md): slow, silent and withholding validators
- [censorship](censorship.md): a fair pool, and a cap on the schedule's debt
- [work-budget](work-budget.md): one budget for the work that peers cause
- [starved-failover](starved-failover.md)

Bugs:

- [child-reaches-unstarted-node](bug-child-reaches-unstarted-node.md)
- [duplicate-transactions-stall-finality](bug-duplicate-transactions-stall-finality.md)
- [early-proposal-skips-substitute](bug-early-proposal-skips-substitute.md)
- [f-paused](bug-f-paused.md)
- [gatherer-pays-for-forged-surveys](bug-gatherer-pays-for-forged-surveys.md)
- [integer-wraps-after-long-outage](bug-integer-wraps-after-long-outage.md)
- [invalid-share-budget](bug-invalid-share-budget.md): invalid shares cost a quarter of a core
- [invented-shares-mutant-survives](bug-invented-shares-mutant-survives.md)
- [k11-pause-after-sudden-delay](bug-k11-pause-after-sudden-delay.md)
- [k4-final-without-quorum](bug-k4-final-without-quorum.md)
- [k8-late-inclusion](bug-k8-late-inclusion.md)
- [k9-silent-middle-region](bug-k9-silent-middle-region.md)
- [late-timers-delay-failover](bug-late-timers-delay-failover.md)
- [long-links-skip-correct-proposers](bug-long-links-skip-correct-proposers.md)
- [partial-proposals-renew-slack](bug-partial-proposals-renew-slack.md): colluding proposers extended every view
- [pings-without-budget](bug-pings-without-budget.md)
- [repeated-offer-waits-for-batch](bug-repeated-offer-waits-for-batch.md)
- [starvation-raises-work-per-block](bug-starvation-raises-work-per-block.md)
- [survey-path-blames-correct-validators](bug-survey-path-blames-correct-validators.md)

## Overlay and routing

- [overlay-and-roles](overlay-and-roles.md)
- [failover](failover.md): one mechanism for all failed roles
- [merge-scope](merge-scope.md): one global signer set, or a merge in each region
- [fault-latency](fault-latency.md): measured latency under faults
- [routes-on-demand](routes-on-demand.md)

Bugs:

- [false-reports-delay-merges](bug-false-reports-delay-merges.md)
- [false-reports-displace-substitute](bug-false-reports-displace-substitute.md)
- [line-of-validators-halts](bug-line-of-validators-halts.md)
- [merge-failover-backlog](bug-merge-failover-backlog.md)
- [one-remaining-link-stalls](bug-one-remaining-link-stalls.md)
- [opposite-vote-keys](bug-opposite-vote-keys.md): they made a correct combiner send an invalid aggregate
- [route-exchange-prevents-recovery](bug-route-exchange-prevents-recovery.md)
- [routing-oscillates](bug-routing-oscillates.md)
- [serial-share-never-resent](bug-serial-share-never-resent.md)
- [slow-rounds-at-1000-validators](bug-slow-rounds-at-1000-validators.md)

## Cryptography and CPU time

- [share-checking](share-checking.md)
- [vector-arithmetic](vector-arithmetic.md): the cost of pairings and point operations
- [secrets](secrets.md): keeping them out of freed memory and the vector arithmetic
- [where-the-time-goes](where-the-time-goes.md): each phase of a round on 24 machines, beside the limit
- [cpu-roofline](cpu-roofline.md): a validator's CPU time for one block
- [cpu-at-the-peak](cpu-at-the-peak.md): from 25,000 transactions a second on, and the cost of lanes at the ordinary load
- [critical-path-cpu](critical-path-cpu.md)
- [ordinary-load](ordinary-load.md): early sums, and what remains above the network floor
- [one-machine-timing](one-machine-timing.md): the gain of each optimization
- [cpu-at-the-peak-on-shared-hosts](cpu-at-the-peak-on-shared-hosts.md): CPU time at the peak, on hosts that 41 validators share
- [merge-stragglers](merge-stragglers.md): the merge waits for its slowest merger

Bugs:

- [combining-multiplies](bug-combining-multiplies.md)

## Epochs and key ceremonies

- [epoch-supervisor](epoch-supervisor.md): one protocol instance for each epoch
- [key-ceremony](key-ceremony.md)
- [ceremony-pacing](ceremony-pacing.md): how fast the dealings enter the chain
- [setup-chain](setup-chain.md): the first keys, without a dealer
- [forced-handover](forced-handover.md): resuming a halted chain
- [peer-set](peer-set.md): changing peers and the protocol version at run time
- [leavers](leavers.md)
- [comparison-on-machines](comparison-on-machines.md): five cases in turns with 0.4.0, and what steal time does to them
- [peak-load-on-machines](peak-load-on-machines.md): the cut that starved lanes, the loss of a region, ceremonies, and an hour of pruning
- [limits-on-one-machine](limits-on-one-machine.md): 250,000 transactions a second, and slow links and disks, on real processes against 0.4.0
- [overloaded-hosts](overloaded-hosts.md): why refusals became timeouts at the peak load, and what was tried against slow rounds
- [first-doubling-on-machines](first-doubling-on-machines.md): 500 to 1,000 validators, and both data paths at the peak load
- [handover-review](handover-review.md)
- [ceremony-review](ceremony-review.md)

Bugs:

- [ceremony-ruins-finality](bug-ceremony-ruins-finality.md)
- [change-hands-over-to-hung-applications](bug-change-hands-over-to-hung-applications.md)
- [damaged-block-at-handover-loses-share](bug-damaged-block-at-handover-loses-share.md)
- [damaged-share-lost-at-forced-handover](bug-damaged-share-lost-at-forced-handover.md)
- [dkg-checks-directory-late](bug-dkg-checks-directory-late.md)
- [dkg-misjudges-who-has-the-result](bug-dkg-misjudges-who-has-the-result.md)
- [dkg-roster-order-depends-on-locale](bug-dkg-roster-order-depends-on-locale.md)
- [empty-disks-stay-in-first-epoch](bug-empty-disks-stay-in-first-epoch.md)
- [erased-vote-key-stays-in-memory](bug-erased-vote-key-stays-in-memory.md)
- [faulty-validators-split-forced-handover](bug-faulty-validators-split-forced-handover.md)
- [frozen-archive-delays-ceremony-repair](bug-frozen-archive-delays-ceremony-repair.md)
- [interrupted-dkg-cannot-resume](bug-interrupted-dkg-cannot-resume.md)
- [killed-dkg-leaves-share-copy](bug-killed-dkg-leaves-share-copy.md)
- [leaver-cannot-restart-after-manual-erasure](bug-leaver-cannot-restart-after-manual-erasure.md)
- [leaver-erases-replacement-keys](bug-leaver-erases-replacement-keys.md)
- [leaver-forgotten-after-16-epochs](bug-leaver-forgotten-after-16-epochs.md)
- [leaver-keeps-key-without-peers](bug-leaver-keeps-key-without-peers.md)
- [leaver-keeps-old-staleness-bound](bug-leaver-keeps-old-staleness-bound.md)
- [leaver-tries-only-four-peers](bug-leaver-tries-only-four-peers.md)
- [lost-log-reported-as-unconfirmed](bug-lost-log-reported-as-unconfirmed.md)
- [propose-reverts-edited-parameters](bug-propose-reverts-edited-parameters.md)
- [propose-writes-ended-epoch](bug-propose-writes-ended-epoch.md)
- [proxy-variable-blocks-dkg](bug-proxy-variable-blocks-dkg.md)
- [replaced-approval-starts-change](bug-replaced-approval-starts-change.md)
- [transport-key-change-never-ends](bug-transport-key-change-never-ends.md)
- [unwritable-ceremony-slows-finality](bug-unwritable-ceremony-slows-finality.md)

## Applications and followers

- [application-executor](application-executor.md)
- [execution-votes](execution-votes.md)
- [application-limits](application-limits.md): gas, execution time and `drain`
- [example-ledger](example-ledger.md)
- [lost-results](lost-results.md): fetching them from other nodes
- [followers](followers.md)
- [application-confinement](application-confinement.md): confining the application's child
- [follower-pool](follower-pool.md): a follower's pool

Bugs:

- [application-at-initial-height-minus-one](bug-application-at-initial-height-minus-one.md)
- [block-max-bytes-is-ignored](bug-block-max-bytes-is-ignored.md)
- [child-kills-node-through-prlimit](bug-child-kills-node-through-prlimit.md)
- [child-reads-keys-through-bind-mount](bug-child-reads-keys-through-bind-mount.md)
- [confinement-denies-parent-of-keys](bug-confinement-denies-parent-of-keys.md)
- [confinement-denies-unprotected-files](bug-confinement-denies-unprotected-files.md)
- [deleted-results-directory-stops-application](bug-deleted-results-directory-stops-application.md)
- [disconnect-keeps-refused-nonces](bug-disconnect-keeps-refused-nonces.md)
- [dropped-transaction-keeps-nonce](bug-dropped-transaction-keeps-nonce.md)
- [execution-limit-estimate](bug-execution-limit-estimate.md)
- [follower-aborts-at-exit](bug-follower-aborts-at-exit.md)
- [follower-refuses-forwarded-batch](bug-follower-refuses-forwarded-batch.md)
- [follower-reorders-after-upstream-restart](bug-follower-reorders-after-upstream-restart.md)
- [follower-reorders-client](bug-follower-reorders-client.md)
- [follower-skips-rejected-resend](bug-follower-skips-rejected-resend.md)
- [followers-forward-in-a-loop](bug-followers-forward-in-a-loop.md)
- [forwards-exhaust-follower-descriptors](bug-forwards-exhaust-follower-descriptors.md)
- [hung-applications-count-as-ready](bug-hung-applications-count-as-ready.md)
- [init-chain-updates-dropped-silently](bug-init-chain-updates-dropped-silently.md)
- [large-check-batch-blocks-light-client](bug-large-check-batch-blocks-light-client.md)
- [large-response-halts-execution](bug-large-response-halts-execution.md)
- [large-results-are-never-fetched](bug-large-results-are-never-fetched.md)
- [leaver-reorders-shared-transactions](bug-leaver-reorders-shared-transactions.md)
- [leaver-reorders-transactions](bug-leaver-reorders-transactions.md)
- [leaver-says-query-a-follower](bug-leaver-says-query-a-follower.md)
- [ledger-refuses-minimal-genesis](bug-ledger-refuses-minimal-genesis.md)
- [ledger-refuses-quoted-balance](bug-ledger-refuses-quoted-balance.md)
- [named-empty-directory-is-denied](bug-named-empty-directory-is-denied.md)
- [next-nonce-rejected-after-failover](bug-next-nonce-rejected-after-failover.md)
- [next-nonce-rejected-after-final](bug-next-nonce-rejected-after-final.md)
- [non-utf8-event-halts-execution](bug-non-utf8-event-halts-execution.md)
- [process-one-keeps-zombies](bug-process-one-keeps-zombies.md)
- [reconnect-evicts-accepted-transfers](bug-reconnect-evicts-accepted-transfers.md)
- [refused-resend-evicts-accepted](bug-refused-resend-evicts-accepted.md)
- [refused-transfer-keeps-nonce](bug-refused-transfer-keeps-nonce.md)
- [rejected-entry-disables-resend-order](bug-rejected-entry-disables-resend-order.md)
- [rejected-transfers-starve-second-level-follower](bug-rejected-transfers-starve-second-level-follower.md)
- [results-cut-off-for-slow-reader](bug-results-cut-off-for-slow-reader.md)
- [results-fill-key-directory](bug-results-fill-key-directory.md)
- [script-operators-hide-named-file](bug-script-operators-hide-named-file.md)
- [second-level-follower-blocks-client](bug-second-level-follower-blocks-client.md)
- [signal-interrupts-childs-chmod](bug-signal-interrupts-childs-chmod.md)
- [slow-clock-rejects-next-nonce](bug-slow-clock-rejects-next-nonce.md)
- [slow-replication-readers-stop-followers](bug-slow-replication-readers-stop-followers.md)
- [snapshot-request-stops-application](bug-snapshot-request-stops-application.md)
- [state-dir-equal-to-data-dir-hangs](bug-state-dir-equal-to-data-dir-hangs.md)
- [too-much-gas-keeps-nonce](bug-too-much-gas-keeps-nonce.md)

## Block dissemination and network

- [data-path-designs](data-path-designs.md): three designs compared
- [lanes-redesign](lanes-redesign.md)
- [lanes-only](lanes-only.md): deleting the estimates, and admission by credit
- [lanes-under-overload](lanes-under-overload.md): offering each transaction once, and the reverted gate on repairs
- [data-path](data-path.md): a block on a network with MTU 1,500 and loss
- [dissemination](dissemination.md): whole blocks against stripes
- [block-relays](block-relays.md)
- [large-blocks](large-blocks.md)
- [datagrams](datagrams.md)
- [transport](transport.md)
- [transport-large-messages](transport-large-messages.md)
- [lane-memory](lane-memory.md): one cost for the memory of batches, and room for every cut
- [lane-order](lane-order.md): order at every hop
- [repetition-budget](repetition-budget.md): starved hosts, and a budget for hedges that is not merged

Bugs:

- [application-stall-reorders](bug-application-stall-reorders.md)
- [forged-shard-acknowledgements](bug-forged-shard-acknowledgements.md)
- [k12-pacer-overshoots-on-delay](bug-k12-pacer-overshoots-on-delay.md)
- [k16-unfinished-handshakes](bug-k16-unfinished-handshakes.md): they delayed incoming peer connections
- [late-block-reorders-long-expiry](bug-late-block-reorders-long-expiry.md)
- [new-expiry-rejected-after-expired](bug-new-expiry-rejected-after-expired.md)
- [one-client-holds-all-streams](bug-one-client-holds-all-streams.md)
- [oversized-stripe-layout](bug-oversized-stripe-layout.md): a faulty proposer could exhaust memory
- [proposer-drops-named-batch](bug-proposer-drops-named-batch.md)
- [refused-batch-halts-finality](bug-refused-batch-halts-finality.md)
- [region-cut-reorders-transactions](bug-region-cut-reorders-transactions.md)
- [relayed-offers-censor-transactions](bug-relayed-offers-censor-transactions.md)
- [restarted-source-loses-stream-offset](bug-restarted-source-loses-stream-offset.md)
- [small-transactions-halt-capped-chain](bug-small-transactions-halt-capped-chain.md)
- [upgrade-shares-protocol-version](bug-upgrade-shares-protocol-version.md): incompatible builds had the same version
- [wrong-parity-costs-next-view](bug-wrong-parity-costs-next-view.md)

## Overload and admission

- [overload](overload.md)
- [hard-traffic](hard-traffic.md): the largest and smallest payloads, bursts, one entry validator, and copies at all
- [rate-model](rate-model.md): block size, admission and forwarding from measurements
- [admission-overrun](admission-overrun.md): when every view exceeds its slot
- [slow-links](slow-links.md)
- [feed-turns](feed-turns.md): feeds take turns to go first
- [lane-tails](lane-tails.md): the tail of a lane

Bugs:

- [accepted-large-expire](bug-accepted-large-expire.md)
- [admission-refuses-load-that-fits](bug-admission-refuses-load-that-fits.md)
- [duplicates-were-free](bug-duplicates-were-free.md)
- [entry-restart-reorders-client](bug-entry-restart-reorders-client.md)
- [false-gas-claim-censors-blocks](bug-false-gas-claim-censors-blocks.md)
- [first-burst-refused](bug-first-burst-refused.md)
- [fixed-cost-overfills-blocks](bug-fixed-cost-overfills-blocks.md)
- [flood-during-halt-exceeds-heap-bound](bug-flood-during-halt-exceeds-heap-bound.md)
- [full-backlog-503](bug-full-backlog-503.md)
- [gas-backlog-delays-light-client](bug-gas-backlog-delays-light-client.md)
- [gas-backlog-refuses-light-client](bug-gas-backlog-refuses-light-client.md)
- [k5-faulty-region-limits-blocks](bug-k5-faulty-region-limits-blocks.md)
- [k6-halt-after-capacity-loss](bug-k6-halt-after-capacity-loss.md)
- [large-payloads-starve-light-client](bug-large-payloads-starve-light-client.md)
- [large-transaction-starved](bug-large-transaction-starved.md)
- [limited-faulty-source-delays-inclusion](bug-limited-faulty-source-delays-inclusion.md)
- [long-interval-overload-expires](bug-long-interval-overload-expires.md)
- [long-interval-overload-refuses](bug-long-interval-overload-refuses.md)
- [max-gas-transaction-blocks-lane](bug-max-gas-transaction-blocks-lane.md)
- [moving-overload-expires](bug-moving-overload-expires.md)
- [noisy-samples-set-block-limit](bug-noisy-samples-set-block-limit.md)
- [one-slow-link-prolongs-rounds](bug-one-slow-link-prolongs-rounds.md)
- [one-stall-collapses-block-limit](bug-one-stall-collapses-block-limit.md)
- [overload-expires-accepted](bug-overload-expires-accepted.md)
- [overload-times-out](bug-overload-times-out.md)
- [own-tail-follows-restarted-lane](bug-own-tail-follows-restarted-lane.md)
- [paused-region-throttles-chain](bug-paused-region-throttles-chain.md)
- [short-outages-shrink-blocks](bug-short-outages-shrink-blocks.md)
- [slow-disks-prolong-rounds](bug-slow-disks-prolong-rounds.md)
- [successive-bursts-expire](bug-successive-bursts-expire.md)
- [whole-block-gas-claim-wins-every-tie](bug-whole-block-gas-claim-wins-every-tie.md)

## Catch-up

- [catch-up](catch-up.md)
- [catch-up-under-lanes](catch-up-under-lanes.md): a validator that lags pauses its stripes
- [catch-up-hedging](catch-up-hedging.md): a slow answer against a lost request
- [default-slack](default-slack.md): slack for a slow region, by default
- [starved-catch-up](starved-catch-up.md): the catch-up of a host that pauses

Bugs:

- [abandoned-refusals-starve-checks](bug-abandoned-refusals-starve-checks.md)
- [brief-loss-slows-catch-up](bug-brief-loss-slows-catch-up.md)
- [catch-up-limit-halves-at-each-lag](bug-catch-up-limit-halves-at-each-lag.md)
- [catch-up-pauses-in-each-epoch](bug-catch-up-pauses-in-each-epoch.md)
- [check-queue-starves-light-client](bug-check-queue-starves-light-client.md)
- [delay-step-starves-catch-up](bug-delay-step-starves-catch-up.md)
- [distant-validator-never-rejoins](bug-distant-validator-never-rejoins.md)
- [follower-forwards-starve-light-client](bug-follower-forwards-starve-light-client.md)
- [full-blocks-stall-catch-up](bug-full-blocks-stall-catch-up.md)
- [hedges-delay-full-blocks](bug-hedges-delay-full-blocks.md)
- [jitter-or-policer-starves-catch-up](bug-jitter-or-policer-starves-catch-up.md)
- [k7-catch-up-starves-under-load](bug-k7-catch-up-starves-under-load.md)
- [lossy-udp-starves-catch-up](bug-lossy-udp-starves-catch-up.md)
- [lost-answers-slow-catch-up](bug-lost-answers-slow-catch-up.md)
- [old-batch-starves-lookups](bug-old-batch-starves-lookups.md)
- [region-never-catches-up](bug-region-never-catches-up.md)
- [region-never-catches-up-over-tcp](bug-region-never-catches-up-over-tcp.md)
- [repeated-pause-blocks-catch-up](bug-repeated-pause-blocks-catch-up.md)
- [restart-triggers-catch-up-limit](bug-restart-triggers-catch-up-limit.md)
- [slow-host-root](bug-slow-host-root.md): a faulty validator could prolong its host's catch-up
- [starved-host-never-catches-up](bug-starved-host-never-catches-up.md)

## Readiness and clocks

- [readiness](readiness.md)
- [negative-answers](negative-answers.md): when `expired` and 404 are safe
- [wrong-clock](wrong-clock.md)

Bugs:

- [correct-clock-blamed](bug-correct-clock-blamed.md)
- [k1-stale-ready-after-clock-correction](bug-k1-stale-ready-after-clock-correction.md)
- [k10-halt-after-clock-correction](bug-k10-halt-after-clock-correction.md)
- [k14-heartbeat-after-sigcont](bug-k14-heartbeat-after-sigcont.md): a heartbeat without a quorum
- [omitted-nonces-cause-refusals](bug-omitted-nonces-cause-refusals.md)
- [one-failure-with-slow-syncs-causes-refusals](bug-one-failure-with-slow-syncs-causes-refusals.md)
- [one-slow-clock-keeps-the-bound](bug-one-slow-clock-keeps-the-bound.md): correct validators stayed at `wrong_clock`
- [ping-backoff-after-delay](bug-ping-backoff-after-delay.md)
- [ready-before-catch-up-after-restart](bug-ready-before-catch-up-after-restart.md)
- [restart-with-one-link-down](bug-restart-with-one-link-down.md)
- [slewed-clock-prolongs-readiness](bug-slewed-clock-prolongs-readiness.md)
- [slow-syncs-cause-refusals](bug-slow-syncs-cause-refusals.md)
- [view-spin-after-clock-step](bug-view-spin-after-clock-step.md)

## Draining and the quorum margin

- [drain](drain.md): a trial decides whether a validator may stop
- [drain-during-change](drain-during-change.md): a drain while a change waits
- [process-state](process-state.md): one state for both paths into an epoch

Bugs:

- [cut-links-hide-nonces-after-a-stop](bug-cut-links-hide-nonces-after-a-stop.md)
- [drain-assumes-unsampled-joiners](bug-drain-assumes-unsampled-joiners.md)
- [drain-counts-attester-without-application](bug-drain-counts-attester-without-application.md)
- [drain-counts-healthy-attesters-as-absent](bug-drain-counts-healthy-attesters-as-absent.md)
- [drain-counts-old-joiner-without-application](bug-drain-counts-old-joiner-without-application.md)
- [drain-ignores-pending-change](bug-drain-ignores-pending-change.md)
- [drain-misses-results-at-long-interval](bug-drain-misses-results-at-long-interval.md)
- [drain-of-old-follower-claims-refusal](bug-drain-of-old-follower-claims-refusal.md)
- [drain-repeats-old-result](bug-drain-repeats-old-result.md)
- [drain-timeout-uses-genesis-delay](bug-drain-timeout-uses-genesis-delay.md)
- [drained-leaver-loses-transactions](bug-drained-leaver-loses-transactions.md)
- [drained-validator-resumes-at-handover](bug-drained-validator-resumes-at-handover.md)
- [faulty-peer-fails-every-drain](bug-faulty-peer-fails-every-drain.md)
- [handover-confirms-running-drain](bug-handover-confirms-running-drain.md)
- [healthy-validators-reported-down](bug-healthy-validators-reported-down.md)
- [majority-margin-allows-slow-stop](bug-majority-margin-allows-slow-stop.md)
- [margin-allows-halting-stop](bug-margin-allows-halting-stop.md)
- [margin-assumes-working-links](bug-margin-assumes-working-links.md)
- [margin-counts-slow-region](bug-margin-counts-slow-region.md)
- [margin-counts-slow-validator](bug-margin-counts-slow-validator.md)
- [margin-counts-validator-without-store-votes](bug-margin-counts-validator-without-store-votes.md)
- [margin-frozen-on-hung-disk](bug-margin-frozen-on-hung-disk.md)
- [margin-ignores-intermittently-slow-path](bug-margin-ignores-intermittently-slow-path.md)
- [margin-ignores-links](bug-margin-ignores-links.md)
- [margin-ignores-slow-path](bug-margin-ignores-slow-path.md)
- [margin-misses-irregular-syncs](bug-margin-misses-irregular-syncs.md)
- [misleading-margin-lines](bug-misleading-margin-lines.md)
- [negative-margin-while-ready](bug-negative-margin-while-ready.md)
- [non-voter-counts-as-fast-disk](bug-non-voter-counts-as-fast-disk.md)
- [pending-change-halts-after-drain](bug-pending-change-halts-after-drain.md)
- [quorum-margin-before-genesis](bug-quorum-margin-before-genesis.md)
- [quorum-margin-counts-slow-clock](bug-quorum-margin-counts-slow-clock.md)
- [ready-while-handing-over](bug-ready-while-handing-over.md)
- [sigterm-exceeds-ten-seconds](bug-sigterm-exceeds-ten-seconds.md)
- [small-region-keeps-roles](bug-small-region-keeps-roles.md)

## Restarts and restores

- [restart-floor](restart-floor.md): why it is P+3
- [restart-evidence](restart-evidence.md): how a validator detects an old log
- [surveys](surveys.md): a start with linear work

Bugs:

- [backup-omits-application-genesis](bug-backup-omits-application-genesis.md)
- [btrfs-power-cut-makes-copies](bug-btrfs-power-cut-makes-copies.md)
- [catch-up-hides-first-log](bug-catch-up-hides-first-log.md)
- [copy-undetected-without-birth-time](bug-copy-undetected-without-birth-time.md)
- [empty-start-outdates-current-log](bug-empty-start-outdates-current-log.md)
- [floor-file-misses-unconfirmed-start](bug-floor-file-misses-unconfirmed-start.md)
- [floor-file-segment-number](bug-floor-file-segment-number.md)
- [floor-file-written-before-segment](bug-floor-file-written-before-segment.md)
- [init-backup-restarts-chain](bug-init-backup-restarts-chain.md)
- [init-refuses-replaced-keys](bug-init-refuses-replaced-keys.md)
- [k2-lost-log-completes-fork](bug-k2-lost-log-completes-fork.md)
- [k2-withheld-vote-is-sent](bug-k2-withheld-vote-is-sent.md)
- [k3-double-vote-after-restore](bug-k3-double-vote-after-restore.md)
- [key-backup-has-outdated-genesis](bug-key-backup-has-outdated-genesis.md)
- [last-directory-inherits-restore-mark](bug-last-directory-inherits-restore-mark.md)
- [lost-active-logs-halt-chain](bug-lost-active-logs-halt-chain.md)
- [lost-disk-needs-obsolete-share](bug-lost-disk-needs-obsolete-share.md)
- [mark-restored-accepts-lost-log](bug-mark-restored-accepts-lost-log.md)
- [move-erases-restore-mark](bug-move-erases-restore-mark.md)
- [old-first-log-forgets-copy](bug-old-first-log-forgets-copy.md)
- [remounted-disk-is-rollback](bug-remounted-disk-is-rollback.md)
- [restart-beside-a-cut-link-halts](bug-restart-beside-a-cut-link-halts.md)
- [restore-omits-corrected-addresses](bug-restore-omits-corrected-addresses.md)
- [restore-over-data-confirms-gap](bug-restore-over-data-confirms-gap.md)
- [restored-segments-never-synced](bug-restored-segments-never-synced.md)
- [returned-active-log-stays-lost](bug-returned-active-log-stays-lost.md)
- [sequential-restores-fork](bug-sequential-restores-fork.md)
- [status-before-first-assessment](bug-status-before-first-assessment.md)

## Storage and pruning

- [storage-layout](storage-layout.md)
- [storage-torn-tail](storage-torn-tail.md): an incomplete write against damage
- [pruning-and-state-sync](pruning-and-state-sync.md)
- [pruning-storage](pruning-storage.md): where the earliest height and the epoch are stored
- [paced-periodic-work](paced-periodic-work.md): periodic reads of the active segment
- [one-retention-rule](one-retention-rule.md): one rule for pruning and skipping
- [batches-written-ahead](batches-written-ahead.md): batches are written to the log ahead of their block

Bugs:

- [abandoned-snapshot-stays-in-application](bug-abandoned-snapshot-stays-in-application.md)
- [absent-segment-lowers-tip](bug-absent-segment-lowers-tip.md)
- [archive-lacks-ceremony-checkpoint](bug-archive-lacks-ceremony-checkpoint.md)
- [damaged-active-log-hides-final-block](bug-damaged-active-log-hides-final-block.md)
- [deletion-continues-without-archive](bug-deletion-continues-without-archive.md)
- [directory-lock-network-file-system](bug-directory-lock-network-file-system.md)
- [error-taken-for-answer](bug-error-taken-for-answer.md): failed system calls
- [false-checkpoint-denies-share-for-good](bug-false-checkpoint-denies-share-for-good.md)
- [false-snapshot-exhausts-memory](bug-false-snapshot-exhausts-memory.md)
- [foreign-segments-are-served](bug-foreign-segments-are-served.md)
- [index-rebuild-hides-old-segment](bug-index-rebuild-hides-old-segment.md)
- [interrupted-sync-state-cannot-be-repeated](bug-interrupted-sync-state-cannot-be-repeated.md)
- [large-sectors](bug-large-sectors.md): writes failed on 16 KiB sectors
- [long-gap-hides-missing-segment](bug-long-gap-hides-missing-segment.md)
- [lost-active-log-hides-missing-segment](bug-lost-active-log-hides-missing-segment.md)
- [lost-archive-block-prevents-restore](bug-lost-archive-block-prevents-restore.md)
- [lost-dealing-checkpoint-stops-pruning](bug-lost-dealing-checkpoint-stops-pruning.md)
- [missing-segment-of-repairs](bug-missing-segment-of-repairs.md): some missing blocks went unnoticed
- [numeric-file-name-discards-active-log](bug-numeric-file-name-discards-active-log.md)
- [own-gap-file-counts-as-consent](bug-own-gap-file-counts-as-consent.md)
- [pruning-trusts-damaged-archive](bug-pruning-trusts-damaged-archive.md)
- [rate-limit-defeats-sync-state](bug-rate-limit-defeats-sync-state.md)
- [read-error-erases-log](bug-read-error-erases-log.md)
- [repair-stops-at-lost-block](bug-repair-stops-at-lost-block.md)
- [replaced-segment-hides-pending-body](bug-replaced-segment-hides-pending-body.md)
- [saved-proof-pending-after-restart](bug-saved-proof-pending-after-restart.md)
- [scrub-reads-page-cache](bug-scrub-reads-page-cache.md)
- [scrub-restarts-at-first-height](bug-scrub-restarts-at-first-height.md)
- [slow-chunk-defeats-sync-state](bug-slow-chunk-defeats-sync-state.md)
- [slow-endpoint-defeats-sync-state](bug-slow-endpoint-defeats-sync-state.md)
- [slow-endpoint-holds-sync-state](bug-slow-endpoint-holds-sync-state.md)
- [slow-start-defeats-sync-state](bug-slow-start-defeats-sync-state.md)
- [start-forgets-damage](bug-start-forgets-damage.md)
- [stop-forgets-damage](bug-stop-forgets-damage.md)
- [store-votes-with-known-damage](bug-store-votes-with-known-damage.md)
- [sync-state-drops-unarchived-blocks](bug-sync-state-drops-unarchived-blocks.md)
- [sync-state-fails-after-retention-is-removed](bug-sync-state-fails-after-retention-is-removed.md)
- [sync-state-fails-on-new-node](bug-sync-state-fails-on-new-node.md)
- [transient-read-error-erases-index](bug-transient-read-error-erases-index.md)
- [truncated-tail-is-missed](bug-truncated-tail-is-missed.md)
- [unnoticed-damage-to-active-log](bug-unnoticed-damage-to-active-log.md)
- [unreadable-segment-stops-scrub](bug-unreadable-segment-stops-scrub.md)
- [write-ahead-defeats-disk-pace](bug-write-ahead-defeats-disk-pace.md)

## Operations and monitoring

- [peer-diagnosis](peer-diagnosis.md): reporting misconfigured peers
- [input-limits](input-limits.md)

Bugs:

- [blocked-log-halts-chain](bug-blocked-log-halts-chain.md)
- [configuration-reveals-passwords](bug-configuration-reveals-passwords.md)
- [descriptor-sizing](bug-descriptor-sizing.md): too few file descriptors for the documented clients
- [devnet-leaves-stale-manifest](bug-devnet-leaves-stale-manifest.md)
- [devnet-socket-path-too-long](bug-devnet-socket-path-too-long.md)
- [ended-address-correction-returns](bug-ended-address-correction-returns.md)
- [genesis-ignores-misplaced-keys](bug-genesis-ignores-misplaced-keys.md)
- [grown-set-exhausts-descriptors](bug-grown-set-exhausts-descriptors.md)
- [handover-undoes-set-address](bug-handover-undoes-set-address.md)
- [hung-disk-defeats-sigterm](bug-hung-disk-defeats-sigterm.md)
- [init-drops-leaver-keys](bug-init-drops-leaver-keys.md)
- [invalid-transport-key-accepted](bug-invalid-transport-key-accepted.md)
- [invalid-url-exits-with-one](bug-invalid-url-exits-with-one.md)
- [metrics-refused-at-connection-limit](bug-metrics-refused-at-connection-limit.md)
- [missed-scrape-repeats-alert](bug-missed-scrape-repeats-alert.md)
- [moved-devnet-hangs](bug-moved-devnet-hangs.md)
- [no-alert-without-application](bug-no-alert-without-application.md)
- [past-epoch-reports-false-halt](bug-past-epoch-reports-false-halt.md)
- [peer-port-exhausts-validator-descriptors](bug-peer-port-exhausts-validator-descriptors.md)
- [resend-from-second-address-reorders](bug-resend-from-second-address-reorders.md)
- [restart-loop-fires-no-alert](bug-restart-loop-fires-no-alert.md)
- [root-writes-through-symlink](bug-root-writes-through-symlink.md)
- [second-start-needs-lost-share](bug-second-start-needs-lost-share.md)
- [set-address-blames-correct-validators](bug-set-address-blames-correct-validators.md)
- [set-address-changes-file-mode](bug-set-address-changes-file-mode.md)
- [set-address-on-empty-disk](bug-set-address-on-empty-disk.md)
- [set-address-on-stopped-node](bug-set-address-on-stopped-node.md)
- [set-address-root-umask](bug-set-address-root-umask.md)
- [set-address-stalls-finality](bug-set-address-stalls-finality.md)
- [set-address-without-share](bug-set-address-without-share.md)
- [stall-alert-fires-on-healthy-chain](bug-stall-alert-fires-on-healthy-chain.md)
- [status-all-closed-pipe](bug-status-all-closed-pipe.md): a wrong exit status
- [thread-limit-aborts-key-commands](bug-thread-limit-aborts-key-commands.md)
- [thread-limit-aborts-validator](bug-thread-limit-aborts-validator.md)
- [unit-prevents-key-erasure](bug-unit-prevents-key-erasure.md)
- [unreachable-addresses-pass-attestation](bug-unreachable-addresses-pass-attestation.md)
- [upgrade-steps-omit-directories](bug-upgrade-steps-omit-directories.md)
- [wrong-clock-alert-never-fires](bug-wrong-clock-alert-never-fires.md)

## HTTP API

- [http-delivery](http-delivery.md)
- [intake](intake.md): batches, lookups and the highest rate
- [slow-clients](slow-clients.md)
- [submission-owner](submission-owner.md): one owner for each submission

Bugs:

- [batch-continues-after-503](bug-batch-continues-after-503.md)
- [batch-continues-after-overloaded](bug-batch-continues-after-overloaded.md)
- [batch-refusal-hides-accepted](bug-batch-refusal-hides-accepted.md)
- [block-cache-thrash](bug-block-cache-thrash.md)
- [block-readers-refused](bug-block-readers-refused.md)
- [busy-clients-take-request-memory](bug-busy-clients-take-request-memory.md)
- [development-get-from-page](bug-development-get-from-page.md): a web page could read the diagnostics
- [heavy-reader-cuts-slow-light-reader](bug-heavy-reader-cuts-slow-light-reader.md)
- [http2-burst-closes-connection](bug-http2-burst-closes-connection.md)
- [http2-busy-connection-closed](bug-http2-busy-connection-closed.md)
- [http2-header-charge](bug-http2-header-charge.md): header memory was counted 128 times
- [http2-ignored-data-closes-connection](bug-http2-ignored-data-closes-connection.md)
- [http2-invalid-header-closes-connection](bug-http2-invalid-header-closes-connection.md)
- [http2-invalid-urls](bug-http2-invalid-urls.md): they closed a proxy's connection
- [http2-response-delayed-behind-haproxy](bug-http2-response-delayed-behind-haproxy.md)
- [http2-slow-reader](bug-http2-slow-reader.md): it closed a proxy's connection
- [http2-stream-only-heartbeats](bug-http2-stream-only-heartbeats.md)
- [http2-upgrade-request-closes-connection](bug-http2-upgrade-request-closes-connection.md)
- [light-client-refused](bug-light-client-refused.md): a client that held no memory got 429
- [lookup-races-index-eviction](bug-lookup-races-index-eviction.md)
- [mass-resume-lag](bug-mass-resume-lag.md): subscribers that resumed together never caught up
- [one-address-holds-all-connections](bug-one-address-holds-all-connections.md)
- [one-batch-blocks-submissions](bug-one-batch-blocks-submissions.md)
- [refused-batch-becomes-final](bug-refused-batch-becomes-final.md)
- [resend-search-collapse](bug-resend-search-collapse.md): resent old transactions only timed out
- [result-reader-denies-results](bug-result-reader-denies-results.md)
- [small-batches-exceed-memory-bounds](bug-small-batches-exceed-memory-bounds.md)
- [wait-ignores-timeout-on-disk-stall](bug-wait-ignores-timeout-on-disk-stall.md)
- [wait-timeout-uses-genesis-delay](bug-wait-timeout-uses-genesis-delay.md)

## Clients

- [client](client.md): failover, caching and the outcome search
- [client-trust](client-trust.md): the genesis and later epochs
- [client-answers](client-answers.md): chain identity, resends and extreme parameters
- [genesis-trust](genesis-trust.md): what a client trusts in its genesis
- [client-retry-budget](client-retry-budget.md): the clients' retries in a slow chain
- [skipping-handovers](skipping-handovers.md)

Bugs:

- [block-ranges-stay-on-slow-endpoint](bug-block-ranges-stay-on-slow-endpoint.md)
- [browser-batch-never-fails-over](bug-browser-batch-never-fails-over.md)
- [browser-resend-hides-accepted-batch](bug-browser-resend-hides-accepted-batch.md)
- [client-failover-reorders-batches](bug-client-failover-reorders-batches.md)
- [compact-genesis-defeats-every-handover](bug-compact-genesis-defeats-every-handover.md)
- [compact-genesis-endpoint-sets-timeouts](bug-compact-genesis-endpoint-sets-timeouts.md)
- [compact-genesis-forged-group-key](bug-compact-genesis-forged-group-key.md)
- [downloads-stay-in-slow-start](bug-downloads-stay-in-slow-start.md)
- [early-wait-end-multiplies-submissions](bug-early-wait-end-multiplies-submissions.md)
- [failed-download-makes-proof-invalid](bug-failed-download-makes-proof-invalid.md)
- [false-epoch-stalls-typescript](bug-false-epoch-stalls-typescript.md)
- [false-rejection-ends-submission](bug-false-rejection-ends-submission.md)
- [frozen-endpoint-blocks-retries](bug-frozen-endpoint-blocks-retries.md)
- [hidden-tab-follow-stalls](bug-hidden-tab-follow-stalls.md)
- [https-watch-flow-control-deadlock](bug-https-watch-flow-control-deadlock.md)
- [large-result-is-unprovable](bug-large-result-is-unprovable.md)
- [liar-corrupts-exported-handover](bug-liar-corrupts-exported-handover.md)
- [outcome-fails-behind-load-balancer](bug-outcome-fails-behind-load-balancer.md)
- [outcome-fails-behind-rate-limit](bug-outcome-fails-behind-rate-limit.md)
- [outcome-ignores-frozen-failover](bug-outcome-ignores-frozen-failover.md)
- [outcome-pending-beside-stale-endpoint](bug-outcome-pending-beside-stale-endpoint.md)
- [outcome-search-leaves-fast-endpoint](bug-outcome-search-leaves-fast-endpoint.md)
- [padded-block-defeats-failover](bug-padded-block-defeats-failover.md)
- [password-in-errors](bug-password-in-errors.md)
- [rejection-reported-as-pruned](bug-rejection-reported-as-pruned.md)
- [rust-follow-falls-behind](bug-rust-follow-falls-behind.md)
- [rust-follow-hangs-on-comment-flood](bug-rust-follow-hangs-on-comment-flood.md)
- [rust-hedge-delay-panic](bug-rust-hedge-delay-panic.md)
- [slow-link-duplicate-downloads](bug-slow-link-duplicate-downloads.md)
- [stream-behind-compression](bug-stream-behind-compression.md): a compressing proxy withheld events
- [stream-failover-livelock](bug-stream-failover-livelock.md)
- [submission-alternates-between-refusing-endpoints](bug-submission-alternates-between-refusing-endpoints.md)
- [submit-times-out-after-many-epochs](bug-submit-times-out-after-many-epochs.md)
- [typescript-block-body-crash](bug-typescript-block-body-crash.md)
- [typescript-concurrent-submissions-time-out](bug-typescript-concurrent-submissions-time-out.md)
- [typescript-dispatcher-copy](bug-typescript-dispatcher-copy.md): dependence on the application's `fetch`
- [typescript-distant-dual-stack-endpoint](bug-typescript-distant-dual-stack-endpoint.md)
- [typescript-dns-outage-blocks-failover](bug-typescript-dns-outage-blocks-failover.md)
- [typescript-follow-blocks-ignores-abort](bug-typescript-follow-blocks-ignores-abort.md)
- [typescript-follow-stays-behind](bug-typescript-follow-stays-behind.md)
- [typescript-keeps-old-address](bug-typescript-keeps-old-address.md)
- [typescript-lookups-inside-fetch](bug-typescript-lookups-inside-fetch.md)
- [typescript-proved-query-times-out](bug-typescript-proved-query-times-out.md)
- [typescript-resolves-each-name-twice](bug-typescript-resolves-each-name-twice.md)
- [typescript-search-domain-waits](bug-typescript-search-domain-waits.md)
- [typescript-stalled-body-hang](bug-typescript-stalled-body-hang.md)
- [typescript-submit-never-leaves-slow-liar](bug-typescript-submit-never-leaves-slow-liar.md)
- [typescript-unverified-fields](bug-typescript-unverified-fields.md)
- [verify-refuses-epoch-array](bug-verify-refuses-epoch-array.md)
- [watch-never-connects-with-slow-dns](bug-watch-never-connects-with-slow-dns.md)
- [watch-omits-handovers](bug-watch-omits-handovers.md)

## Bridge example

Bugs:

- [bridge-chain-id-spelling](bug-bridge-chain-id-spelling.md)
- [bridge-failed-sync-loses-payout](bug-bridge-failed-sync-loses-payout.md)
- [bridge-falls-behind-other-custodian](bug-bridge-falls-behind-other-custodian.md)
- [bridge-large-ledger-no-restart](bug-bridge-large-ledger-no-restart.md)
- [bridge-lock-double-payout](bug-bridge-lock-double-payout.md)
- [bridge-pays-failed-transfer](bug-bridge-pays-failed-transfer.md)
- [bridge-pays-into-replaced-file](bug-bridge-pays-into-replaced-file.md)
- [bridge-repays-line-without-newline](bug-bridge-repays-line-without-newline.md)
- [bridge-result-lookups-fall-behind](bug-bridge-result-lookups-fall-behind.md)
- [bridge-stays-on-slow-results](bug-bridge-stays-on-slow-results.md)
- [bridge-upgrade-double-payout](bug-bridge-upgrade-double-payout.md)
- [bridge-upgrade-skips-transfers](bug-bridge-upgrade-skips-transfers.md)
- [bridge-wrong-key-skips-transfers](bug-bridge-wrong-key-skips-transfers.md)

## Harness and reports

- [harness](harness.md)
- [history-check](history-check.md)
- [changes-in-the-harness](changes-in-the-harness.md): changes of the validator set
- [packet-emulation](packet-emulation.md)
- [coordinated-hosts](coordinated-hosts.md): runs on several machines
- [calibration](calibration.md): choosing the share width
- [headline-network](headline-network.md): the network of the published result
- [baseline](baseline.md)
- [slow-paths](slow-paths.md): the time of preparation, `genesis`, reports and the TypeScript replay
- [publication](publication.md): the runs behind the published report, its marks, and the manual
- [figures-of-0.5.0](figures-of-0.5.0.md): the published runs of 0.5.0, its comparison with 0.4.0, the highest rates and slow links
- [figures-of-0.3.0](figures-of-0.3.0.md): faults, 4,000 validators and one machine, which 0.5.0 has not run at full size
- [speed-on-machines](speed-on-machines.md): a wallet's wait on real machines
- [limits-on-machines](limits-on-machines.md)
- [random-scenarios](random-scenarios.md)

Bugs:

- [audit-blames-injected-damage](bug-audit-blames-injected-damage.md)
- [audit-during-run-false-p4](bug-audit-during-run-false-p4.md)
- [audit-findings-ignored](bug-audit-findings-ignored.md)
- [audit-skips-disks](bug-audit-skips-disks.md)
- [catch-up-never-observed](bug-catch-up-never-observed.md)
- [check-accepts-wrong-positions](bug-check-accepts-wrong-positions.md)
- [clock-correction-false-halt](bug-clock-correction-false-halt.md)
- [clock-skew-false-p3](bug-clock-skew-false-p3.md)
- [clock-step-breaks-promises](bug-clock-step-breaks-promises.md)
- [clock-step-false-p5](bug-clock-step-false-p5.md)
- [clock-step-leaves-power-cut-unjudged](bug-clock-step-leaves-power-cut-unjudged.md)
- [clock-step-meets-limits](bug-clock-step-meets-limits.md)
- [corrupt-history-accepted](bug-corrupt-history-accepted.md)
- [crash-before-fault-is-lost](bug-crash-before-fault-is-lost.md)
- [crash-ignored-in-unfinished-history](bug-crash-ignored-in-unfinished-history.md)
- [disk-check-admits-too-small-disk](bug-disk-check-admits-too-small-disk.md)
- [emulated-outage-false-halt](bug-emulated-outage-false-halt.md)
- [failed-runs-count-once](bug-failed-runs-count-once.md)
- [fault-on-halted-target-dropped](bug-fault-on-halted-target-dropped.md)
- [fault-without-target-meets-limits](bug-fault-without-target-meets-limits.md)
- [follower-skips-link-delay](bug-follower-skips-link-delay.md)
- [follower-without-upstreams-must-agree](bug-follower-without-upstreams-must-agree.md)
- [harness-blames-correct-cluster](bug-harness-blames-correct-cluster.md)
- [history-max-delay-is-unchecked](bug-history-max-delay-is-unchecked.md)
- [later-pause-hides-halt](bug-later-pause-hides-halt.md)
- [limits-pass-on-absent-events](bug-limits-pass-on-absent-events.md)
- [loopback-hosts-share-proxy-address](bug-loopback-hosts-share-proxy-address.md)
- [merge-counts-history-copies-twice](bug-merge-counts-history-copies-twice.md)
- [merge-mixes-builds](bug-merge-mixes-builds.md)
- [merge-passes-unverified-promise](bug-merge-passes-unverified-promise.md)
- [named-sender-has-one-endpoint](bug-named-sender-has-one-endpoint.md)
- [old-curve-survives-report](bug-old-curve-survives-report.md)
- [outage-at-end-hides-disagreeing-applications](bug-outage-at-end-hides-disagreeing-applications.md)
- [own-sigterm-is-unexpected-exit](bug-own-sigterm-is-unexpected-exit.md)
- [page-omits-qualifications](bug-page-omits-qualifications.md)
- [paused-emulator-false-halt](bug-paused-emulator-false-halt.md)
- [paused-host-false-halt](bug-paused-host-false-halt.md)
- [probes-add-unreported-load](bug-probes-add-unreported-load.md)
- [progress-exceeds-duration](bug-progress-exceeds-duration.md)
- [refusal-limit-ignores-genesis](bug-refusal-limit-ignores-genesis.md)
- [region-loss-ignores-fault-at-zero](bug-region-loss-ignores-fault-at-zero.md)
- [region-loss-ignores-stop](bug-region-loss-ignores-stop.md)
- [rejoin-erases-audited-loss](bug-rejoin-erases-audited-loss.md)
- [report-accepts-mismatched-pair](bug-report-accepts-mismatched-pair.md)
- [report-counts-one-run-twice](bug-report-counts-one-run-twice.md)
- [report-ignores-audit-of-old-release](bug-report-ignores-audit-of-old-release.md)
- [report-ignores-crash-before-interruption](bug-report-ignores-crash-before-interruption.md)
- [report-mislabels-changes](bug-report-mislabels-changes.md)
- [report-omits-failed-run](bug-report-omits-failed-run.md)
- [report-overwrites-run-page](bug-report-overwrites-run-page.md)
- [report-skips-symlinked-run](bug-report-skips-symlinked-run.md)
- [results-never-fail-over](bug-results-never-fail-over.md)
- [resumed-sweep-keeps-share-cost](bug-resumed-sweep-keeps-share-cost.md)
- [role-partition-false-p5](bug-role-partition-false-p5.md)
- [run-ignores-own-scrub](bug-run-ignores-own-scrub.md)
- [run-passes-with-diverged-applications](bug-run-passes-with-diverged-applications.md)
- [run-passes-without-an-outcome](bug-run-passes-without-an-outcome.md)
- [saturation-ignores-affinity](bug-saturation-ignores-affinity.md)
- [serial-judged-at-level-full](bug-serial-judged-at-level-full.md)
- [share-cost-measured-zero](bug-share-cost-measured-zero.md)
- [shared-output-directory](bug-shared-output-directory.md): a run reported another run's results
- [short-run-passes-with-diverged-applications](bug-short-run-passes-with-diverged-applications.md)
- [slow-target-must-catch-up](bug-slow-target-must-catch-up.md)
- [small-cpu-quota-never-saturated](bug-small-cpu-quota-never-saturated.md)
- [subscribers-reconnect-too-often](bug-subscribers-reconnect-too-often.md)
- [summary-invents-timeout-before-fault](bug-summary-invents-timeout-before-fault.md)
- [summary-of-prefix-covers-history](bug-summary-of-prefix-covers-history.md)
- [summary-omits-missing-catch-up](bug-summary-omits-missing-catch-up.md)
- [sweep-deletes-finished-runs](bug-sweep-deletes-finished-runs.md)
- [sweep-rejects-own-share-width](bug-sweep-rejects-own-share-width.md)
- [sweep-resume-hides-violations](bug-sweep-resume-hides-violations.md)
- [sweep-retry-hides-startup-crash](bug-sweep-retry-hides-startup-crash.md)
- [unapplied-delays-give-yes](bug-unapplied-delays-give-yes.md): a verdict named delays that were never applied
- [unsynchronized-host-counts-for-verdict](bug-unsynchronized-host-counts-for-verdict.md)
- [verdict-ignores-load-and-size](bug-verdict-ignores-load-and-size.md)

## Tests and independent checks

- [simulator-coverage](simulator-coverage.md)
- [large-set-rules-in-small-seeds](large-set-rules-in-small-seeds.md)
- [simulated-hosts](simulated-hosts.md)
- [model-searches](model-searches.md): the results of 0.2.0
- [fuzzing](fuzzing.md)
- [test-review](test-review.md)
- [independent-check](independent-check.md)
- [independent-check-4](independent-check-4.md)
- [independent-check-5](independent-check-5.md)
- [independent-check-6](independent-check-6.md): changes of the set, followers, the ledger and pruning in one history
- [independent-check-7](independent-check-7.md): the release of 0.5.0, and a halt that reordered transactions
- [campaign-traffic](campaign-traffic.md): the campaign's second run: order, tiny payloads and loaded changes
- [history-scenarios](history-scenarios.md): four gaps in the history check
- [cost-of-the-safety-fixes](cost-of-the-safety-fixes.md): what the safety fixes cost together
- [independent-check-8](independent-check-8.md): eighth independent check
- [independent-check-9](independent-check-9.md): the release of 0.6.0
- [checker-misses-routed-votes](bug-checker-misses-routed-votes.md)
- [random-procedures](random-procedures.md)
- [manual-contradictions](manual-contradictions.md)
- [audit-of-leads](audit-of-leads.md)
- [changed-tests-of-0.6.0](changed-tests-of-0.6.0.md)
- [reproductions-on-0.6.0](reproductions-on-0.6.0.md)

Bugs:

- [follower-test-listens-on-port-9](bug-follower-test-listens-on-port-9.md)
- [mock-crash-keeps-backlog](bug-mock-crash-keeps-backlog.md)
- [restart-test-finds-its-port-in-use](bug-restart-test-finds-its-port-in-use.md)
- [small-seed-needs-every-merger](bug-small-seed-needs-every-merger.md)
