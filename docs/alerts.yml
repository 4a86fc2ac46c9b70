# Example Prometheus rules for one cluster. monitoring.md explains the metrics.
groups:
  - name: chainlog
    rules:
      - alert: ChainlogLogWaiting
        expr: chainlog_log_waiting == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.topic }}/{{ $labels.log }} commits nothing; `chainlog cluster status` gives the reason."
      - alert: ChainlogNoControllerLeader
        expr: absent(chainlog_controller_leader == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No controller leads, so appends wait. /ready of each controller gives the reason."
      - alert: ChainlogControllerHalted
        expr: chainlog_cluster_halted == 1
        labels: {severity: critical}
        annotations:
          summary: "The controller leader has stopped deciding, because a node knows a newer state."
      - alert: ChainlogClusterWarning
        expr: max(chainlog_cluster_warnings) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A controller is down, a clock is skewed or retention is suspended; see `chainlog cluster status`."
      - alert: ChainlogDiskFull
        expr: chainlog_node_disk_full == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses appends until it has disk space."
      - alert: ChainlogDiskReadErrors
        expr: increase(chainlog_node_read_errors_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot read a file. Its log names the file."
      - alert: ChainlogReplicaDiverged
        expr: chainlog_replica_diverged == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.topic }}/{{ $labels.log }} on {{ $labels.instance }} disagrees with its chain."
      - alert: ChainlogChainShort
        expr: chainlog_cluster_logs{state="short"} > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} chains lack a member and have found no spare."
      - alert: ChainlogCopyStalled
        expr: chainlog_log_copy_remaining_bytes > 0 and deriv(chainlog_log_copy_remaining_bytes[5m]) >= 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The copy of {{ $labels.topic }}/{{ $labels.log }} makes no progress."
      - alert: ChainlogFrequentRemovals
        expr: delta(max(chainlog_cluster_removals_total)[10m:]) > max(sum by (instance) (chainlog_cluster_logs))
        labels: {severity: warning}
        annotations:
          summary: "Chains lost more than one member each in 10 minutes; check the network and the disks."
      - alert: ChainlogDiskFillsWithinDay
        expr: predict_linear(chainlog_node_disk_free_bytes[1h], 86400) < 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} runs out of disk space within a day at the present rate."
      - alert: ChainlogProcessNotReady
        expr: up{job="chainlog"} == 0 or chainlog_node_ready == 0 or chainlog_controller_ready == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down or not ready."
