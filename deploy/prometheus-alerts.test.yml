# Run with `promtool test rules prometheus-alerts.test.yml`. In each case a fault begins after 15 minutes, so its
# alert must be absent at 14 minutes and firing at 29.
rule_files: [prometheus-alerts.yml]
evaluation_interval: 15s
tests:
  # Prometheus's default interval. The chain starts after 5 minutes, and no alert is even pending afterwards.
  - interval: 1m
    input_series:
      - {series: 'up{job="tiercert", instance="a"}', values: 1x29}
      - {series: 'tiercert_height{job="tiercert", instance="a", level="saved"}', values: 0x4 120+120x24}
      - {series: 'tiercert_state{job="tiercert", instance="a", state="ready"}', values: 0x4 1x24}
      - {series: 'tiercert_not_ready{job="tiercert", instance="a", reason="before_genesis"}', values: 1x4 0x24}
      - {series: 'tiercert_quorum_margin{job="tiercert", instance="a"}', values: 1x29}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS[29m])', eval_time: 29m, exp_samples: []}

  - interval: 1m
    input_series:
      - {series: 'tiercert_height{job="tiercert", instance="a", level="saved"}', values: 0+120x14 1680x14}
    alert_rule_test: [{alertname: TiercertFinalityStalled, eval_time: 14m}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="TiercertFinalityStalled", alertstate="firing"})
        eval_time: 16m
        exp_samples: [{value: 1}]

  # Validator b is ready in one sample of three.
  - interval: 1m
    input_series:
      - {series: 'tiercert_state{job="tiercert", instance="a", state="ready"}', values: 1x4 0x24}
      - {series: 'tiercert_state{job="tiercert", instance="b", state="ready"}', values: 1x14 0 0 1 0 0 1 0 0 1 0 0}
      - {series: 'tiercert_not_ready{job="tiercert", instance="a", reason="before_genesis"}', values: 0x29}
      - {series: 'tiercert_not_ready{job="tiercert", instance="b", reason="before_genesis"}', values: 0x29}
    alert_rule_test: [{alertname: TiercertNoService, eval_time: 14m}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="TiercertNoService", alertstate="firing"})
        eval_time: 22m30s
        exp_samples: [{value: 1}]

  - interval: 15s
    input_series:
      - {series: 'up{job="tiercert", instance="a"}', values: 1x59 0x59}
    alert_rule_test: [{alertname: TiercertValidatorDown, eval_time: 14m}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="TiercertValidatorDown", alertstate="firing"})
        eval_time: 29m
        exp_samples: [{value: 1}]

  - interval: 15s
    input_series:
      - {series: 'tiercert_protocol_responsive{job="tiercert", instance="a"}', values: 1x59 0x59}
    alert_rule_test: [{alertname: TiercertProtocolUnresponsive, eval_time: 14m}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="TiercertProtocolUnresponsive", alertstate="firing"})
        eval_time: 29m
        exp_samples: [{value: 1}]

  - interval: 15s
    input_series:
      - {series: 'tiercert_state{job="tiercert", instance="a", state="no_quorum"}', values: 0x59 1x59}
    alert_rule_test: [{alertname: TiercertNoQuorum, eval_time: 14m}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="TiercertNoQuorum", alertstate="firing"})
        eval_time: 29m
        exp_samples: [{value: 1}]

  - interval: 15s
    input_series:
      - {series: 'tiercert_height{job="tiercert", instance="a", level="saved"}', values: 0x119}
      - {series: 'tiercert_not_ready{job="tiercert", instance="a", reason="before_genesis"}', values: 1x59 0x59}
    alert_rule_test: [{alertname: TiercertFinalityStalled, eval_time: 14m}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="TiercertFinalityStalled", alertstate="firing"})
        eval_time: 29m
        exp_samples: [{value: 1}]

  - interval: 15s
    input_series:
      - {series: 'tiercert_quorum_margin{job="tiercert", instance="a"}', values: 1x59 0x59}
      - {series: 'tiercert_state{job="tiercert", instance="a", state="ready"}', values: 1x119}
    alert_rule_test: [{alertname: TiercertQuorumAtRisk, eval_time: 14m}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="TiercertQuorumAtRisk", alertstate="firing"})
        eval_time: 29m
        exp_samples: [{value: 1}]

  - interval: 15s
    input_series:
      - {series: 'tiercert_duplicate_key{job="tiercert", instance="a", validator="3"}', values: _x60 1x59}
    alert_rule_test: [{alertname: TiercertDuplicateKey, eval_time: 14m}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="TiercertDuplicateKey", alertstate="firing"})
        eval_time: 29m
        exp_samples: [{value: 1}]

  - interval: 15s
    input_series:
      - {series: 'tiercert_not_ready{job="tiercert", instance="a", reason="wrong_clock"}', values: 0x59 1x59}
    alert_rule_test: [{alertname: TiercertWrongClock, eval_time: 14m}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="TiercertWrongClock", alertstate="firing"})
        eval_time: 29m
        exp_samples: [{value: 1}]

  - interval: 15s
    input_series:
      - {series: 'tiercert_height{job="tiercert", instance="a", level="full"}', values: 0+30x59 1800+0x59}
      - {series: 'tiercert_height{job="tiercert", instance="b", level="full"}', values: 0+30x119}
    alert_rule_test: [{alertname: TiercertValidatorBehind, eval_time: 14m}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="TiercertValidatorBehind", alertstate="firing"})
        eval_time: 29m
        exp_samples: [{value: 1}]

  - interval: 15s
    input_series:
      - {series: 'tiercert_voting{job="tiercert", instance="a"}', values: 0x119}
      - {series: 'tiercert_not_ready{job="tiercert", instance="a", reason="before_genesis"}', values: 1x59 0x59}
    alert_rule_test: [{alertname: TiercertNotVoting, eval_time: 14m}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="TiercertNotVoting", alertstate="firing"})
        eval_time: 29m
        exp_samples: [{value: 1}]

  - interval: 15s
    input_series:
      - {series: 'tiercert_not_ready{job="tiercert", instance="a", reason="damaged_blocks"}', values: 0x59 1x59}
    alert_rule_test: [{alertname: TiercertNotReady, eval_time: 14m}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="TiercertNotReady", alertstate="firing"})
        eval_time: 29m
        exp_samples: [{value: 1}]

  - interval: 15s
    input_series:
      - {series: 'tiercert_validator_down{job="tiercert", instance="a", validator="3"}', values: _x60 1x59}
      - {series: 'tiercert_state{job="tiercert", instance="a", state="ready"}', values: 1x119}
    alert_rule_test: [{alertname: TiercertPeerDown, eval_time: 14m}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="TiercertPeerDown", alertstate="firing"})
        eval_time: 29m
        exp_samples: [{value: 1}]

  - interval: 15s
    input_series:
      - {series: 'tiercert_quorum_losses_total{job="tiercert", instance="a"}', values: 0x29 1x29 1+1x59}
    alert_rule_test: [{alertname: TiercertQuorumFlapping, eval_time: 14m}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="TiercertQuorumFlapping", alertstate="firing"})
        eval_time: 29m
        exp_samples: [{value: 1}]

  - interval: 15s
    input_series:
      - {series: 'tiercert_foreign_chain_handshakes_total{job="tiercert", instance="a"}', values: 0+0x59 0+1x59}
    alert_rule_test: [{alertname: TiercertForeignChain, eval_time: 14m}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="TiercertForeignChain", alertstate="firing"})
        eval_time: 29m
        exp_samples: [{value: 1}]

  - interval: 15s
    input_series:
      - {series: 'tiercert_other_version_handshakes_total{job="tiercert", instance="a"}', values: 0+0x59 0+1x59}
    alert_rule_test: [{alertname: TiercertOtherPeerVersion, eval_time: 14m}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="TiercertOtherPeerVersion", alertstate="firing"})
        eval_time: 29m
        exp_samples: [{value: 1}]

  - interval: 15s
    input_series:
      - {series: 'tiercert_genesis_wait_seconds{job="tiercert", instance="a"}', values: 0x59 3600-15x59}
    alert_rule_test: [{alertname: TiercertWaitingForGenesis, eval_time: 14m}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="TiercertWaitingForGenesis", alertstate="firing"})
        eval_time: 29m
        exp_samples: [{value: 1}]

  - interval: 15s
    input_series:
      - {series: 'tiercert_finality_latency_seconds_bucket{job="tiercert", instance="a", level="full", le="1.5"}', values: 0+30x59 1800+20x59}
      - {series: 'tiercert_finality_latency_seconds_bucket{job="tiercert", instance="a", level="full", le="2.0"}', values: 0+30x59 1800+30x59}
      - {series: 'tiercert_finality_latency_seconds_bucket{job="tiercert", instance="a", level="full", le="+Inf"}', values: 0+30x59 1800+30x59}
    alert_rule_test: [{alertname: TiercertFinalitySlow, eval_time: 14m}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="TiercertFinalitySlow", alertstate="firing"})
        eval_time: 29m
        exp_samples: [{value: 1}]

  - interval: 15s
    input_series:
      - {series: 'tiercert_combine_backlog{job="tiercert", instance="a"}', values: 1x59 4x59}
    alert_rule_test: [{alertname: TiercertCombineBacklog, eval_time: 14m}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="TiercertCombineBacklog", alertstate="firing"})
        eval_time: 29m
        exp_samples: [{value: 1}]

  - interval: 15s
    input_series:
      - {series: 'tiercert_view_timeouts_total{job="tiercert", instance="a"}', values: 0+1x59 60+10x59}
    alert_rule_test: [{alertname: TiercertViewTimeouts, eval_time: 14m}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="TiercertViewTimeouts", alertstate="firing"})
        eval_time: 29m
        exp_samples: [{value: 1}]

  - interval: 15s
    input_series:
      - {series: 'tiercert_shares_rejected_total{job="tiercert", instance="a"}', values: 0+1x59 60+30x59}
      - {series: 'tiercert_shares_checked_total{job="tiercert", instance="a"}', values: 0+100x59 6000+100x59}
    alert_rule_test: [{alertname: TiercertInvalidShares, eval_time: 14m}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="TiercertInvalidShares", alertstate="firing"})
        eval_time: 29m
        exp_samples: [{value: 1}]

  - interval: 15s
    input_series:
      - {series: 'up{job="tiercert", instance="a"}', values: 1x119}
      - {series: 'tiercert_invalid_shares_total{job="tiercert", instance="a", validator="3"}', values: _x100 1x19}
    alert_rule_test: [{alertname: TiercertInvalidShareSender, eval_time: 14m}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="TiercertInvalidShareSender", alertstate="firing"})
        eval_time: 29m
        exp_samples: [{value: 1}]

  # A failed scrape does not make an old series new.
  - interval: 15s
    input_series:
      - {series: 'up{job="tiercert", instance="a"}', values: 1x59 0x7 1x60}
      - {series: 'tiercert_invalid_shares_total{job="tiercert", instance="a", validator="3"}', values: 1x59 stale _x7 1x60}
      - {series: 'tiercert_invalid_inputs_total{job="tiercert", instance="a", validator="3"}', values: 1x59 stale _x7 1x60}
    alert_rule_test:
      - {alertname: TiercertInvalidShareSender, eval_time: 26m}
      - {alertname: TiercertInvalidInputSender, eval_time: 26m}

  # Nor does an outage of Prometheus.
  - interval: 1m
    input_series:
      - {series: 'up{job="tiercert", instance="a"}', values: 1x20 _x8 1x20}
      - {series: 'process_start_time_seconds{job="tiercert", instance="a"}', values: 1x20 _x8 1x20}
      - {series: 'tiercert_invalid_shares_total{job="tiercert", instance="a", validator="3"}', values: 1x20 _x8 1x20}
      - {series: 'tiercert_invalid_inputs_total{job="tiercert", instance="a", validator="3"}', values: 1x20 _x8 1x20}
    alert_rule_test:
      - {alertname: TiercertInvalidShareSender, eval_time: 37m}
      - {alertname: TiercertInvalidInputSender, eval_time: 37m}

  # Nor does the first scrape of an old process.
  - interval: 1m
    input_series:
      - {series: 'up{job="tiercert", instance="a"}', values: _x30 1x20}
      - {series: 'process_start_time_seconds{job="tiercert", instance="a"}', values: _x30 1x20}
      - {series: 'tiercert_invalid_shares_total{job="tiercert", instance="a", validator="3"}', values: _x30 1x20}
      - {series: 'tiercert_invalid_inputs_total{job="tiercert", instance="a", validator="3"}', values: _x30 1x20}
    alert_rule_test:
      - {alertname: TiercertInvalidShareSender, eval_time: 37m}
      - {alertname: TiercertInvalidInputSender, eval_time: 37m}

  # The first scrape of a new process has only new series.
  - interval: 1m
    input_series:
      - {series: 'up{job="tiercert", instance="a"}', values: _x30 1x20}
      - {series: 'process_start_time_seconds{job="tiercert", instance="a"}', values: _x30 1790x20}
      - {series: 'tiercert_invalid_shares_total{job="tiercert", instance="a", validator="3"}', values: _x30 1x20}
      - {series: 'tiercert_invalid_inputs_total{job="tiercert", instance="a", validator="3"}', values: _x30 1x20}
    promql_expr_test:
      - expr: count(ALERTS{alertname=~"TiercertInvalid(Share|Input)Sender", alertstate="firing"})
        eval_time: 37m
        exp_samples: [{value: 2}]

  # After a restart of the instance, the series is new although it returns with its old value.
  - interval: 15s
    input_series:
      - {series: 'up{job="tiercert", instance="a"}', values: 1x130}
      - {series: 'tiercert_invalid_shares_total{job="tiercert", instance="a", validator="3"}', values: 1x9 stale _x90 1x29}
    promql_expr_test:
      - expr: count(ALERTS{alertname="TiercertInvalidShareSender", alertstate="firing"})
        eval_time: 29m
        exp_samples: [{value: 1}]

  - interval: 15s
    input_series:
      - {series: 'tiercert_invalid_inputs_total{job="tiercert", instance="a", validator="3"}', values: 0+0x59 0+1x59}
    alert_rule_test: [{alertname: TiercertInvalidInputSender, eval_time: 14m}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="TiercertInvalidInputSender", alertstate="firing"})
        eval_time: 29m
        exp_samples: [{value: 1}]

  - interval: 15s
    input_series:
      - {series: 'tiercert_damaged_heights{job="tiercert", instance="a"}', values: 0x59 2x59}
      - {series: 'tiercert_damaged_files{job="tiercert", instance="b"}', values: 0x59 1x59}
    alert_rule_test: [{alertname: TiercertStorageDamaged, eval_time: 14m}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="TiercertStorageDamaged", alertstate="firing"})
        eval_time: 29m
        exp_samples: [{value: 2}]

  - interval: 15s
    input_series:
      - {series: 'tiercert_pruning_limited{job="tiercert", instance="a", cause="archives"}', values: 0x59 1x59}
      - {series: 'tiercert_pruning_limited{job="tiercert", instance="b", cause="application"}', values: 1x119}
    alert_rule_test: [{alertname: TiercertArchivesUnavailable, eval_time: 14m}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="TiercertArchivesUnavailable", alertstate="firing"})
        eval_time: 29m
        exp_samples: [{value: 1}]

  - interval: 15s
    input_series:
      - {series: 'tiercert_disk_sync_seconds_total{job="tiercert", instance="a"}', values: 0+1x59 60+18x59}
      - {series: 'tiercert_disk_syncs_total{job="tiercert", instance="a"}', values: 0+90x59 5400+90x59}
    alert_rule_test: [{alertname: TiercertSlowDisk, eval_time: 14m}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="TiercertSlowDisk", alertstate="firing"})
        eval_time: 29m
        exp_samples: [{value: 1}]

  - interval: 15s
    input_series:
      - {series: 'tiercert_http_errors_total{job="tiercert", instance="a", code="overloaded"}', values: 0+1x59 60+150x59}
    alert_rule_test: [{alertname: TiercertRefusingClients, eval_time: 14m}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="TiercertRefusingClients", alertstate="firing"})
        eval_time: 29m
        exp_samples: [{value: 1}]

  - interval: 15s
    input_series:
      - {series: 'tiercert_http_connections{job="tiercert", instance="a"}', values: 50x59 95x59}
      - {series: 'tiercert_http_max_connections{job="tiercert", instance="a"}', values: 100x119}
    alert_rule_test: [{alertname: TiercertConnectionsNearLimit, eval_time: 14m}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="TiercertConnectionsNearLimit", alertstate="firing"})
        eval_time: 29m
        exp_samples: [{value: 1}]

  - interval: 15s
    input_series:
      - {series: 'tiercert_other_parameters_peers{job="tiercert", instance="a"}', values: 0x59 3x59}
      - {series: 'tiercert_other_parameters_peers{job="tiercert", instance="b"}', values: 0x59 1x59}
    alert_rule_test: [{alertname: TiercertOtherParameters, eval_time: 14m}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="TiercertOtherParameters", alertstate="firing"})
        eval_time: 29m
        exp_samples: [{value: 1}]

  - interval: 15s
    input_series:
      - {series: 'tiercert_tcp_fallback_peers{job="tiercert", instance="a"}', values: 1x59 9x59}
      - {series: 'tiercert_connected_peers{job="tiercert", instance="a", peer_region="asia", transport="udp"}', values: 8x59 0x59}
      - {series: 'tiercert_tcp_fallback_peers{job="tiercert", instance="b"}', values: 0x59 1x59}
      - {series: 'tiercert_connected_peers{job="tiercert", instance="b", peer_region="europe", transport="udp"}', values: 8x119}
    alert_rule_test: [{alertname: TiercertDatagramsBlocked, eval_time: 14m}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="TiercertDatagramsBlocked", alertstate="firing"})
        eval_time: 29m
        exp_samples: [{value: 1}]

  - interval: 15s
    input_series:
      - {series: 'tiercert_tcp_fallback{job="tiercert", instance="a", validator="1"}', values: _x59 1x59}
      - {series: 'tiercert_connected_peers{job="tiercert", instance="a", peer_region="asia", transport="udp"}', values: 8x59 0x59}
      - {series: 'tiercert_tcp_fallback{job="tiercert", instance="b", validator="0"}', values: _x59 1x59}
      - {series: 'tiercert_connected_peers{job="tiercert", instance="b", peer_region="europe", transport="udp"}', values: 8x119}
    alert_rule_test: [{alertname: TiercertPeerOnTcp, eval_time: 14m}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="TiercertPeerOnTcp", alertstate="firing"})
        eval_time: 29m
        exp_samples: [{value: 1}]

  - interval: 15s
    input_series:
      - {series: 'tiercert_peer_round_trip_seconds{job="tiercert", instance="a", peer_region="asia", statistic="median"}', values: 0.3x59 0.6x59}
      - {series: 'tiercert_peer_round_trip_seconds{job="tiercert", instance="a", peer_region="asia", statistic="max"}', values: 0.9x119}
    alert_rule_test: [{alertname: TiercertLongRoundTrip, eval_time: 14m}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="TiercertLongRoundTrip", alertstate="firing"})
        eval_time: 29m
        exp_samples: [{value: 1}]

  # Validator a stays ready, and b has `wrong_clock` in every second sample.
  - interval: 15s
    input_series:
      - {series: 'tiercert_clock_error_seconds{job="tiercert", instance="a"}', values: -0.4x59 -0.7x59}
      - {series: 'tiercert_clock_error_seconds{job="tiercert", instance="b"}', values: 2x59 -1.25x59}
      - {series: 'tiercert_not_ready{job="tiercert", instance="b", reason="wrong_clock"}', values: 0x59 1 0 1 0 1 0 1 0 1}
    alert_rule_test: [{alertname: TiercertWrongClock, eval_time: 14m}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="TiercertWrongClock", alertstate="firing"})
        eval_time: 17m
        exp_samples: [{value: 2}]

  # Two restarts are maintenance.
  - interval: 1m
    input_series:
      - {series: 'process_start_time_seconds{job="tiercert", instance="a"}', values: 0x9 590 650x3 890+60x14}
    alert_rule_test: [{alertname: TiercertRestartLoop, eval_time: 14m}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="TiercertRestartLoop", alertstate="firing"})
        eval_time: 29m
        exp_samples: [{value: 1}]

  - interval: 15s
    input_series:
      - {series: 'tiercert_application_state{job="tiercert", instance="a", state="ready"}', values: 1x59 0x59}
    alert_rule_test: [{alertname: TiercertApplicationNotReady, eval_time: 14m}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="TiercertApplicationNotReady", alertstate="firing"})
        eval_time: 16m30s
        exp_samples: [{value: 1}]

  - interval: 15s
    input_series:
      - {series: 'tiercert_height{job="tiercert", instance="a", level="saved"}', values: 0+30x119}
      - {series: 'tiercert_certified_app_height{job="tiercert", instance="a"}', values: 0+30x59 1770x59}
    alert_rule_test: [{alertname: TiercertResultsStalled, eval_time: 14m}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="TiercertResultsStalled", alertstate="firing"})
        eval_time: 16m30s
        exp_samples: [{value: 1}]
