# Alert rules for one Keelson cluster. Scrape /metrics of every node and manager member.
groups:
  - name: keelson
    rules:
      - alert: KeelsonQuorumLoss
        expr: max(keelson_partitions_without_primary) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} partitions refuse reads and writes."
          runbook: docs/operations/runbooks.md#a-partition-is-unavailable
      - alert: KeelsonNoManagerLeader
        expr: max(keelson_manager_is_leader) == 0 or absent(keelson_manager_is_leader)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The manager has no leader, so no failover or repair can happen, and partitions with a voter that is down have stopped."
          runbook: docs/operations/runbooks.md#the-manager-has-no-leader
      - alert: KeelsonNodesDown
        expr: max(keelson_nodes_down) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} nodes are down."
          runbook: docs/operations/runbooks.md#a-node-is-down
      - alert: KeelsonRepairBacklog
        expr: max(keelson_partitions_under_replicated) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} partitions are under-replicated."
          runbook: docs/operations/runbooks.md#repair-is-slow
      - alert: KeelsonRepairStalled
        expr: >-
          max(keelson_copies_active + keelson_copies_queued) > 0
          and sum(rate(keelson_copy_received_bytes_total[5m])) == 0
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "Copies are pending, but no data moves."
          runbook: docs/operations/runbooks.md#repair-is-slow
      - alert: KeelsonDiskFull
        expr: keelson_disk_full > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses writes because its disk is full."
          runbook: docs/operations/runbooks.md#a-disk-is-full-stalled-or-corrupt
      - alert: KeelsonDiskStalled
        expr: keelson_disk_stalled > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} does not complete operations."
          runbook: docs/operations/runbooks.md#a-disk-is-full-stalled-or-corrupt
      - alert: KeelsonProblem
        # The range bridges a change of the manager leader. The severity is a label of the metric.
        expr: max by (kind, severity, runbook) (max_over_time(keelson_problems{severity!="info"}[1m])) > 0
        for: 2m
        annotations:
          summary: "`keelson status` describes a problem of the kind {{ $labels.kind }}."
          runbook: "{{ $labels.runbook }}"
      - alert: KeelsonDamageFound
        # A repair takes seconds, but the disk may be failing.
        expr: increase(keelson_damaged_files_total[1h]) + increase(keelson_scrub_divergences_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has found damaged data."
          runbook: docs/operations/runbooks.md#a-disk-is-full-stalled-or-corrupt
      - alert: KeelsonOverload
        expr: rate(keelson_requests_shed_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses requests because of overload."
          runbook: docs/operations/runbooks.md#a-node-is-overloaded
      - alert: KeelsonTimerLag
        expr: max(keelson_workflow_timer_lag_seconds) > 30
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A due timer or a message has waited {{ $value }} s for a worker."
          runbook: docs/operations/runbooks.md#timers-are-late
