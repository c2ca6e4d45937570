# Prometheus alert rules for one gossipmap cluster. docs/monitoring.md describes the metrics.
groups:
  - name: gossipmap
    rules:
      - alert: GossipmapNoLeader
        expr: (max(gossipmap_leader) or vector(0)) == 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "No coordinator leads, so no sweep runs."}
      - alert: GossipmapLeaderFailing
        expr: increase(gossipmap_leader_failures_total[10m]) > 3
        labels: {severity: critical}
        annotations: {summary: "The leader core fails repeatedly. Its log and /readyz state the cause."}
      - alert: GossipmapCircuitBreakerTripped
        expr: time() - max(gossipmap_last_circuit_breaker_trip_timestamp_seconds > 0) < 6 * 3600
        labels: {severity: critical}
        annotations: {summary: "A sweep was stopped on signs of harm to the network. See gossipmap sweep list."}
      - alert: GossipmapMapStale
        # The age is +Inf until the first map, and then counts only if the series is older than the limit.
        expr: >-
          min(gossipmap_map_age_seconds) > 6.5 * 3600
          and (min(gossipmap_map_age_seconds) < +Inf or count(last_over_time(gossipmap_map_age_seconds[1d] offset 6h30m)))
        for: 30m
        labels: {severity: critical}
        annotations: {summary: "No map is as recent as the default sweep interval requires."}
      - alert: GossipmapDiskFull
        expr: gossipmap_disk_full == 1
        labels: {severity: critical}
        annotations: {summary: "A coordinator's disk is full."}
      - alert: GossipmapDiskFilling
        expr: gossipmap_disk_days_until_full < 30
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "A coordinator's disk will be full in {{ $value | printf \"%.0f\" }} days."}
      - alert: GossipmapStoreDiverged
        expr: gossipmap_store_diverged == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "A coordinator's data differs from that of the others. See gossipmap member list."}
      - alert: GossipmapSweepRefused
        expr: time() - max(gossipmap_last_refusal_timestamp_seconds > 0) < 3600
        labels: {severity: warning}
        annotations: {summary: "A sweep was refused. See gossipmap sweep list."}
      - alert: GossipmapMapDegraded
        expr: max(gossipmap_map_grade{grade="degraded"} unless on (instance) gossipmap_ready == 0) == 1
        labels: {severity: warning}
        annotations: {summary: "The latest map is degraded. See gossipmap snapshot show."}
      - alert: GossipmapMapWithdrawn
        expr: max(gossipmap_map_withdrawn unless on (instance) gossipmap_ready == 0) == 1
        labels: {severity: warning}
        annotations: {summary: "The latest map is withdrawn. Start a sweep to replace it."}
      - alert: GossipmapLinkCountDropped
        expr: max(gossipmap_map_links unless on (instance) gossipmap_ready == 0) < 0.8 * max(max_over_time(gossipmap_map_links[1d]))
        labels: {severity: warning}
        annotations: {summary: "The latest map has over 20% fewer links than one of the last day."}
      - alert: GossipmapSchedulePaused
        expr: max(gossipmap_schedule_paused) == 1
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "The schedule is paused after a restore, until gossipmap sweep start."}
      - alert: GossipmapCoordinatorDisconnected
        expr: max(gossipmap_disconnected_coordinators) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "A coordinator is unreachable. See gossipmap member list."}
      - alert: GossipmapCoordinatorNotReady
        expr: gossipmap_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "A coordinator has no quorum, is catching up or has a hung disk. Its /readyz states the cause."}
      - alert: GossipmapProberUnresponsive
        expr: max(gossipmap_probers{state=~"unresponsive|no_connections|high_latency|flapping"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "A prober is unresponsive, keeps no peer connections or has a slow path to the leader. Repair or drain it."}
      - alert: GossipmapCertificateExpiring
        expr: gossipmap_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations: {summary: "A certificate expires within 30 days."}
      - alert: GossipmapProberCertificateExpiring
        expr: min(gossipmap_earliest_prober_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: {severity: warning}
        annotations: {summary: "A prober's certificate expires within 30 days."}
