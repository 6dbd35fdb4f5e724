# Prometheus alerting rules for Lumen nodes. docs/monitoring.md explains them.
groups:
  - name: lumen
    rules:
      - alert: LumenNodeDown
        expr: up{job="lumen"} == 0 or on (job, instance) (max by (job, instance) (max_over_time(lumen_joined[1d])) unless on (job, instance) lumen_joined)
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "The node has exited, or its admin address does not answer."}
      - alert: LumenNodeFailing
        expr: lumen_problem{critical="true"} == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The node cannot do its job: {{ $labels.code }}. Run lumen status."}
      - alert: LumenNodeProblem
        expr: lumen_problem{critical="false", code!="traffic_budget_low"} == 1
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "The node reports {{ $labels.code }}. Run lumen status."}
      - alert: LumenNodeIsolated
        expr: lumen_joined == 0 or sum without (protocol_version) (lumen_peers) == 0
        for: 10m
        labels: {severity: critical}
        annotations: {summary: "No peer answers."}
      - alert: LumenNodeNotCaughtUp
        expr: lumen_caught_up == 0 and lumen_joined == 1 and lumen_drained == 0
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "The node has been catching up for an hour."}
      - alert: LumenDiskCorruption
        expr: increase(lumen_corrupt_chunks_total[1d]) > 0
        labels: {severity: warning}
        annotations: {summary: "Replicas were damaged or deleted within a day. Check the disk."}
      - alert: LumenNewerRelease
        expr: lumen_peers{protocol_version="newer"} > 0
        for: 1h
        labels: {severity: info}
        annotations: {summary: "Peers run a newer protocol version."}
  # The metrics file of `lumen catalog check --watch`. docs/checking.md explains them.
  - name: lumen-archive
    rules:
      - alert: LumenFilesLost
        expr: lumen_catalog_lost_files > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} files are destroyed. Upload them again."}
      - alert: LumenFilesUnavailable
        expr: lumen_catalog_unreadable_files - lumen_catalog_lost_files > 0
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} files are unreadable until offline holders return."}
      - alert: LumenFilesAtRisk
        expr: lumen_catalog_files_at_risk - lumen_catalog_unreadable_files > 0
        for: 2d
        labels: {severity: warning}
        annotations: {summary: "Files have had too few live replicas for two days. Check the network's free space."}
      - alert: LumenParityWeakened
        expr: lumen_catalog_weakened_parity_entries > 0
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "Takedowns have weakened the parity of {{ $value }} entries. Run lumen catalog check --repair with a publisher key."}
      - alert: LumenEntriesUnchecked
        expr: lumen_catalog_unchecked_entries > 0 or lumen_catalog_incomplete_shards > 0
        for: 2d
        labels: {severity: warning}
        annotations: {summary: "The listing or the checks of some entries have timed out for two days."}
      - alert: LumenCheckStalled
        expr: time() - lumen_catalog_check_timestamp_seconds > 2 * 86400
        labels: {severity: warning}
        annotations: {summary: "The check has made no progress for two days, so losses go unreported."}
