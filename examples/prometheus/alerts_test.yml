# Each alert fires for its first input, and not for its second. Run: promtool test rules alerts_test.yml
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'fenceline_warnings', values: 0x3 stale}
    alert_rule_test:
      - eval_time: 8m
        alertname: FencelineUnreachable
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No gateway serves the cluster's metrics"}
  - interval: 1m
    input_series:
      - {series: 'fenceline_warnings', values: 0x9}
    alert_rule_test:
      - {eval_time: 8m, alertname: FencelineUnreachable, exp_alerts: []}
  - interval: 1m
    input_series:
      - {series: 'fenceline_warnings', values: 1x9}
      - {series: 'fenceline_commits_total', values: 5x3 stale}
    alert_rule_test:
      - eval_time: 8m
        alertname: FencelineNoQuorum
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "A gate shard has no leader"}
  - interval: 1m
    input_series:
      - {series: 'fenceline_warnings', values: 0x9}
      - {series: 'fenceline_commits_total', values: 5x9}
    alert_rule_test:
      - {eval_time: 8m, alertname: FencelineNoQuorum, exp_alerts: []}
  - interval: 1m
    input_series:
      - {series: 'fenceline_node_up{node="store-1"}', values: 0x9}
    alert_rule_test:
      - eval_time: 8m
        alertname: FencelineNodeDown
        exp_alerts:
          - exp_labels: {node: store-1, severity: warning}
            exp_annotations: {summary: "Node store-1 is down"}
  - interval: 1m
    input_series:
      - {series: 'fenceline_node_up{node="store-1"}', values: 1x9}
    alert_rule_test:
      - {eval_time: 8m, alertname: FencelineNodeDown, exp_alerts: []}
  - interval: 1m
    input_series:
      - {series: 'fenceline_hash_mismatches_total', values: 0x4 1x4}
    alert_rule_test:
      - eval_time: 8m
        alertname: FencelineHashMismatch
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "A recomputation disagreed with a published window"}
  - interval: 1m
    input_series:
      - {series: 'fenceline_hash_mismatches_total', values: 1x9}
    alert_rule_test:
      - {eval_time: 8m, alertname: FencelineHashMismatch, exp_alerts: []}
  - interval: 1m
    input_series:
      - {series: 'fenceline_stream_failed{run="r1"}', values: 1x9}
    alert_rule_test:
      - eval_time: 8m
        alertname: FencelineStreamFailed
        exp_alerts:
          - exp_labels: {run: r1, severity: critical}
            exp_annotations: {summary: "Stream r1 has failed"}
  - interval: 1m
    input_series:
      - {series: 'fenceline_stream_failed{run="r1"}', values: 0x9}
    alert_rule_test:
      - {eval_time: 8m, alertname: FencelineStreamFailed, exp_alerts: []}
  - interval: 1m
    input_series:
      - {series: 'fenceline_stream_lag_seconds{run="r1"}', values: 11x9}
      - {series: 'fenceline_stream_failed{run="r1"}', values: 0x9}
    alert_rule_test:
      - eval_time: 8m
        alertname: FencelineStreamLagging
        exp_alerts:
          - exp_labels: {run: r1, severity: warning}
            exp_annotations: {summary: "Stream r1 lags by more than 10 seconds"}
  - interval: 1m
    input_series:
      - {series: 'fenceline_stream_lag_seconds{run="r1"}', values: 1x9}
      - {series: 'fenceline_stream_failed{run="r1"}', values: 0x9}
    alert_rule_test:
      - {eval_time: 8m, alertname: FencelineStreamLagging, exp_alerts: []}
  - interval: 1m
    input_series:
      - {series: 'fenceline_dataset_silence_seconds{dataset="ticks"}', values: 61x9}
      - {series: 'fenceline_dataset_expects_rows{dataset="ticks"}', values: 1x9}
    alert_rule_test:
      - eval_time: 8m
        alertname: FencelineDatasetSilent
        exp_alerts:
          - exp_labels: {dataset: ticks, severity: critical}
            exp_annotations: {summary: "Live dataset ticks has had no row for a minute"}
  - interval: 1m
    input_series:
      - {series: 'fenceline_dataset_silence_seconds{dataset="ticks"}', values: 61x9}
      - {series: 'fenceline_dataset_expects_rows{dataset="ticks"}', values: 0x9}
    alert_rule_test:
      - {eval_time: 8m, alertname: FencelineDatasetSilent, exp_alerts: []}
  - interval: 1m
    input_series:
      - {series: 'fenceline_node_free_bytes{node="store-1"}', values: 19x9}
      - {series: 'fenceline_node_stored_bytes{node="store-1"}', values: 81x9}
    alert_rule_test:
      - eval_time: 8m
        alertname: FencelineStoreNearlyFull
        exp_alerts:
          - exp_labels: {node: store-1, severity: warning}
            exp_annotations: {summary: "Store store-1 has at most 20% of its space free"}
  - interval: 1m
    input_series:
      - {series: 'fenceline_node_free_bytes{node="store-1"}', values: 21x9}
      - {series: 'fenceline_node_stored_bytes{node="store-1"}', values: 79x9}
    alert_rule_test:
      - {eval_time: 8m, alertname: FencelineStoreNearlyFull, exp_alerts: []}
  - interval: 1m
    input_series:
      - {series: 'fenceline_node_index_used_percent{node="store-1"}', values: 70x9}
      - {series: 'fenceline_node_index_used_percent{node="store-2"}', values: 69x9}
    alert_rule_test:
      - eval_time: 8m
        alertname: FencelineStoreIndexNearlyFull
        exp_alerts:
          - exp_labels: {node: store-1, severity: warning}
            exp_annotations: {summary: "The index of store store-1 is at least 70% full"}
  - interval: 1m
    input_series:
      - {series: 'fenceline_usable_bytes{priority="bulk"}', values: 0x9}
    alert_rule_test:
      - eval_time: 8m
        alertname: FencelineStoresFull
        exp_alerts:
          - exp_labels: {priority: bulk, severity: critical}
            exp_annotations: {summary: "The stores refuse imports and batch runs, and feeds and streams use their reserve"}
  - interval: 1m
    input_series:
      - {series: 'fenceline_usable_bytes{priority="bulk"}', values: 1000000000x9}
    alert_rule_test:
      - {eval_time: 8m, alertname: FencelineStoresFull, exp_alerts: []}
  - interval: 1m
    input_series:
      - {series: 'fenceline_calendar_remaining_seconds{calendar="XLON"}', values: 7000000x9}
    alert_rule_test:
      - eval_time: 8m
        alertname: FencelineCalendarEnding
        exp_alerts:
          - exp_labels: {calendar: XLON, severity: warning}
            exp_annotations: {summary: "Calendar XLON ends within 90 days"}
  - interval: 1m
    input_series:
      - {series: 'fenceline_calendar_remaining_seconds{calendar="XLON"}', values: -1x9}
    alert_rule_test:
      - {eval_time: 8m, alertname: FencelineCalendarEnding, exp_alerts: []}
  - interval: 1m
    input_series:
      - {series: fenceline_node_certificate_remaining_seconds, values: 7776000x4 7775999x4}
    alert_rule_test:
      - {eval_time: 3m, alertname: FencelineCertificateExpiring, exp_alerts: []}
      - eval_time: 8m
        alertname: FencelineCertificateExpiring
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "The nodes' certificate expires within 90 days"}
  - interval: 1m
    input_series:
      - {series: fenceline_object_store_failing_seconds, values: 59x4 60x4}
    alert_rule_test:
      - {eval_time: 3m, alertname: FencelineObjectStoreFailing, exp_alerts: []}
      - eval_time: 8m
        alertname: FencelineObjectStoreFailing
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "A store cannot move blobs to the object store"}
  - interval: 1m
    input_series:
      - {series: fenceline_continuous_backup_lag_seconds, values: 4x4 90x4}
    alert_rule_test:
      - {eval_time: 3m, alertname: FencelineBackupLagging, exp_alerts: []}
      - eval_time: 8m
        alertname: FencelineBackupLagging
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "The continuous backup is over a minute behind"}
  - interval: 1m
    input_series:
      - {series: fenceline_object_store_corrupt_blob_count, values: 0x4 1x4}
    alert_rule_test:
      - {eval_time: 3m, alertname: FencelineObjectCorrupt, exp_alerts: []}
      - eval_time: 8m
        alertname: FencelineObjectCorrupt
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "A store has found an object missing or corrupt"}
  - interval: 1m
    input_series:
      - {series: fenceline_object_store_superseded, values: 0x4 1x4}
    alert_rule_test:
      - {eval_time: 3m, alertname: FencelineBucketSuperseded, exp_alerts: []}
      - eval_time: 8m
        alertname: FencelineBucketSuperseded
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "A copy of the cluster has taken its bucket, and will delete its objects"}
  - interval: 1m
    input_series:
      - {series: fenceline_object_store_owner_changed, values: 0x4 1x4}
    alert_rule_test:
      - {eval_time: 3m, alertname: FencelineBucketOwnerChanged, exp_alerts: []}
      - eval_time: 8m
        alertname: FencelineBucketOwnerChanged
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "The bucket's owner has changed"}
