# Run with: promtool test rules testing/monitoring/alerts-test.yml
# Each check lists all alerts that fire, so an unexpected one fails it too.
rule_files: [../../docs/alerts.yml]
evaluation_interval: 15s
tests:
  - name: a log waits while the leader changes every 30 s, with gaps
    interval: 15s
    input_series:
      - {series: 'chainlog_controller_leader{job="chainlog"}', values: 1+0x60}
      - {series: 'chainlog_log_waiting{job="chainlog", topic="t", log="0", instance="c1"}', values: 1 stale _ _ _ _ 0 0}
      - {series: 'chainlog_log_waiting{job="chainlog", topic="t", log="0", instance="c2"}', values: _ _ 1 stale}
      - {series: 'chainlog_log_waiting{job="chainlog", topic="t", log="0", instance="c3"}', values: _ _ _ _ 1 stale}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15s
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30s
        exp_samples:
          - {labels: '{alertname="ChainlogLogWaiting"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 75s
        exp_samples:
          - {labels: '{alertname="ChainlogLogWaiting"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 90s
        exp_samples: []
  - name: chains lose their redundancy at 5 min
    interval: 1m
    input_series:
      - {series: 'chainlog_controller_leader{job="chainlog"}', values: 1+0x60}
      - {series: 'chainlog_log_chain_length{job="chainlog", topic="t", log="0"}', values: 3+0x60}
      - {series: 'chainlog_log_complete_copies{job="chainlog", topic="t", log="0"}', values: 3+0x4 1+0x55}
      - {series: 'chainlog_log_chain_length{job="chainlog", topic="single"}', values: 1+0x60}
      - {series: 'chainlog_log_complete_copies{job="chainlog", topic="single"}', values: 1+0x60}
      - {series: 'chainlog_log_copy_remaining_bytes{job="chainlog", topic="t", log="0"}', values: 0+0x4 1000+0x55}
      - {series: 'chainlog_log_copy_remaining_bytes{job="chainlog", topic="advancing"}', values: 1000-10x60}
      - {series: 'chainlog_cluster_logs{job="chainlog", state="short"}', values: 0+0x4 2+0x55}
      - {series: 'chainlog_cluster_removals_total{job="chainlog"}', values: 0+0x4 5+0x55}
      - {series: 'chainlog_cluster_colocated_logs{job="chainlog"}', values: 0+0x4 1+0x55}
      - {series: 'chainlog_cluster_warnings{job="chainlog"}', values: 0+0x4 1+0x55}
      - {series: 'chainlog_cluster_clock_skew_seconds{job="chainlog", node="n1"}', values: 0.2+0x4 -3+0x55}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="ChainlogLastCopy"}', value: 1}
          - {labels: '{alertname="ChainlogChainShort"}', value: 1}
          - {labels: '{alertname="ChainlogFrequentRemovals"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="ChainlogLastCopy"}', value: 1}
          - {labels: '{alertname="ChainlogChainShort"}', value: 1}
          - {labels: '{alertname="ChainlogCopyStalled"}', value: 1}
          - {labels: '{alertname="ChainlogChainsColocated"}', value: 1}
          - {labels: '{alertname="ChainlogClusterWarning"}', value: 1}
          - {labels: '{alertname="ChainlogClockSkew"}', value: 1}
  - name: processes fail at 5 min
    interval: 1m
    input_series:
      - {series: 'chainlog_controller_leader{job="chainlog"}', values: 1+0x4 0+0x55}
      - {series: 'chainlog_cluster_halted{job="chainlog"}', values: 0+0x4 1+0x55}
      - {series: 'chainlog_cluster_site_down{job="chainlog", site="east"}', values: 0+0x4 1+0x55}
      - {series: 'chainlog_cluster_site_down{job="chainlog", site="west"}', values: 0+0x60}
      - {series: 'chainlog_node_disk_full{job="chainlog"}', values: 0+0x4 1+0x55}
      - {series: 'chainlog_replica_diverged{job="chainlog", topic="t", log="0"}', values: 0+0x4 1+0x55}
      - {series: 'chainlog_node_read_errors_total{job="chainlog"}', values: 0+0x4 1+0x55}
      - {series: 'up{job="chainlog", instance="n1"}', values: 1+0x4 0+0x55}
      - {series: 'chainlog_node_ready{job="chainlog", instance="n2"}', values: 1+0x4 0+0x55}
      - {series: 'chainlog_node_ready{job="chainlog", instance="restarted"}', values: 1+0x6 0 0 1}
      - {series: 'chainlog_controller_ready{job="chainlog", instance="c1"}', values: 1+0x4 0+0x55}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="ChainlogNoControllerLeader"}', value: 1}
          - {labels: '{alertname="ChainlogControllerHalted"}', value: 1}
          - {labels: '{alertname="ChainlogSiteDown"}', value: 1}
          - {labels: '{alertname="ChainlogDiskFull"}', value: 1}
          - {labels: '{alertname="ChainlogReplicaDiverged"}', value: 1}
          - {labels: '{alertname="ChainlogDiskReadErrors"}', value: 1}
          - {labels: '{alertname="ChainlogProcessNotReady"}', value: 3}
  - name: certificates and credentials reach their thresholds at 5 min
    interval: 1m
    input_series:
      - {series: 'chainlog_controller_leader{job="chainlog"}', values: 1+0x60}
      - {series: 'chainlog_certificate_expiry_timestamp_seconds{job="chainlog", certificate="member"}', values: 2592300+0x19 259200+0x10}
      - {series: 'chainlog_credential_expiry_timestamp_seconds{job="chainlog", credential="a"}', values: 1209900+0x60}
      - {series: 'chainlog_security_reload_failed{job="chainlog"}', values: 0+0x4 1+0x55}
      - {series: 'chainlog_authentication_failures_total{job="chainlog", reason="expired"}', values: 0+0x4 0+5x55}
      - {series: 'chainlog_authentication_failures_total{job="chainlog", reason="revoked"}', values: 0+0x4 1+0x55}
      - {series: 'chainlog_authentication_failures_total{job="chainlog", reason="missing"}', values: 0+30x60}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="ChainlogCertificateExpires"}', value: 1}
          - {labels: '{alertname="ChainlogCredentialExpires"}', value: 1}
          - {labels: '{alertname="ChainlogSecurityReloadFailed"}', value: 1}
          - {labels: '{alertname="ChainlogAuthenticationFailures"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 25m
        exp_samples:
          - {labels: '{alertname="ChainlogCertificateExpires"}', value: 2}
          - {labels: '{alertname="ChainlogCredentialExpires"}', value: 1}
          - {labels: '{alertname="ChainlogSecurityReloadFailed"}', value: 1}
          - {labels: '{alertname="ChainlogAuthenticationFailures"}', value: 1}
  - name: load exceeds the capacity of n1 but not of n2
    interval: 1m
    input_series:
      - {series: 'chainlog_controller_leader{job="chainlog"}', values: 1+0x60}
      - {series: 'chainlog_node_disk_free_bytes{job="chainlog", instance="n1"}', values: 1e11-1e8x60}
      - {series: 'chainlog_node_disk_free_bytes{job="chainlog", instance="n2"}', values: 1e11-1e7x60}
      - {series: 'chainlog_node_disk_free_bytes{job="chainlog", instance="trimmed"}', values: 1e11+1e8x60}
      - {series: 'chainlog_node_append_latency_seconds_bucket{job="chainlog", instance="n1", le="0.25"}', values: 0+95x60}
      - {series: 'chainlog_node_append_latency_seconds_bucket{job="chainlog", instance="n1", le="0.5"}', values: 0+100x60}
      - {series: 'chainlog_node_append_latency_seconds_bucket{job="chainlog", instance="n1", le="+Inf"}', values: 0+100x60}
      - {series: 'chainlog_node_append_latency_seconds_bucket{job="chainlog", instance="n2", le="0.25"}', values: 0+995x60}
      - {series: 'chainlog_node_append_latency_seconds_bucket{job="chainlog", instance="n2", le="0.5"}', values: 0+1000x60}
      - {series: 'chainlog_node_append_latency_seconds_bucket{job="chainlog", instance="n2", le="+Inf"}', values: 0+1000x60}
      - {series: 'chainlog_node_refusals_total{job="chainlog", instance="n1", code="overloaded"}', values: 0+10x60}
      - {series: 'chainlog_node_refusals_total{job="chainlog", instance="n2", code="not_head"}', values: 0+10x60}
      - {series: 'chainlog_reader_lag_entries{job="chainlog", reader="stopped"}', values: 2e5+1e3x60}
      - {series: 'chainlog_reader_lag_entries{job="chainlog", reader="replaying"}', values: 9e5-1e3x60}
      - {series: 'chainlog_kafka_errors_total{job="chainlog", code="policy_violation"}', values: 0+1x60}
      - {series: 'chainlog_kafka_errors_total{job="chainlog", code="not_coordinator"}', values: 0+1x60}
      - {series: 'chainlog_kafka_closed_connections_total{job="chainlog", cause="connection_limit"}', values: 0+1x60}
      - {series: 'chainlog_checkpoint_uncompacted_logs{job="chainlog", instance="n1"}', values: 1+0x60}
      - {series: 'chainlog_checkpoint_uncompacted_logs{job="chainlog", instance="n2"}', values: 1+0x5 0+0x55}
      - {series: 'chainlog_compaction_failed_logs{job="chainlog", instance="n1"}', values: 1+0x60}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="ChainlogDiskFillsWithinDay"}', value: 1}
          - {labels: '{alertname="ChainlogSlowAppends"}', value: 1}
          - {labels: '{alertname="ChainlogOverloaded"}', value: 1}
          - {labels: '{alertname="ChainlogReaderFallsBehind"}', value: 1}
          - {labels: '{alertname="ChainlogKafkaProducerRefused"}', value: 1}
          - {labels: '{alertname="ChainlogKafkaConnectionLimit"}', value: 1}
          - {labels: '{alertname="ChainlogCheckpointsNotCompacted"}', value: 1}
          - {labels: '{alertname="ChainlogTopicNotCompacted"}', value: 1}
  - name: the loss of one rack removes one member of each chain, soon after the first scrape
    interval: 15s
    input_series:
      - {series: 'chainlog_controller_leader{job="chainlog"}', values: 1+0x60}
      - {series: 'chainlog_cluster_logs{job="chainlog", state="whole"}', values: 16+0x60}
      - {series: 'chainlog_cluster_removals_total{job="chainlog"}', values: 3+0x8 19+0x19 20+0x30}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4m30s
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="ChainlogFrequentRemovals"}', value: 1}
  - name: a stopped reader's checkpoint log changes its head, and only the leader knows a diverged replica
    interval: 1m
    input_series:
      - {series: 'chainlog_controller_leader{job="chainlog"}', values: 1+0x30}
      - {series: 'chainlog_reader_lag_entries{job="chainlog", reader="r", instance="n1"}', values: 2e5+1e3x9 stale}
      - {series: 'chainlog_reader_lag_entries{job="chainlog", reader="r", instance="n2"}', values: _x12 3e5+1e3x18}
      - {series: 'chainlog_replica_diverged{job="chainlog", topic="t", log="0", instance="n1"}', values: 0+0x30}
      - {series: 'chainlog_log_diverged_replicas{job="chainlog", topic="t", log="0", instance="c1"}', values: 0+0x4 1+0x25}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 17m
        exp_samples:
          - {labels: '{alertname="ChainlogReaderFallsBehind"}', value: 1}
          - {labels: '{alertname="ChainlogReplicaDiverged"}', value: 1}
  - name: one archiver stops at 5 min, and an idle log has a damaged object from 10 min on
    interval: 1m
    input_series:
      - {series: 'chainlog_controller_leader{job="chainlog"}', values: 1+0x30}
      - {series: 'chainlog_log_archive_lag_seconds{job="chainlog", topic="busy", log="0"}', values: 20+0x4 20+60x25}
      - {series: 'chainlog_log_archive_lag_seconds{job="chainlog", topic="idle", log="0"}', values: 0+0x30}
      - {series: 'chainlog_log_archive_failing{job="chainlog", topic="idle", log="0"}', values: 0+0x9 1+0x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 11m
        exp_samples:
          - {labels: '{alertname="ChainlogArchiveBehind"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 14m
        exp_samples:
          - {labels: '{alertname="ChainlogArchiveBehind"}', value: 2}
  - name: a gateway loses its peer, its nodes and the controllers at 5 min
    interval: 1m
    input_series:
      - {series: 'chainlog_controller_leader{job="chainlog"}', values: 1+0x20}
      - {series: 'chainlog_gateway_registered_gateways{job="chainlog"}', values: 2+0x4 1+0x15}
      - {series: 'chainlog_gateway_unreachable_nodes{job="chainlog"}', values: 0+0x4 3+0x15}
      - {series: 'chainlog_gateway_ready{job="chainlog"}', values: 1+0x4 0+0x15}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 11m
        exp_samples:
          - {labels: '{alertname="ChainlogGatewayWithoutSpare"}', value: 1}
          - {labels: '{alertname="ChainlogGatewayLacksNodes"}', value: 1}
          - {labels: '{alertname="ChainlogProcessNotReady"}', value: 1}
