rule_files: [alerts.yaml]
tests:
  - name: a disk that is still 80% free but filling gives a warning
    interval: 1m
    input_series:
      - {series: 'decoysplice_storage_free_bytes{instance="filling"}', values: 1000-3x60}
      - {series: 'decoysplice_storage_free_bytes{instance="steady"}', values: 400+0x60}
    alert_rule_test:
      - eval_time: 1h
        alertname: DiskFilling
        exp_alerts:
          - exp_labels: {instance: filling, severity: warning}
            exp_annotations: {summary: filling is low on space or will be full within 12 hours}
  - name: handoffs that keep aborting give a warning
    interval: 1m
    input_series:
      - {series: 'decoysplice_handoffs_total{outcome="committed"}', values: 0+90x90}
      - {series: 'decoysplice_handoffs_total{outcome="aborted"}', values: 0+1x40 50+10x49}
    alert_rule_test:
      - {eval_time: 40m, alertname: HandoffsAborting}
      - eval_time: 90m
        alertname: HandoffsAborting
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: 10% of handoffs abort}
