# Alert rules for the metrics of GET /v1/metrics. Add this file to Prometheus's rule_files.
groups:
  - name: fenceline
    rules:
      - alert: FencelineUnreachable
        expr: absent(fenceline_warnings)
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "No gateway serves the cluster's metrics"}
      - alert: FencelineNoQuorum
        expr: fenceline_warnings unless fenceline_commits_total
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "A gate shard has no leader"}
      - alert: FencelineNodeDown
        expr: fenceline_node_up == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "Node {{ $labels.node }} is down"}
      - alert: FencelineHashMismatch
        expr: increase(fenceline_hash_mismatches_total[1h]) > 0
        labels: {severity: critical}
        annotations: {summary: "A recomputation disagreed with a published window"}
      - alert: FencelineStreamFailed
        expr: fenceline_stream_failed == 1
        labels: {severity: critical}
        annotations: {summary: "Stream {{ $labels.run }} has failed"}
      - alert: FencelineStreamLagging
        expr: fenceline_stream_lag_seconds > 10 and fenceline_stream_failed == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "Stream {{ $labels.run }} lags by more than 10 seconds"}
      - alert: FencelineDatasetSilent
        expr: fenceline_dataset_silence_seconds > 60 and fenceline_dataset_expects_rows == 1
        labels: {severity: critical}
        annotations: {summary: "Live dataset {{ $labels.dataset }} has had no row for a minute"}
      - alert: FencelineStoreNearlyFull
        expr: fenceline_node_free_bytes / (fenceline_node_free_bytes + fenceline_node_stored_bytes) <= 0.2
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "Store {{ $labels.node }} has at most 20% of its space free"}
      - alert: FencelineStoreIndexNearlyFull
        expr: fenceline_node_index_used_percent >= 70
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "The index of store {{ $labels.node }} is at least 70% full"}
      - alert: FencelineStoresFull
        expr: fenceline_usable_bytes{priority="bulk"} < 64 * 1024 * 1024
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The stores refuse imports and batch runs, and feeds and streams use their reserve"}
      - alert: FencelineCalendarEnding
        expr: fenceline_calendar_remaining_seconds > 0 < 90 * 86400
        labels: {severity: warning}
        annotations: {summary: "Calendar {{ $labels.calendar }} ends within 90 days"}
      - alert: FencelineCertificateExpiring
        expr: min(fenceline_node_certificate_remaining_seconds) < 90 * 86400
        labels: {severity: warning}
        annotations: {summary: "The nodes' certificate expires within 90 days"}
      - alert: FencelineObjectStoreFailing
        expr: fenceline_object_store_failing_seconds >= 60
        labels: {severity: warning}
        annotations: {summary: "A store cannot move blobs to the object store"}
      - alert: FencelineBackupLagging
        expr: fenceline_continuous_backup_lag_seconds >= 60
        labels: {severity: warning}
        annotations: {summary: "The continuous backup is over a minute behind"}
      - alert: FencelineObjectCorrupt
        expr: fenceline_object_store_corrupt_blob_count > 0
        labels: {severity: critical}
        annotations: {summary: "A store has found an object missing or corrupt"}
      - alert: FencelineBucketSuperseded
        expr: fenceline_object_store_superseded == 1
        labels: {severity: critical}
        annotations: {summary: "A copy of the cluster has taken its bucket, and will delete its objects"}
      - alert: FencelineBucketOwnerChanged
        expr: fenceline_object_store_owner_changed == 1
        labels: {severity: warning}
        annotations: {summary: "The bucket's owner has changed"}
