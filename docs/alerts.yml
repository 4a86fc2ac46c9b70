# Prometheus rules for one cluster, scraped as job "chainlog" every 15 s or more often.
# monitoring.md explains the metrics.
groups:
  - name: chainlog
    interval: 15s
    rules:
      # Only the controller leader exports these. A change of leader must not restart an alert's
      # timer, so they drop the instance and keep their last value while there is no leader.
      - record: chainlog:log_waiting
        expr: max by (job, topic, log) (chainlog_log_waiting)
          or max by (job, topic, log) (last_over_time(chainlog_log_waiting[1m]))
      - record: chainlog:log_complete_copies
        expr: max by (job, topic, log) (chainlog_log_complete_copies)
          or max by (job, topic, log) (last_over_time(chainlog_log_complete_copies[1m]))
      - record: chainlog:log_chain_length
        expr: max by (job, topic, log) (chainlog_log_chain_length)
          or max by (job, topic, log) (last_over_time(chainlog_log_chain_length[1m]))
      - record: chainlog:log_copy_remaining_bytes
        expr: max by (job, topic, log) (chainlog_log_copy_remaining_bytes)
          or max by (job, topic, log) (last_over_time(chainlog_log_copy_remaining_bytes[1m]))
      - record: chainlog:log_archive_lag_seconds
        expr: max by (job, topic, log) (chainlog_log_archive_lag_seconds)
          or max by (job, topic, log) (last_over_time(chainlog_log_archive_lag_seconds[1m]))
      - record: chainlog:log_archive_failing
        expr: max by (job, topic, log) (chainlog_log_archive_failing)
          or max by (job, topic, log) (last_over_time(chainlog_log_archive_failing[1m]))
      - record: chainlog:cluster_logs
        expr: max by (job, state) (chainlog_cluster_logs)
          or max by (job, state) (last_over_time(chainlog_cluster_logs[1m]))
      - record: chainlog:cluster_warnings
        expr: max by (job) (chainlog_cluster_warnings)
          or max by (job) (last_over_time(chainlog_cluster_warnings[1m]))
      - record: chainlog:cluster_site_down
        expr: max by (job, site) (chainlog_cluster_site_down)
          or max by (job, site) (last_over_time(chainlog_cluster_site_down[1m]))
      - record: chainlog:cluster_colocated_logs
        expr: max by (job) (chainlog_cluster_colocated_logs)
          or max by (job) (last_over_time(chainlog_cluster_colocated_logs[1m]))
      - record: chainlog:cluster_clock_skew_seconds
        expr: max by (job, node) (chainlog_cluster_clock_skew_seconds)
          or max by (job, node) (last_over_time(chainlog_cluster_clock_skew_seconds[1m]))
      # A new head of a checkpoint log reports no lag until its first scan has ended.
      - record: chainlog:reader_lag_entries
        expr: sum by (job, reader, topic) (chainlog_reader_lag_entries)
          or last_over_time((sum by (job, reader, topic) (chainlog_reader_lag_entries))[5m:15s])
      # A node refuses appends with 1 GiB left. There is no value unless its free space is falling.
      - record: chainlog:node_time_until_full_seconds
        expr: clamp_min(chainlog_node_disk_free_bytes - 2^30, 0) / (-deriv(chainlog_node_disk_free_bytes[1h]) > 0)

      - alert: ChainlogLogWaiting
        expr: chainlog:log_waiting == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.topic }}/{{ $labels.log }} commits nothing; `chainlog cluster status` gives the reason."
      - alert: ChainlogSiteDown
        expr: chainlog:cluster_site_down == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Most nodes of site {{ $labels.site }} are down; stop nothing in the other sites."
      - alert: ChainlogLastCopy
        expr: chainlog:log_complete_copies <= 1 and chainlog:log_chain_length > 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.topic }}/{{ $labels.log }} has at most one complete copy in its chain; stop no other node."
      - alert: ChainlogNoControllerLeader
        expr: absent(chainlog_controller_leader == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No controller leads, so appends wait. /ready of each controller gives the reason."
      - alert: ChainlogControllerHalted
        expr: chainlog_cluster_halted == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The controller leader waits for a node or an adoption, and appends fail. 'chainlog cluster status' names the node and the command."
      - alert: ChainlogDiskFull
        expr: chainlog_node_disk_full == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses appends until it has disk space."
      - alert: ChainlogReplicaDiverged
        expr: max by (job, topic, log) (chainlog_replica_diverged or last_over_time(chainlog_log_diverged_replicas[1m])) > 0
        labels: {severity: critical}
        annotations:
          summary: "A replica of {{ $labels.topic }}/{{ $labels.log }} disagrees with its chain; `chainlog cluster status` names its node."
      - alert: ChainlogCertificateExpires
        expr: min by (job, certificate) (chainlog_certificate_expiry_timestamp_seconds) - time() < 3 * 86400
        labels: {severity: critical}
        annotations:
          summary: "The {{ $labels.certificate }} certificate expires within 3 days; renew it."
      - alert: ChainlogCertificateExpires
        expr: min by (job, certificate) (chainlog_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.certificate }} certificate expires within 30 days; renew it."
      - alert: ChainlogCredentialExpires
        expr: min by (job, credential) (chainlog_credential_expiry_timestamp_seconds) - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "Credential {{ $labels.credential }} is in use and expires within 14 days."
      - alert: ChainlogSecurityReloadFailed
        expr: chainlog_security_reload_failed == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses its new security files; correct them before it restarts. Its log gives the reason."
      - alert: ChainlogAuthenticationFailures
        expr: sum by (job, reason) (rate(chainlog_authentication_failures_total{reason!="missing"}[2m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Credentials keep being refused as {{ $labels.reason }}."
      - alert: ChainlogClusterWarning
        expr: chainlog:cluster_warnings > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "`chainlog cluster status` has a warning, such as a node or controller that is down."
      - alert: ChainlogChainsColocated
        expr: chainlog:cluster_colocated_logs > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} chains have two members on one rack or host."
      - alert: ChainlogClockSkew
        expr: abs(chainlog:cluster_clock_skew_seconds) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.node }} is off by over 1 s; check its time service."
      - alert: ChainlogDiskReadErrors
        expr: increase(chainlog_node_read_errors_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot read a file. Its log names the file."
      - alert: ChainlogChainShort
        expr: chainlog:cluster_logs{state="short"} > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} chains lack a member and have found no spare."
      - alert: ChainlogCopyStalled
        expr: chainlog:log_copy_remaining_bytes > 0 and deriv(chainlog:log_copy_remaining_bytes[5m]) >= 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The copy of {{ $labels.topic }}/{{ $labels.log }} makes no progress."
      # delta() extrapolates, so the loss of one rack would exceed the limit.
      - alert: ChainlogFrequentRemovals
        expr: max_over_time(max(chainlog_cluster_removals_total)[10m:15s])
          - min_over_time(max(chainlog_cluster_removals_total)[10m:15s]) > sum(chainlog:cluster_logs)
        labels: {severity: warning}
        annotations:
          summary: "Chains lost more than one member each in 10 minutes; check the network and the disks."
      - alert: ChainlogDiskFillsWithinDay
        expr: chainlog:node_time_until_full_seconds < 86400
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} runs out of disk space within a day at the present rate."
      - alert: ChainlogSlowAppends
        expr: histogram_quantile(0.99, rate(chainlog_node_append_latency_seconds_bucket[2m])) > 0.25
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Over 1% of the appends at {{ $labels.instance }} take over 250 ms; compare the sync latencies."
      - alert: ChainlogOverloaded
        expr: rate(chainlog_node_refusals_total{code=~"overloaded|too_many_connections"}[2m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps refusing requests as {{ $labels.code }}."
      - alert: ChainlogReaderFallsBehind
        expr: chainlog:reader_lag_entries > 100000 and deriv(chainlog:reader_lag_entries[10m]) >= 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.reader }} is over 100,000 entries behind in {{ $labels.topic }} and is not catching up."
      - alert: ChainlogCheckpointsNotCompacted
        expr: chainlog_checkpoint_uncompacted_logs > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot compact a checkpoint log, which therefore grows. Its log names the cause."
      - alert: ChainlogTopicNotCompacted
        expr: chainlog_compaction_failed_logs > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot compact a log of a topic, which therefore grows. Its log names the cause."
      - alert: ChainlogKafkaProducerRefused
        expr: increase(chainlog_kafka_errors_total{code="policy_violation"}[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses a Kafka producer's records. Its log names the setting to change."
      - alert: ChainlogKafkaConnectionLimit
        expr: increase(chainlog_kafka_closed_connections_total{cause="connection_limit"}[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses Kafka connections. Raise its descriptor limit."
      - alert: ChainlogArchiveBehind
        expr: max by (job, topic) (chainlog:log_archive_lag_seconds > 120 or chainlog:log_archive_failing == 1)
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "The archive of {{ $labels.topic }} is behind or fails, and retention waits for it; see `chainlog archive status`."
      - alert: ChainlogGatewayWithoutSpare
        expr: max by (job) (chainlog_gateway_registered_gateways) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Only one gateway is registered, so its failure stops all of its clients; start another."
      - alert: ChainlogGatewayLacksNodes
        expr: chainlog_gateway_unreachable_nodes > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The gateway {{ $labels.instance }} gets no answer from {{ $value }} nodes; check its route to their peer ports."
      - alert: ChainlogProcessNotReady
        expr: up{job="chainlog"} == 0 or chainlog_node_ready == 0 or chainlog_controller_ready == 0 or chainlog_gateway_ready == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down or not ready."
