# Prometheus alert rules for the endpoints of --metrics-address. They assume one cluster.
# A leader reports its shard's figures, so `node` changes at an election and is aggregated away.
# Test them with: promtool test rules deploy/alerts_test.yml
groups:
  - name: caravel-nodes
    rules:
      - alert: CaravelNodeUnhealthy
        expr: caravel_node_healthy == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} is down or unhealthy. Its /health has the reason."
      - alert: CaravelStoreEndpointDown
        # An autoscaled worker's endpoint ends with its machine, so only the store's are required.
        expr: up == 0 and on (job, instance) max_over_time(caravel_store_term[1d])
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The store machine {{ $labels.instance }} does not answer."
      - alert: CaravelShardWithoutLeader
        expr: >-
          max by (shard) (max_over_time(caravel_shard_leaders[1d]))
          unless (max by (shard) (caravel_shard_leaders) > 0)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Shard {{ $labels.shard }} has no leader. Run `caravel shard`."
      - alert: CaravelRepeatedElections
        expr: changes(caravel_store_term[15m]) > 5
        labels: {severity: warning}
        annotations:
          summary: "The shard of {{ $labels.node }} keeps electing leaders."
      - alert: CaravelDiskNearlyFull
        expr: caravel_disk_free_bytes / caravel_disk_size_bytes < 0.15
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.node }} has {{ $value | humanizePercentage }} free."
      - alert: CaravelBlobsLost
        expr: caravel_store_lost_blobs > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} finds {{ $value }} blobs on no replica."
      - alert: CaravelBlobFailures
        expr: increase(caravel_store_blob_failures_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "The disk or the bucket of {{ $labels.node }} fails. Its log has the error."
      - alert: CaravelWorkerSlow
        expr: caravel_worker_slow == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} is slow, so tasks avoid it."

  - name: caravel-runs
    rules:
      - alert: CaravelPoolWithoutWorkers
        expr: sum by (pool) (caravel_pool_ready_tasks) > 0 and max by (pool) (caravel_pool_workers) == 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "Pool {{ $labels.pool }} has {{ $value }} ready tasks and no worker."
      - alert: CaravelPoolTooSmall
        expr: sum by (pool) (caravel_pool_required_workers) / (max by (pool) (caravel_pool_workers) > 0) > 2
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Pool {{ $labels.pool }} could use {{ $value | humanize }} times its workers."
      - alert: CaravelRunsRefused
        expr: increase(caravel_store_runs_refused_total[5m]) > 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} refuses runs. It is overloaded, or its disk is nearly full."
      # The next two counters are replicated. A subquery joins the series of successive leaders.
      - alert: CaravelPipelineFailing
        expr: >-
          sum by (pipeline) (increase(
            (max by (shard, pipeline) (caravel_runs_finished_total{pipeline!="", status="failed"}))[30m:1m]
          )) > 0
        labels: {severity: warning}
        annotations:
          summary: "A run of pipeline {{ $labels.pipeline }} has failed."
      - alert: CaravelScheduleMissed
        expr: increase((max by (pipeline) (caravel_schedule_missed_total))[30m:1m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "Pipeline {{ $labels.pipeline }} has missed a scheduled time."
      - alert: CaravelSchedulesLate
        expr: max(caravel_schedule_delay_seconds) > 60
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "A scheduled run is {{ $value | humanizeDuration }} overdue."
