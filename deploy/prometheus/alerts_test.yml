# Run: promtool test rules deploy/prometheus/alerts_test.yml
rule_files: [alerts.yml]
tests:
  - name: a busy, healthy cluster raises no alert
    interval: 1m
    input_series:
      - {series: keelson_manager_is_leader, values: 1+0x70}
      - {series: keelson_partitions_without_primary, values: 0+0x70}
      - {series: keelson_copies_active, values: 1+0x70}
      - {series: keelson_copies_queued, values: 1+0x70}
      - {series: keelson_copy_received_bytes_total, values: 0+1x70}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 70m
        exp_samples: []
  - name: unreachable manager members
    interval: 1m
    input_series:
      - {series: keelson_disk_full, values: 0+0x70}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 70m
        exp_samples:
          - {labels: '{alertname="KeelsonNoManagerLeader"}', value: 1}
  - name: lost quorum and stalled repair
    interval: 1m
    input_series:
      - {series: keelson_manager_is_leader, values: 1+0x70}
      - {series: keelson_nodes_down, values: 1+0x70}
      - {series: keelson_partitions_without_primary, values: 1+0x70}
      - {series: keelson_partitions_under_replicated, values: 1+0x70}
      - {series: keelson_copies_active, values: 0+0x70}
      - {series: keelson_copies_queued, values: 1+0x70}
      - {series: keelson_copy_received_bytes_total, values: 0+0x70}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 70m
        exp_samples:
          - {labels: '{alertname="KeelsonQuorumLoss"}', value: 1}
          - {labels: '{alertname="KeelsonNodesDown"}', value: 1}
          - {labels: '{alertname="KeelsonRepairBacklog"}', value: 1}
          - {labels: '{alertname="KeelsonRepairStalled"}', value: 1}
  - name: node faults
    interval: 1m
    input_series:
      - {series: keelson_manager_is_leader, values: 1+0x70}
      - {series: keelson_disk_full, values: 1+0x70}
      - {series: keelson_disk_stalled, values: 1+0x70}
      - {series: 'keelson_problems{kind="quarantine", severity="warning", instance="a"}', values: 1+0x68 stale}
      - {series: 'keelson_problems{kind="quarantine", severity="warning", instance="b"}', values: _x69 1 1}
      - {series: 'keelson_problems{kind="clock", severity="warning"}', values: 1+0x60 0+0x10}
      - {series: 'keelson_problems{kind="upgrade", severity="info"}', values: 1+0x70}
      - {series: keelson_damaged_files_total, values: 0+0x30 1+0x40}
      - {series: keelson_scrub_divergences_total, values: 0+0x70}
      - {series: keelson_requests_shed_total, values: 0+1x70}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 70m
        exp_samples:
          - {labels: '{alertname="KeelsonDiskFull"}', value: 1}
          - {labels: '{alertname="KeelsonDiskStalled"}', value: 1}
          - {labels: '{alertname="KeelsonProblem"}', value: 1}
          - {labels: '{alertname="KeelsonDamageFound"}', value: 1}
          - {labels: '{alertname="KeelsonOverload"}', value: 1}
  - name: a failing sink, late timers and parked workflows
    interval: 1m
    input_series:
      - {series: keelson_manager_is_leader, values: 1+0x70}
      - {series: keelson_workflow_timer_lag_seconds, values: 60+0x70}
      - {series: 'keelson_problems{kind="effects_stuck", severity="warning"}', values: 1+0x70}
      - {series: 'keelson_problems{kind="workflows_parked", severity="warning"}', values: 1+0x70}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 70m
        exp_samples:
          - {labels: '{alertname="KeelsonTimerLag"}', value: 1}
          - {labels: '{alertname="KeelsonProblem"}', value: 2}
