# promtool test rules packaging/prometheus/alerts_test.yml
rule_files: [alerts.yml]
tests:
  - name: an exited node
    interval: 1m
    input_series:
      - {series: 'lumen_joined{job="lumen",instance="a"}', values: 1 1 stale}
    alert_rule_test:
      - eval_time: 2h
        alertname: LumenNodeDown
        exp_alerts:
          - exp_labels: {job: lumen, instance: a, severity: critical}
            exp_annotations: {summary: "The node has exited, or its admin address does not answer."}
  - name: a node that never started
    interval: 1m
    input_series:
      - {series: 'up{job="lumen",instance="a"}', values: 0x120}
    alert_rule_test:
      - eval_time: 2h
        alertname: LumenNodeDown
        exp_alerts:
          - exp_labels: {job: lumen, instance: a, severity: critical}
            exp_annotations: {summary: "The node has exited, or its admin address does not answer."}
  - name: a running node
    interval: 1m
    input_series:
      - {series: 'lumen_joined{job="lumen",instance="a"}', values: 1x120}
      - {series: 'up{job="lumen",instance="a"}', values: 1x120}
    alert_rule_test:
      - eval_time: 2h
        alertname: LumenNodeDown
        exp_alerts: []
  - name: a read-only disk
    interval: 1m
    input_series:
      - {series: 'lumen_problem{code="storage_unwritable",critical="true",job="lumen",instance="a"}', values: 1x120}
    alert_rule_test:
      - eval_time: 2h
        alertname: LumenNodeFailing
        exp_alerts:
          - exp_labels: {code: storage_unwritable, critical: "true", job: lumen, instance: a, severity: critical}
            exp_annotations: {summary: "The node cannot do its job: storage_unwritable. Run lumen status."}
  - name: a second copy
    interval: 1m
    input_series:
      - {series: 'lumen_problem{code="duplicate_identity",critical="true",job="lumen",instance="a"}', values: 1x120}
    alert_rule_test:
      - eval_time: 2h
        alertname: LumenNodeFailing
        exp_alerts:
          - exp_labels: {code: duplicate_identity, critical: "true", job: lumen, instance: a, severity: critical}
            exp_annotations: {summary: "The node cannot do its job: duplicate_identity. Run lumen status."}
  - name: a disk that has returned
    interval: 1m
    input_series:
      - {series: 'lumen_problem{code="storage_unavailable",critical="true",job="lumen",instance="a"}', values: 1x20 stale}
    alert_rule_test:
      - eval_time: 2h
        alertname: LumenNodeFailing
        exp_alerts: []
  - name: a full disk
    interval: 1m
    input_series:
      - {series: 'lumen_problem{code="disk_full",critical="false",job="lumen",instance="a"}', values: 1x120}
    alert_rule_test:
      - eval_time: 2h
        alertname: LumenNodeProblem
        exp_alerts:
          - exp_labels: {code: disk_full, critical: "false", job: lumen, instance: a, severity: warning}
            exp_annotations: {summary: "The node reports disk_full. Run lumen status."}
  - name: no peers
    interval: 1m
    input_series:
      - {series: 'lumen_joined{job="lumen",instance="a"}', values: 1x120}
      - {series: 'lumen_peers{protocol_version="3",job="lumen",instance="a"}', values: 0x120}
    alert_rule_test:
      - eval_time: 2h
        alertname: LumenNodeIsolated
        exp_alerts:
          - exp_labels: {job: lumen, instance: a, severity: critical}
            exp_annotations: {summary: "No peer answers."}
  - name: a long catch-up
    interval: 1m
    input_series:
      - {series: 'lumen_joined{job="lumen",instance="a"}', values: 1x120}
      - {series: 'lumen_caught_up{job="lumen",instance="a"}', values: 0x120}
      - {series: 'lumen_drained{job="lumen",instance="a"}', values: 0x120}
    alert_rule_test:
      - eval_time: 2h
        alertname: LumenNodeNotCaughtUp
        exp_alerts:
          - exp_labels: {job: lumen, instance: a, severity: warning}
            exp_annotations: {summary: "The node has been catching up for an hour."}
  - name: corruption
    interval: 1m
    input_series:
      - {series: 'lumen_corrupt_chunks_total{job="lumen",instance="a"}', values: 0x10 1x110}
    alert_rule_test:
      - eval_time: 2h
        alertname: LumenDiskCorruption
        exp_alerts:
          - exp_labels: {job: lumen, instance: a, severity: warning}
            exp_annotations: {summary: "Replicas were damaged or deleted within a day. Check the disk."}
  - name: a newer peer
    interval: 1m
    input_series:
      - {series: 'lumen_peers{protocol_version="newer",job="lumen",instance="a"}', values: 1x120}
    alert_rule_test:
      - eval_time: 2h
        alertname: LumenNewerRelease
        exp_alerts:
          - exp_labels: {protocol_version: newer, job: lumen, instance: a, severity: info}
            exp_annotations: {summary: "Peers run a newer protocol version."}
  - name: destroyed files, which are no outage
    interval: 1m
    input_series:
      - {series: 'lumen_catalog_lost_files{instance="a"}', values: 0x9 3x4000}
      - {series: 'lumen_catalog_unreadable_files{instance="a"}', values: 0x9 3x4000}
      - {series: 'lumen_catalog_files_at_risk{instance="a"}', values: 0x9 3x4000}
    alert_rule_test:
      - {eval_time: 5m, alertname: LumenFilesLost, exp_alerts: []}
      - eval_time: 10m
        alertname: LumenFilesLost
        exp_alerts:
          - exp_labels: {instance: a, severity: critical}
            exp_annotations: {summary: "3 files are destroyed. Upload them again."}
      - {eval_time: 2h, alertname: LumenFilesUnavailable, exp_alerts: []}
      - {eval_time: 50h, alertname: LumenFilesAtRisk, exp_alerts: []}
  - name: an outage in one part of the catalog
    interval: 1m
    input_series:
      - {series: 'lumen_catalog_lost_files{instance="a",part="2/4"}', values: 0x120}
      - {series: 'lumen_catalog_unreadable_files{instance="a",part="2/4"}', values: 2x120}
    alert_rule_test:
      - {eval_time: 2h, alertname: LumenFilesLost, exp_alerts: []}
      - {eval_time: 30m, alertname: LumenFilesUnavailable, exp_alerts: []}
      - eval_time: 2h
        alertname: LumenFilesUnavailable
        exp_alerts:
          - exp_labels: {instance: a, part: 2/4, severity: warning}
            exp_annotations: {summary: "2 files are unreadable until offline holders return."}
  - name: faults that outlast a pass
    interval: 1m
    input_series:
      - {series: 'lumen_catalog_files_at_risk{instance="a"}', values: 5x3000}
      - {series: 'lumen_catalog_unreadable_files{instance="a"}', values: 0x3000}
      - {series: 'lumen_catalog_unchecked_entries{instance="a"}', values: 1x3000}
      - {series: 'lumen_catalog_incomplete_shards{instance="b"}', values: 1x3000}
      - {series: 'lumen_catalog_weakened_parity_entries{instance="a"}', values: 4x3000}
    alert_rule_test:
      - {eval_time: 25h, alertname: LumenFilesAtRisk, exp_alerts: []}
      - eval_time: 49h
        alertname: LumenFilesAtRisk
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: "Files have had too few live replicas for two days. Check the network's free space."}
      - eval_time: 49h
        alertname: LumenEntriesUnchecked
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: "The listing or the checks of some entries have timed out for two days."}
          - exp_labels: {instance: b, severity: warning}
            exp_annotations: {summary: "The listing or the checks of some entries have timed out for two days."}
      - eval_time: 2h
        alertname: LumenParityWeakened
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: "Takedowns have weakened the parity of 4 entries. Run lumen catalog check --repair with a publisher key."}
  - name: a check that has stopped
    interval: 1m
    input_series:
      - {series: 'lumen_catalog_check_timestamp_seconds{instance="a"}', values: 0x3000}
      - {series: 'lumen_catalog_check_timestamp_seconds{instance="b"}', values: 0+60x3000}
    alert_rule_test:
      - {eval_time: 25h, alertname: LumenCheckStalled, exp_alerts: []}
      - eval_time: 49h
        alertname: LumenCheckStalled
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: "The check has made no progress for two days, so losses go unreported."}
