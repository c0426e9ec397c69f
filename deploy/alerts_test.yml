# promtool test rules deploy/alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - name: a restart is no alert, and an outage is
    interval: 1m
    input_series:
      - series: 'caravel_node_healthy{node="a"}'
        values: 1 0 1 1 0x5
    alert_rule_test:
      - {eval_time: 2m, alertname: CaravelNodeUnhealthy}
      - eval_time: 7m
        alertname: CaravelNodeUnhealthy
        exp_alerts:
          - exp_labels: {severity: warning, node: a}
            exp_annotations: {summary: "a is down or unhealthy. Its /health has the reason."}

  - name: only a store machine must answer
    interval: 1m
    input_series:
      - series: 'up{job="caravel", instance="store"}'
        values: 1 1 0x20
      - series: 'up{job="caravel", instance="worker"}'
        values: 1 1 0x20
      - series: 'caravel_store_term{job="caravel", instance="store", node="a"}'
        values: 1 1 stale
    alert_rule_test:
      - {eval_time: 1m, alertname: CaravelStoreEndpointDown}
      - eval_time: 15m
        alertname: CaravelStoreEndpointDown
        exp_alerts:
          - exp_labels: {severity: warning, job: caravel, instance: store}
            exp_annotations: {summary: "The store machine store does not answer."}

  - name: an election is no alert, and a shard whose replicas are gone is
    interval: 1m
    input_series:
      - series: 'caravel_shard_leaders{node="a", shard="0"}'
        values: 1 0x20
      - series: 'caravel_shard_leaders{node="b", shard="0"}'
        values: 0 0 1x20
      - series: 'caravel_shard_leaders{node="c", shard="1"}'
        values: 1x5 stale
    alert_rule_test:
      - {eval_time: 2m, alertname: CaravelShardWithoutLeader}
      - eval_time: 15m
        alertname: CaravelShardWithoutLeader
        exp_alerts:
          - exp_labels: {severity: critical, shard: "1"}
            exp_annotations: {summary: "Shard 1 has no leader. Run `caravel shard`."}

  - name: elections
    interval: 1m
    input_series:
      - series: 'caravel_store_term{node="a"}'
        values: 1+1x10
      - series: 'caravel_store_term{node="b"}'
        values: 1 1 1800000000x8
    alert_rule_test:
      - eval_time: 10m
        alertname: CaravelRepeatedElections
        exp_alerts:
          - exp_labels: {severity: warning, node: a}
            exp_annotations: {summary: "The shard of a keeps electing leaders."}

  - name: disk space
    interval: 1m
    input_series:
      - series: 'caravel_disk_free_bytes{node="a"}'
        values: 50x5 10x10
      - series: 'caravel_disk_size_bytes{node="a"}'
        values: 100x16
    alert_rule_test:
      - {eval_time: 8m, alertname: CaravelDiskNearlyFull}
      - eval_time: 12m
        alertname: CaravelDiskNearlyFull
        exp_alerts:
          - exp_labels: {severity: warning, node: a}
            exp_annotations: {summary: "The disk of a has 10% free."}

  - name: blobs
    interval: 1m
    input_series:
      - series: 'caravel_store_lost_blobs{node="a"}'
        values: 0x5 3x5
      - series: 'caravel_store_blob_failures_total{node="a"}'
        values: 4x5 5x5
    alert_rule_test:
      - {eval_time: 5m, alertname: CaravelBlobsLost}
      - {eval_time: 5m, alertname: CaravelBlobFailures}
      - eval_time: 9m
        alertname: CaravelBlobsLost
        exp_alerts:
          - exp_labels: {severity: critical, node: a}
            exp_annotations: {summary: "a finds 3 blobs on no replica."}
      - eval_time: 9m
        alertname: CaravelBlobFailures
        exp_alerts:
          - exp_labels: {severity: warning, node: a}
            exp_annotations: {summary: "The disk or the bucket of a fails. Its log has the error."}

  - name: slow workers
    interval: 1m
    input_series:
      - series: 'caravel_worker_slow{node="a"}'
        values: 1x20
      - series: 'caravel_worker_slow{node="b"}'
        values: 1x5 0x15
    alert_rule_test:
      - eval_time: 16m
        alertname: CaravelWorkerSlow
        exp_alerts:
          - exp_labels: {severity: warning, node: a}
            exp_annotations: {summary: "a is slow, so tasks avoid it."}

  - name: shards add their ready tasks, and an idle pool may be empty
    interval: 1m
    input_series:
      - series: 'caravel_pool_ready_tasks{node="a", pool="gpu"}'
        values: 20x15
      - series: 'caravel_pool_ready_tasks{node="b", pool="gpu"}'
        values: 30x15
      - series: 'caravel_pool_required_workers{node="a", pool="gpu"}'
        values: 20x40
      - series: 'caravel_pool_workers{node="a", pool="gpu"}'
        values: 0x40
      - series: 'caravel_pool_ready_tasks{node="a", pool="idle"}'
        values: 0x15
      - series: 'caravel_pool_workers{node="a", pool="idle"}'
        values: 0x15
    alert_rule_test:
      - {eval_time: 5m, alertname: CaravelPoolWithoutWorkers}
      - eval_time: 11m
        alertname: CaravelPoolWithoutWorkers
        exp_alerts:
          - exp_labels: {severity: critical, pool: gpu}
            exp_annotations: {summary: "Pool gpu has 50 ready tasks and no worker."}
      - {eval_time: 35m, alertname: CaravelPoolTooSmall}

  - name: shards add their demand, but not their workers
    interval: 1m
    input_series:
      - series: 'caravel_pool_required_workers{node="a", pool="gpu"}'
        values: 15x40
      - series: 'caravel_pool_required_workers{node="b", pool="gpu"}'
        values: 15x40
      - series: 'caravel_pool_workers{node="a", pool="gpu"}'
        values: 10x40
      - series: 'caravel_pool_workers{node="b", pool="gpu"}'
        values: 10x40
    alert_rule_test:
      - eval_time: 31m
        alertname: CaravelPoolTooSmall
        exp_alerts:
          - exp_labels: {severity: warning, pool: gpu}
            exp_annotations: {summary: "Pool gpu could use 3 times its workers."}

  - name: one burst of refusals is no alert
    interval: 1m
    input_series:
      - series: 'caravel_store_runs_refused_total{node="a"}'
        values: 0+5x20
      - series: 'caravel_store_runs_refused_total{node="b"}'
        values: 0 50x20
    alert_rule_test:
      - eval_time: 15m
        alertname: CaravelRunsRefused
        exp_alerts:
          - exp_labels: {severity: critical, node: a}
            exp_annotations: {summary: "a refuses runs. It is overloaded, or its disk is nearly full."}

  - name: a new leader's counters are no increase, unless they rose during the election
    interval: 1m
    input_series:
      - series: 'caravel_runs_finished_total{node="a", shard="0", pipeline="map", status="failed"}'
        values: 7x5 stale
      - series: 'caravel_runs_finished_total{node="b", shard="0", pipeline="map", status="failed"}'
        values: _x6 7x5 8x40
      - series: 'caravel_runs_finished_total{node="a", shard="0", pipeline="", status="failed"}'
        values: 0+1x20
      - series: 'caravel_schedule_missed_total{node="a", shard="0", pipeline="map"}'
        values: 0x5 stale
      - series: 'caravel_schedule_missed_total{node="b", shard="0", pipeline="map"}'
        values: _x12 3x10
    alert_rule_test:
      - {eval_time: 10m, alertname: CaravelPipelineFailing}
      - {eval_time: 10m, alertname: CaravelScheduleMissed}
      - eval_time: 14m
        alertname: CaravelPipelineFailing
        exp_alerts:
          - exp_labels: {severity: warning, pipeline: map}
            exp_annotations: {summary: "A run of pipeline map has failed."}
      - eval_time: 14m
        alertname: CaravelScheduleMissed
        exp_alerts:
          - exp_labels: {severity: warning, pipeline: map}
            exp_annotations: {summary: "Pipeline map has missed a scheduled time."}
      - {eval_time: 50m, alertname: CaravelPipelineFailing}

  - name: late schedules
    interval: 1m
    input_series:
      - series: 'caravel_schedule_delay_seconds{node="a"}'
        values: 0 0 60+60x10
    alert_rule_test:
      - {eval_time: 3m, alertname: CaravelSchedulesLate}
      - eval_time: 6m
        alertname: CaravelSchedulesLate
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "A scheduled run is 5m 0s overdue."}
