# docs/runbook.md has an entry for each alert.
groups:
  - name: decoysplice
    rules:
      - alert: NodeDown
        expr: up{job=~"decoysplice-.*"} == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not answer"}
      - alert: NodeNotReady
        expr: decoysplice_ready == 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is not ready"}
      - alert: NoProxyReady
        expr: decoysplice_switch_proxies{health="ready"} == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} has no proxy for new sessions"}
      - alert: SessionsFailing
        expr: increase(decoysplice_sessions_failed_total[5m]) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} fails sessions with cause {{ $labels.cause }}"}
      - alert: NoControllerLeader
        expr: absent(decoysplice_controller_leader == 1)
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "The settings cannot be changed"}
      - alert: SettingsRejected
        expr: decoysplice_settings_rejected == 1
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} cannot use the latest settings"}
      - alert: HandoffsAborting
        expr: sum(rate(decoysplice_handoffs_total{outcome="aborted"}[15m])) / sum(rate(decoysplice_handoffs_total[15m])) > 0.05
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $value | humanizePercentage }} of handoffs abort"}
      - alert: HandoffsSlow
        expr: sum(rate(decoysplice_handoffs_within_20ms_total[15m])) / sum(rate(decoysplice_handoffs_total[15m])) < 0.9
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "Only {{ $value | humanizePercentage }} of handoffs are answered within 20 ms"}
      - alert: VotesFallingBack
        expr: sum(rate(decoysplice_votes_total{outcome="fallback"}[15m])) / sum(rate(decoysplice_votes_total[15m])) > 0.1
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $value | humanizePercentage }} of votes find no clean reply"}
      - alert: FullMachinesExhausted
        expr: sum(decoysplice_leases_claimed{tier="full"}) / sum(decoysplice_leases_limit{tier="full"}) > 0.9
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Full machines are {{ $value | humanizePercentage }} claimed"}
      - alert: HostNotContained
        expr: decoysplice_host_contained == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The containment of {{ $labels.host }} is not verified"}
      - alert: ConntrackFilling
        expr: decoysplice_switch_conntrack_entries / decoysplice_switch_conntrack_limit > 0.8 or decoysplice_proxy_conntrack_entries / decoysplice_proxy_conntrack_limit > 0.8
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "The conntrack table of {{ $labels.instance }} is nearly full"}
      - alert: CaptureSlow
        expr: histogram_quantile(0.99, sum by (instance, le) (rate(decoysplice_capture_wait_seconds_bucket[5m]))) > 0.025
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Replies of {{ $labels.instance }} wait for the capture log"}
      - alert: CaptureUnderReplicated
        expr: decoysplice_storage_under_replicated_batches > 0
        for: 10m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} holds the only copy of some data"}
      - alert: CaptureLost
        expr: decoysplice_storage_lost_batches > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} knows of {{ $value }} batches that have no copy left"}
      - alert: CaptureCorrupt
        expr: increase(decoysplice_storage_corrupt_batches_total[1h]) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has found damaged data"}
      - alert: DiskFilling
        expr: decoysplice_storage_space_low == 1 or predict_linear(decoysplice_storage_free_bytes[1h], 12 * 3600) < 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is low on space or will be full within 12 hours"}
      - alert: DiskNearlyFull
        expr: decoysplice_storage_free_bytes / decoysplice_storage_capacity_bytes < 0.05
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} is nearly full"}
      - alert: StorageMaintenanceFailing
        expr: increase(decoysplice_storage_failures_total[10m]) > 0 or decoysplice_storage_unarchived_bytes > 10 * 2^30
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is behind with compression, archiving or retention"}
      - alert: AuthorityExpiring
        expr: min(decoysplice_authority_expiry_timestamp_seconds) - time() < 180 * 86400
        labels: {severity: warning}
        annotations: {summary: "The certificate authority expires within 180 days"}
      - alert: UserCertificateExpiring
        expr: max by (user) (decoysplice_user_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: {severity: warning}
        annotations: {summary: "The certificate of {{ $labels.user }} expires within 30 days"}
      - alert: CertificateExpiring
        expr: decoysplice_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations: {summary: "The certificate of {{ $labels.instance }} expires within 30 days"}
