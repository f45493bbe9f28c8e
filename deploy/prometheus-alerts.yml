# Alert rules for tiercert validators. Add this file to `rule_files`, and scrape /metrics on each validator's
# API address under the job name "tiercert". The thresholds suit the default block interval of 500 ms, and
# any scrape interval up to Prometheus's default of one minute.
# `promtool test rules prometheus-alerts.test.yml` fires each rule.
groups:
  - name: tiercert
    rules:
      - alert: TiercertValidatorDown
        expr: up{job="tiercert"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes"
          description: "Check the process and its log. A validator stops after a failed write or sync."

      # Each restart resets the `for` of the other rules, or falls between two scrapes.
      - alert: TiercertRestartLoop
        expr: changes(process_start_time_seconds{job="tiercert"}[10m]) >= 4
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} keeps restarting"
          description: "Read the end of its log, and check the host for out-of-memory kills."

      - alert: TiercertProtocolUnresponsive
        expr: tiercert_protocol_responsive == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The protocol thread of {{ $labels.instance }} does not reply"
          description: "Check the host for CPU starvation and swapping."

      - alert: TiercertNoQuorum
        expr: tiercert_state{state="no_quorum"} == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot reach a quorum"
          description: "If all validators report this, finality has stopped. Otherwise check this one's network."

      # `idelta` compares the last two samples, whatever their distance.
      - alert: TiercertFinalityStalled
        expr: >-
          idelta(tiercert_height{level="saved"}[5m]) == 0
          unless on (job, instance) tiercert_not_ready{reason="before_genesis"} == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The saved height of {{ $labels.instance }} does not advance"
          description: "Compare the three levels: the lowest one that stalls is the stage at fault."

      # Heights can rise while requests are refused. The average also covers validators that are ready now and then.
      - alert: TiercertNoService
        expr: >-
          max by (job) (
            avg_over_time(tiercert_state{state="ready"}[3m])
            + on (job, instance) avg_over_time(tiercert_not_ready{reason="before_genesis"}[3m])
          ) < 0.5
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Every scraped validator refuses submissions most of the time"
          description: "tiercert_not_ready has the reason. If heights still rise, look for slow disks, hosts or links."

      - alert: TiercertApplicationNotReady
        expr: tiercert_application_state{state="ready"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The application of {{ $labels.instance }} is not ready"
          description: "The node refuses submissions, and signs no results. Its log names the cause. A replay ends by itself."

      - alert: TiercertResultsStalled
        expr: >-
          max by (job) (idelta(tiercert_certified_app_height[5m])) == 0
          and max by (job) (idelta(tiercert_height{level="saved"}[5m])) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Blocks become final, but no results are certified"
          description: "Fewer than t applications run and agree, so every submission is refused. Check those that tiercert_validator_down names."

      - alert: TiercertQuorumAtRisk
        expr: max by (job) (tiercert_quorum_margin and on (job, instance) tiercert_state{state="ready"} == 1) <= 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Finality stops if one more validator fails"
          description: "Bring back the validators that tiercert_validator_down names, and restart no other."

      - alert: TiercertDuplicateKey
        expr: max by (job, validator) (tiercert_duplicate_key) == 1
        labels: {severity: critical}
        annotations:
          summary: "The key of validator {{ $labels.validator }} runs in two processes"
          description: "It counts among the faulty validators. Its operator must stop one of the processes."

      # A validator whose clock is over 450 ms behind can be ready, but no longer counts in the quorum margin.
      - alert: TiercertWrongClock
        expr: max without (reason) (tiercert_not_ready{reason="wrong_clock"} == 1 or tiercert_clock_error_seconds < -0.45)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The clock of {{ $labels.instance }} is wrong"
          description: "It lowers the quorum margin, and may refuse submissions, until the clock is corrected. tiercert_clock_error_seconds is positive if it is ahead."

      - alert: TiercertValidatorBehind
        expr: >-
          max by (job) (tiercert_height{level="full"}) - on (job) group_right ()
          tiercert_height{level="full"} > 240
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is {{ $value }} heights behind"
          description: "Check its bandwidth and its disk if the gap does not shrink."

      - alert: TiercertNotVoting
        expr: tiercert_voting == 0 unless on (job, instance) tiercert_not_ready{reason="before_genesis"} == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not vote"
          description: "It counts among the faulty validators until it has recovered."

      - alert: TiercertNotReady
        expr: tiercert_not_ready{reason=~"catching_up|damaged_blocks|finality_stalled"} == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is not ready: {{ $labels.reason }}"
          description: "It refuses submissions and waits. Check its log, its bandwidth and its disk. If its links are slower than the load, cap the chain's rate."

      - alert: TiercertPeerDown
        expr: count by (job, validator) (tiercert_validator_down and on (job, instance) tiercert_state{state="ready"} == 1)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Validator {{ $labels.validator }} is down"
          description: "It lowers the quorum margin. Contact its operator."

      - alert: TiercertQuorumFlapping
        expr: increase(tiercert_quorum_losses_total[15m]) >= 3
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps losing its quorum"
          description: "Each loss is too short for TiercertNoQuorum. Check its network, and max_delay_ms of the genesis."

      - alert: TiercertForeignChain
        expr: increase(tiercert_foreign_chain_handshakes_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "A peer of {{ $labels.instance }} has another genesis"
          description: "The log names the peer. Compare chain_id in the status of both."

      - alert: TiercertOtherPeerVersion
        expr: increase(tiercert_other_version_handshakes_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "A peer of {{ $labels.instance }} has another peer protocol version"
          description: "The two cannot connect. The log names the peer and both versions."

      - alert: TiercertOtherParameters
        expr: count by (job) (tiercert_other_parameters_peers > 0)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} validators have a peer with other genesis parameters"
          description: "Finality can stall. tiercert_other_parameters names the peers, and the log names the values."

      # A validator with a closed port falls back for all its peers, and each of those only for a few of theirs.
      - alert: TiercertDatagramsBlocked
        expr: tiercert_tcp_fallback_peers > on (job, instance) sum by (job, instance) (tiercert_connected_peers{transport="udp"})
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} reaches most peers of other regions over TCP"
          description: "Open its peer port for UDP in both directions, and check the MTU."

      - alert: TiercertPeerOnTcp
        expr: >-
          count by (job, validator) (
            tiercert_tcp_fallback and on (job, instance) tiercert_connected_peers{transport="udp"} > 0
          )
        for: 10m
        labels: {severity: info}
        annotations:
          summary: "Validator {{ $labels.validator }} is reached over TCP, and other peers over UDP"
          description: "Its operator should open its peer port for UDP."

      - alert: TiercertLongRoundTrip
        # Twice the default max_delay_ms, and a third more.
        expr: max by (job, peer_region) (tiercert_peer_round_trip_seconds{statistic="median"}) > 0.4
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The round trip to region {{ $labels.peer_region }} is up to {{ $value | humanizeDuration }}"
          description: "Check the routes and the load of the links, or raise max_delay_ms of the genesis."

      - alert: TiercertWaitingForGenesis
        expr: tiercert_genesis_wait_seconds > 0
        for: 10m
        labels: {severity: info}
        annotations:
          summary: "{{ $labels.instance }} waits {{ $value | humanizeDuration }} more for the genesis time"
          description: "If the chain should be running, check the clock of the host and genesis_time_ms."

      - alert: TiercertFinalitySlow
        expr: >-
          histogram_quantile(0.99, rate(tiercert_finality_latency_seconds_bucket{level="full"}[5m])) > 1.5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 time to the full certificate on {{ $labels.instance }} is {{ $value | humanizeDuration }}"
          description: "Check view timeouts, the combine backlog, sync times and the host's clock."

      - alert: TiercertCombineBacklog
        expr: tiercert_combine_backlog > 3
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} heights on {{ $labels.instance }} await their full certificate"
          description: "The combiners lack CPU, or too many of them are offline."

      - alert: TiercertViewTimeouts
        expr: rate(tiercert_view_timeouts_total[5m]) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Views keep timing out on {{ $labels.instance }}"
          description: "Proposers are failing, or network delays exceed max_delay_ms of the genesis."

      - alert: TiercertInvalidShares
        expr: >-
          sum by (job) (rate(tiercert_shares_rejected_total[10m]))
          / sum by (job) (rate(tiercert_shares_checked_total[10m])) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the threshold shares are invalid"
          description: "Some validators are faulty. Each invalid share adds to the combiners' CPU time."

      # A series appears with its first invalid input, which `increase` alone would miss. It is new only if
      # a complete scrape 10 minutes ago lacked it, or if the process is younger. A gap in the metrics shows neither.
      - alert: TiercertInvalidShareSender
        expr: >-
          sum by (job, validator) (
            increase(tiercert_invalid_shares_total[10m]) > 0
            or (tiercert_invalid_shares_total unless tiercert_invalid_shares_total offset 10m
              and on (job, instance) (
                (up offset 10m == 1 unless tiercert_protocol_responsive offset 10m == 0)
                or process_start_time_seconds > time() - 600
              ))
          )
        labels: {severity: warning}
        annotations:
          summary: "Validator {{ $labels.validator }} sends invalid threshold shares"
          description: "Its share key is damaged, or it is faulty. Contact its operator."

      - alert: TiercertInvalidInputSender
        expr: >-
          sum by (job, validator) (
            increase(tiercert_invalid_inputs_total[10m]) > 0
            or (tiercert_invalid_inputs_total unless tiercert_invalid_inputs_total offset 10m
              and on (job, instance) (
                (up offset 10m == 1 unless tiercert_protocol_responsive offset 10m == 0)
                or process_start_time_seconds > time() - 600
              ))
          )
        labels: {severity: warning}
        annotations:
          summary: "Validator {{ $labels.validator }} sends invalid messages"
          description: "It is faulty, or its genesis has other parameters. Contact its operator."

      - alert: TiercertStorageDamaged
        expr: tiercert_damaged_heights > 0 or tiercert_damaged_files > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} casts no store vote, because its damaged data is not repaired"
          description: "Check the disk's health and the log. If its peers prune, list an archive in its configuration."

      - alert: TiercertArchivesUnavailable
        expr: tiercert_pruning_limited{cause="archives"} == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not prune, because its archives are down or lack its old blocks"
          description: "Its disk fills meanwhile. Repair the archives that its log names."

      - alert: TiercertSlowDisk
        expr: rate(tiercert_disk_sync_seconds_total[5m]) / rate(tiercert_disk_syncs_total[5m]) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "A sync on {{ $labels.instance }} takes {{ $value | humanizeDuration }} on average"
          description: "Each vote waits for a sync, so this delays finality."

      - alert: TiercertRefusingClients
        expr: rate(tiercert_http_errors_total{code="overloaded"}[5m]) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses {{ $value | humanize }} requests a second"
          description: "Spread clients over more validators, or raise [api.limits]."

      - alert: TiercertConnectionsNearLimit
        expr: tiercert_http_connections / tiercert_http_max_connections > 0.9
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} uses {{ $value | humanizePercentage }} of its client connections"
          description: "Raise api.limits.max_connections and the limit on file descriptors."
