# A cluster that is healthy for five minutes, and then has every problem.
rule_files: [deploy/prometheus-rules.yaml]
evaluation_interval: 15s
tests:
  - interval: 15s
    input_series:
      - {series: 'up{job="leglock"}', values: 1x20 0x60}
      - {series: 'leglock_groups_committed_total{job="leglock"}', values: 0+100x20 2000x60}
      - {series: 'leglock_groups_aborted_total{job="leglock"}', values: 0+1x80}
      - {series: 'leglock_groups_refused_total{job="leglock",reason="NO_QUORUM"}', values: 0x20 0+100x60}
      - {series: 'leglock_groups_failed_at_venue_total{job="leglock",venue="V01"}', values: 0x20 0+50x60}
      - {series: 'leglock_shard_stopped{job="leglock",shard="0",cause="DATA_LOST"}', values: 0x20 1x60}
      - {series: 'leglock_overdue_locks{job="leglock"}', values: 0x20 3x60}
      - {series: 'leglock_kill_switches{job="leglock"}', values: 0x20 1x60}
      - {series: 'leglock_disk_free_bytes{job="leglock"}', values: 50x20 5x60}
      - {series: 'leglock_disk_size_bytes{job="leglock"}', values: 100x80}
      - {series: 'leglock_certificate_expiry_timestamp_seconds{job="leglock"}', values: 2592400x80}
      - {series: 'leglock_events_total{job="leglock",event="raft_log_lost"}', values: 0x20 1x60}
      - {series: 'leglock_throttle_rejects_total{job="leglock",sender="coordinator"}', values: 0x20 0+1x60}
      - {series: 'leglock_log_stalled{job="leglock"}', values: 0x20 1x60}
      - {series: 'leglock_venue_min_delay_disproved_shards{job="leglock"}', values: 0x20 1x60}
      - {series: 'leglock_venue_unreachable_shards{job="leglock"}', values: 0x20 1x60}
      - {series: 'leglock_clock_timestamp_seconds{job="leglock"}', values: 0+15x20 0+15x60}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 4m, exp_samples: []}
      - {expr: 'count(ALERTS{alertstate="firing"})', eval_time: 15m, exp_samples: [{labels: "{}", value: 16}]}
    alert_rule_test:
      - alertname: LeglockVenueFailsGroups
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: leglock, venue: V01, severity: warning}
            exp_annotations: {summary: V01 fails 49.5% of all groups.}
  - name: one abort on an idle cluster raises no alert
    interval: 15s
    input_series:
      - {series: 'leglock_groups_committed_total{job="leglock"}', values: 0x40}
      - {series: 'leglock_groups_aborted_total{job="leglock"}', values: 0x20 1x20}
      - {series: 'leglock_groups_refused_total{job="leglock"}', values: 0x40}
      - {series: 'leglock_groups_failed_at_venue_total{job="leglock",venue="V01"}', values: 0x20 1x20}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS[10m])', eval_time: 10m, exp_samples: []}
  - name: a kill switch is critical only while a shard does not confirm it
    interval: 15s
    input_series:
      - {series: 'leglock_groups_committed_total{job="leglock"}', values: 0x80}
      - {series: 'leglock_groups_aborted_total{job="leglock"}', values: 0x80}
      - {series: 'leglock_groups_refused_total{job="leglock",reason="NO_QUORUM"}', values: 0x80}
      - {series: 'leglock_groups_refused_total{job="leglock",reason="HALTED"}', values: 0+100x80}
      - {series: 'leglock_config_shards{job="leglock"}', values: 2x80}
      - {series: 'leglock_kill_switches{job="leglock",shard="0"}', values: 1x80}
      - {series: 'leglock_kill_switches{job="leglock",shard="1"}', values: 1x20 stale}
    promql_expr_test:
      - {expr: 'ALERTS{severity="critical"}', eval_time: 4m, exp_samples: []}
      - expr: 'count by (alertname) (ALERTS{alertstate="firing",severity="critical"})'
        eval_time: 15m
        exp_samples: [{labels: '{alertname="LeglockKillSwitchPartial"}', value: 1}]
  - name: each error of the health check is critical
    interval: 15s
    input_series:
      - {series: 'leglock_thread_stalled{job="leglock"}', values: 0x20 1x60}
      - {series: 'leglock_wire_version{job="leglock",instance="node"}', values: 6x80}
      - {series: 'leglock_wire_version{job="leglock",instance="venue"}', values: 7x80}
      - {series: 'leglock_min_wire_version{job="leglock",instance="venue"}', values: 6x20 7x60}
      - {series: 'leglock_ca_key_checksum{job="leglock",instance="node",certificate="ca"}', values: 1x80}
      - {series: 'leglock_ca_key_checksum{job="leglock",instance="node",certificate="venue-ca"}', values: 2x80}
      - {series: 'leglock_ca_key_checksum{job="leglock",instance="venue",certificate="venue-ca"}', values: 2x20 3x60}
      - {series: 'leglock_max_index_runs{job="leglock",instance="node"}', values: 0x80}
      - {series: 'leglock_clock_timestamp_seconds{job="leglock",instance="node"}', values: 0+15x20 0+15x60}
      - {series: 'leglock_clock_timestamp_seconds{job="leglock",instance="venue"}', values: 0x80}
      - {series: 'leglock_kill_switches{job="leglock",instance="node",shard="0"}', values: 1x80}
      - {series: 'leglock_kill_switches{job="leglock",instance="follower",shard="0"}', values: 0x80}
      - {series: 'leglock_kill_switches{job="leglock",instance="node",shard="1"}', values: 1x20 0x60}
      - {series: 'leglock_certificate_expiry_timestamp_seconds{job="leglock"}', values: 400x80}
    promql_expr_test:
      - {expr: 'ALERTS{severity="critical"}', eval_time: 4m, exp_samples: []}
      - {expr: 'count(ALERTS{alertstate="firing",severity="critical"})', eval_time: 15m, exp_samples: [{labels: "{}", value: 6}]}
  - name: a gateway without a lease, and an upgrade that was never finalized
    interval: 1m
    input_series:
      - {series: 'leglock_config_lease{job="leglock",instance="gateway"}', values: 1x5 0x10 1x1500}
      - {series: 'leglock_config_lease{job="leglock",instance="venue"}', values: 0x1520}
      - {series: 'leglock_session_capacity_per_second{job="leglock",instance="venue"}', values: 100x1520}
      - {series: 'leglock_max_cluster_version{job="leglock",instance="venue"}', values: 7x1520}
      - {series: 'leglock_max_cluster_version{job="leglock",instance="gateway"}', values: 7x20 8x1500}
      - {series: 'leglock_cluster_version{job="leglock",instance="gateway"}', values: 7x1520}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 4m, exp_samples: []}
      - expr: 'count by (alertname, instance) (ALERTS{alertstate="firing"})'
        eval_time: 10m
        exp_samples: [{labels: '{alertname="LeglockConfigLeaseLost",instance="gateway"}', value: 1}]
      - expr: 'count by (alertname) (ALERTS{alertstate="firing"})'
        eval_time: 25h
        exp_samples: [{labels: '{alertname="LeglockUpgradeNotFinalized"}', value: 1}]
  - name: a disk runs out of inodes
    interval: 1m
    input_series:
      - {series: 'leglock_disk_free_inodes{job="leglock"}', values: 5000x5 500x10 50x10}
      - {series: 'leglock_disk_size_inodes{job="leglock"}', values: 10000x30}
      - {series: 'leglock_disk_free_inodes{job="leglock",instance="unknown"}', values: 0x30}
      - {series: 'leglock_disk_size_inodes{job="leglock",instance="unknown"}', values: 0x30}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 4m, exp_samples: []}
      - {expr: 'count by (severity) (ALERTS)', eval_time: 15m, exp_samples: [{labels: '{severity="warning"}', value: 1}]}
      - {expr: 'count(ALERTS{severity="critical"})', eval_time: 20m, exp_samples: [{labels: "{}", value: 1}]}
  - name: one node keeps an old address
    interval: 1m
    input_series:
      - {series: 'leglock_config_edit_checksum{job="leglock",instance="first"}', values: 1x40}
      - {series: 'leglock_config_edit_checksum{job="leglock",instance="second"}', values: 1x20 2x20}
      - {series: 'leglock_config_edit_checksum{job="leglock",instance="venue"}', values: 3x40}
      - {series: 'leglock_max_index_runs{job="leglock",instance="first"}', values: 0x40}
      - {series: 'leglock_max_index_runs{job="leglock",instance="second"}', values: 0x40}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 19m, exp_samples: []}
      - {expr: 'count(ALERTS{alertstate="firing"})', eval_time: 39m, exp_samples: [{labels: "{}", value: 1}]}
  - name: a disk and a path become slow
    interval: 15s
    input_series:
      - {series: 'leglock_lock_ttl_ms{job="leglock",instance="node"}', values: 50x40}
      - {series: 'leglock_probes_total{job="leglock",instance="node",kind="disk",target="log-0"}', values: 0+75x40}
      - {series: 'leglock_probe_delay_micros_total{job="leglock",instance="node",kind="disk",target="log-0"}', values: 0+675000x20 14400000+900000x19}
      - {series: 'leglock_probes_total{job="leglock",instance="node",kind="network",target="V01"}', values: 0+75x40}
      - {series: 'leglock_probe_delay_micros_total{job="leglock",instance="node",kind="network",target="V01"}', values: 0+1500000x30 47250000+2250000x9}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 5m, exp_samples: []}
      - {expr: 'count by (alertname) (ALERTS)', eval_time: 7m, exp_samples: [{labels: '{alertname="LeglockProcessSlow"}', value: 1}]}
      - {expr: 'count by (target) (ALERTS{alertname="LeglockVenuePathSlow"})', eval_time: 10m, exp_samples: [{labels: '{target="V01"}', value: 1}]}
  - name: a venue is switched off while it is closed, and stays off when it opens
    interval: 15s
    input_series:
      - {series: 'up{job="leglock",instance="delta:7401"}', values: 0x40}
      - {series: 'leglock_venue_closed{job="leglock",instance="node",venue="V00",address="delta:7401"}', values: 1x20 0x20}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 4m, exp_samples: []}
      - {expr: 'count by (alertname) (ALERTS)', eval_time: 8m, exp_samples: [{labels: '{alertname="LeglockProcessDown"}', value: 1}]}
