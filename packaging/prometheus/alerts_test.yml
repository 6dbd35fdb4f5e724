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
