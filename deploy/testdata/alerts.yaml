rule_files: [../alerts.yaml]
tests:
  - name: healthy for an hour, then every fault
    interval: 1m
    input_series:
      - {series: 'gossipmap_leader{instance="follower"}', values: 0+0x100}
      - {series: 'gossipmap_leader', values: 1+0x60 0+0x40}
      - {series: 'gossipmap_leader_failures_total', values: 0+0x60 1+1x40}
      - {series: 'gossipmap_last_circuit_breaker_trip_timestamp_seconds', values: 0+0x60 3650+0x40}
      - {series: 'gossipmap_ready{instance="follower"}', values: 1+0x60 0+0x40}
      - {series: 'gossipmap_map_age_seconds', values: 22000+0x60 24000+0x40}
      - {series: 'gossipmap_disk_full', values: 0+0x60 1+0x40}
      - {series: 'gossipmap_disk_days_until_full', values: 31+0x60 29+0x40}
      - {series: 'gossipmap_store_diverged', values: 0+0x60 1+0x40}
      - {series: 'gossipmap_last_refusal_timestamp_seconds', values: 0+0x60 3650+0x40}
      - {series: 'gossipmap_map_grade{grade="degraded"}', values: 0+0x60 1+0x40}
      - {series: 'gossipmap_map_withdrawn', values: 0+0x60 1+0x40}
      - {series: 'gossipmap_map_links', values: 130000+0x60 100000+0x40}
      - {series: 'gossipmap_schedule_paused', values: 0+0x60 1+0x40}
      - {series: 'gossipmap_disconnected_coordinators', values: 0+0x60 1+0x40}
      - {series: 'gossipmap_probers{state="unresponsive"}', values: 0+0x60 1+0x40}
      - {series: 'gossipmap_certificate_expiry_timestamp_seconds', values: 2596000+0x60 2596000+0x40}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 60m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 100m
        exp_samples:
          - {labels: '{alertname="GossipmapNoLeader"}', value: 1}
          - {labels: '{alertname="GossipmapLeaderFailing"}', value: 1}
          - {labels: '{alertname="GossipmapCircuitBreakerTripped"}', value: 1}
          - {labels: '{alertname="GossipmapMapStale"}', value: 1}
          - {labels: '{alertname="GossipmapDiskFull"}', value: 1}
          - {labels: '{alertname="GossipmapDiskFilling"}', value: 1}
          - {labels: '{alertname="GossipmapStoreDiverged"}', value: 1}
          - {labels: '{alertname="GossipmapSweepRefused"}', value: 1}
          - {labels: '{alertname="GossipmapMapDegraded"}', value: 1}
          - {labels: '{alertname="GossipmapMapWithdrawn"}', value: 1}
          - {labels: '{alertname="GossipmapLinkCountDropped"}', value: 1}
          - {labels: '{alertname="GossipmapSchedulePaused"}', value: 1}
          - {labels: '{alertname="GossipmapCoordinatorDisconnected"}', value: 1}
          - {labels: '{alertname="GossipmapCoordinatorNotReady"}', value: 1}
          - {labels: '{alertname="GossipmapProberUnresponsive"}', value: 1}
          - {labels: '{alertname="GossipmapCertificateExpiring"}', value: 1}
  - name: a coordinator without a quorum has an earlier map, and a prober's certificate expires
    interval: 1m
    input_series:
      - {series: 'gossipmap_leader{instance="c0"}', values: 1+0x4}
      - {series: 'gossipmap_ready{instance="c0"}', values: 1+0x4}
      - {series: 'gossipmap_map_links{instance="c0"}', values: 120 58+0x3}
      - {series: 'gossipmap_earliest_prober_certificate_expiry_timestamp_seconds{instance="c0"}', values: 864000+0x4}
      - {series: 'gossipmap_ready{instance="c2"}', values: 1 0+0x3}
      - {series: 'gossipmap_map_links{instance="c2"}', values: 120+0x4}
      - {series: 'gossipmap_map_withdrawn{instance="c2"}', values: 1+0x4}
      - {series: 'gossipmap_map_grade{instance="c2",grade="degraded"}', values: 1+0x4}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="GossipmapLinkCountDropped"}', value: 1}
          - {labels: '{alertname="GossipmapProberCertificateExpiring"}', value: 1}
  - name: no coordinator answers
    interval: 1m
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples: [{labels: '{alertname="GossipmapNoLeader"}', value: 1}]
  - name: a new cluster has no map, and one scrape fails
    interval: 1m
    input_series:
      - {series: 'gossipmap_map_age_seconds', values: Inf+0x20 stale Inf+0x480}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="GossipmapMapStale",alertstate="firing"}', eval_time: 80m, exp_samples: []}
      - {expr: 'ALERTS{alertname="GossipmapMapStale",alertstate="firing"}', eval_time: 419m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertname="GossipmapMapStale",alertstate="firing"})
        eval_time: 421m
        exp_samples: [{labels: '{alertname="GossipmapMapStale"}', value: 1}]
