# Each cluster is one Prometheus job, whose name starts with "leglock".
groups:
  - name: leglock
    rules:
      - record: leglock:group_results:rate1m
        expr: sum by (job) (rate(leglock_groups_committed_total[1m]))
          + sum by (job) (rate(leglock_groups_aborted_total[1m]))
          + sum by (job) (rate(leglock_groups_refused_total{reason!="VENUE_CLOSED"}[1m]))
      - record: leglock:commit_ratio:rate1m
        expr: sum by (job) (rate(leglock_groups_committed_total[1m])) / leglock:group_results:rate1m
      # On an idle cluster one failure decides a ratio, so each ratio alert needs five.
      - record: leglock:group_failures:increase1m
        expr: sum by (job) (increase(leglock_groups_aborted_total[1m]))
          + sum by (job) (increase(leglock_groups_refused_total{reason!="VENUE_CLOSED"}[1m]))
      # Omits what a group's terms or an operator's controls cause, as `cluster status` does.
      - record: leglock:cluster_failures:increase1m
        expr: sum by (job) (increase(leglock_groups_aborted_total{reason!~"NO_LIQUIDITY|NET_LIMIT_EXCEEDED|LIMIT_EXCEEDED"}[1m]))
          + sum by (job) (increase(leglock_groups_refused_total{reason!~"LIMIT_EXCEEDED|INVALID|HALTED|NOT_TRADABLE|VENUE_CLOSED|TRADE_DATE_.*"}[1m]))
      - alert: LeglockCommitRatioLow
        expr: leglock:commit_ratio:rate1m < 0.9 and on (job) leglock:group_failures:increase1m >= 5
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "Only {{ $value | humanizePercentage }} of groups commit."}
      - alert: LeglockCommitRatioCritical
        expr: sum by (job) (increase(leglock_groups_committed_total[1m])) < leglock:cluster_failures:increase1m
          and on (job) leglock:cluster_failures:increase1m >= 5
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "The cluster fails more groups than it commits."}
      - alert: LeglockVenueFailsGroups
        expr: sum by (job, venue) (rate(leglock_groups_failed_at_venue_total[1m]))
          / on (job) group_left leglock:group_results:rate1m > 0.05
          and on (job) leglock:group_failures:increase1m >= 5
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.venue }} fails {{ $value | humanizePercentage }} of all groups."}
      - record: leglock:probe_delay_ms:mean1m
        expr: rate(leglock_probe_delay_micros_total[1m]) / rate(leglock_probes_total[1m]) / 1000
      - alert: LeglockProcessSlow
        expr: leglock:probe_delay_ms:mean1m{kind!="network"} > on (job, instance) group_left leglock_lock_ttl_ms / 5
        labels: {severity: warning}
        annotations: {summary: "The {{ $labels.kind }} of {{ $labels.instance }} adds {{ $value | humanize }} ms."}
      - alert: LeglockVenuePathSlow
        expr: leglock:probe_delay_ms:mean1m{kind="network"} > on (job, instance) group_left leglock_lock_ttl_ms / 2
        labels: {severity: warning}
        annotations: {summary: "A round trip from {{ $labels.instance }} to {{ $labels.target }} takes {{ $value | humanize }} ms."}
      - alert: LeglockNoQuorum
        expr: sum by (job) (rate(leglock_groups_refused_total{reason="NO_QUORUM"}[1m])) > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Groups are refused because a shard has no quorum."}
      - alert: LeglockShardStopped
        expr: max by (job, shard, cause) (leglock_shard_stopped) > 0
        labels: {severity: critical}
        annotations: {summary: "Shard {{ $labels.shard }} is stopped with {{ $labels.cause }}."}
      - alert: LeglockOverdueLocks
        expr: leglock_overdue_locks > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} locks are overdue. `leglock cluster status` lists them."}
      # A closed venue may be switched off. Its target must be its host and httpPort in cluster.yaml.
      - alert: LeglockProcessDown
        expr: up{job=~"leglock.*"} == 0 unless on (job, instance)
          label_replace(max by (job, address) (leglock_venue_closed) > 0, "instance", "$1", "address", "(.+)")
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} does not answer."}
      - alert: LeglockLogUnavailable
        expr: leglock_log_full > 0 or leglock_log_stalled > 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.log }} of {{ $labels.instance }} is full or makes no progress."}
      - alert: LeglockThreadStalled
        expr: leglock_thread_stalled > 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.thread }} of {{ $labels.instance }} makes no progress."}
      # Only a venue has a session capacity, and it needs no lease to serve.
      - alert: LeglockConfigLeaseLost
        expr: leglock_config_lease == 0 unless on (job, instance) leglock_session_capacity_per_second
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "The node or gateway {{ $labels.instance }} has no config lease, so it serves no client."}
      - alert: LeglockConfigEditsDiffer
        expr: max by (job) (leglock_config_edit_checksum and on (job, instance) leglock_max_index_runs)
          != min by (job) (leglock_config_edit_checksum and on (job, instance) leglock_max_index_runs)
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "Nodes run with different addresses or account counts. `leglock cluster status` names them."}
      - alert: LeglockUpgradeNotFinalized
        expr: min by (job) (leglock_max_cluster_version unless on (job, instance) leglock_session_capacity_per_second)
          > max by (job) (leglock_cluster_version)
        for: 1d
        labels: {severity: warning}
        annotations: {summary: "Every node and gateway supports a later cluster version. Run `leglock cluster finalize-upgrade`."}
      - alert: LeglockWireVersionsDiffer
        expr: max by (job) (leglock_min_wire_version) > min by (job) (leglock_wire_version)
        labels: {severity: critical}
        annotations: {summary: "Processes have no common wire version. `leglock cluster status` names them."}
      - alert: LeglockAuthoritiesDiffer
        expr: max by (job, certificate) (leglock_ca_key_checksum) != min by (job, certificate) (leglock_ca_key_checksum)
        labels: {severity: critical}
        annotations: {summary: "Processes have different {{ $labels.certificate }}.pem files. `leglock cluster status` names them."}
      - alert: LeglockVenueUnreachable
        expr: leglock_venue_unreachable_shards > 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.venue }} does not answer {{ $labels.instance }} within the lock TTL."}
      - alert: LeglockMinDelayDisproved
        expr: leglock_venue_min_delay_disproved_shards > 0
        labels: {severity: critical}
        annotations: {summary: "A round trip from {{ $labels.instance }} disproved the minOneWayDelayMs of {{ $labels.venue }}."}
      - alert: LeglockClockSkew
        expr: abs(leglock_clock_timestamp_seconds - timestamp(leglock_clock_timestamp_seconds)) > 5
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "The clock of {{ $labels.instance }} is off by {{ $value | humanizeDuration }}."}
      # Only a coordinator node has index runs.
      - alert: LeglockNodeClockSkew
        expr: abs(leglock_clock_timestamp_seconds - timestamp(leglock_clock_timestamp_seconds)) > 5
          and on (job, instance) leglock_max_index_runs
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The clock of the node {{ $labels.instance }} is off by {{ $value | humanizeDuration }}."}
      - alert: LeglockKillSwitchPartial
        expr: max by (job) (leglock_kill_switches) != min by (job) (max by (job, shard) (leglock_kill_switches))
          or (max by (job) (leglock_kill_switches) > 0
          and count by (job) (max by (job, shard) (leglock_kill_switches)) < max by (job) (leglock_config_shards))
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "A kill switch is confirmed at only some shards."}
      - alert: LeglockKillSwitchOn
        expr: max by (job) (leglock_kill_switches) > 0
        labels: {severity: warning}
        annotations: {summary: "A kill switch is on at one or more shards."}
      - alert: LeglockDiskLow
        expr: leglock_disk_free_bytes / leglock_disk_size_bytes < 0.1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $value | humanizePercentage }} of the data disk is free."}
      - alert: LeglockInodesLow
        expr: leglock_disk_free_inodes / leglock_disk_size_inodes < 0.1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $value | humanizePercentage }} of the data disk's inodes are free."}
      - alert: LeglockInodesExhausted
        expr: leglock_disk_free_inodes < 100 and leglock_disk_size_inodes > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} has {{ $value }} free inodes, and exits if it cannot create a file."}
      - alert: LeglockCertificateExpiring
        expr: leglock_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations: {summary: "The {{ $labels.certificate }} certificate expires within 30 days."}
      - alert: LeglockCertificateExpired
        expr: leglock_certificate_expiry_timestamp_seconds < time()
        labels: {severity: critical}
        annotations: {summary: "The {{ $labels.certificate }} certificate of {{ $labels.instance }} has expired."}
      - alert: LeglockStorageDamaged
        expr: increase(leglock_events_total{event=~"archive_page_repaired|raft_log_lost"}[15m]) > 0 or leglock_quarantined_files + leglock_damaged_log_files > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} found damaged data. Check its disk."}
      - alert: LeglockThrottleRejects
        expr: rate(leglock_throttle_rejects_total{sender="coordinator"}[1m]) > 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "A venue's throttle is below the budget in use."}
