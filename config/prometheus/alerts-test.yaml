# Run with: promtool test rules alerts-test.yaml
rule_files: [alerts.yaml]
evaluation_interval: 1m
tests:
  - name: an outage from minute 5 to 14 is one alert, and targets are reported once the link is back
    interval: 1m
    input_series:
      - {series: 'tallow_link_up{site="source",instance="a1"}', values: 1x4 0x9 1x10}
      - {series: 'tallow_link_up{site="source",instance="a2"}', values: 1x4 0x9 1x10}
      - {series: 'tallow_link_up{site="remote",instance="s1"}', values: 1x4 0x9 1x10}
      - {series: 'tallow_tenant_recovery_point_age_seconds{tenant="a"}', values: 3x4 60+60x20}
      - {series: 'tallow_tenant_recovery_point_age_seconds{tenant="b"}', values: 3x4 60+60x20}
      - {series: 'tallow_tenant_recovery_point_age_seconds{tenant="paused"}', values: 9000x25}
      - {series: 'tallow_tenant_target_seconds{tenant="a"}', values: 120x25}
      - {series: 'tallow_tenant_target_seconds{tenant="b"}', values: 120x25}
      - {series: 'tallow_tenant_target_seconds{tenant="paused"}', values: 120x25}
      - {series: 'tallow_tenant_paused{tenant="paused"}', values: 1x25}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 4m, exp_samples: []}
      - expr: count by (alertname) (ALERTS)
        eval_time: 13m
        exp_samples: [{labels: '{alertname="TallowLinkDown"}', value: 1}]
    alert_rule_test:
      - {alertname: TallowLinkDown, eval_time: 18m, exp_alerts: []}
      - alertname: TallowTargetMissed
        eval_time: 18m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: 2 tenants are outside their recovery-point target. Run 'tallow status'.

  - name: a breach fires with the link down and outlasts its repair
    interval: 1m
    input_series:
      - {series: 'tallow_link_up{site="source"}', values: 0x30}
      - {series: 'tallow_time_to_cap_seconds{site="source"}', values: 86400x2 7200x10}
      - {series: 'tallow_tenant_needs_rebaseline{site="source",tenant="a"}', values: 0x4 1 0x25}
      - {series: 'tallow_tenant_needs_rebaseline{site="source",tenant="b"}', values: 0x30}
    alert_rule_test:
      - {alertname: TallowCapSoon, eval_time: 2m, exp_alerts: []}
      - alertname: TallowCapSoon
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: The retained log reaches log.cap in 2h 0m 0s. Raise log.cap or link.bandwidth.
      - alertname: TallowLogLost
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: 1 tenants lost log and need a re-baseline. Run 'tallow events'.
      - {alertname: TallowLogLost, eval_time: 25m, exp_alerts: []}

  - name: lasting faults fire
    interval: 1m
    input_series:
      - {series: 'tallow_link_up{site="remote"}', values: 1x15}
      - {series: 'tallow_retained_bytes{instance="a1"}', values: 80x15}
      - {series: 'tallow_cap_bytes{instance="a1"}', values: 100x15}
      - {series: 'tallow_problems{site="remote"}', values: 1x15}
      - {series: 'tallow_tenant_standby_failing{tenant="a"}', values: 1x15}
      - {series: 'up{job="tallow-agents",instance="a2"}', values: 0x15}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples:
          - {labels: '{alertname="TallowCapNearlyFull"}', value: 1}
          - {labels: '{alertname="TallowSiteProblem"}', value: 1}
          - {labels: '{alertname="TallowStandbyBehind"}', value: 1}
          - {labels: '{alertname="TallowProcessDown"}', value: 1}
          - {labels: '{alertname="TallowSiteUnmonitored"}', value: 1}

  - name: a disproved chain fires for a day, beside a failed drill and a stalled job
    interval: 1m
    input_series:
      - {series: 'tallow_link_up{site="source"}', values: 1x1500}
      - {series: 'tallow_link_up{site="remote"}', values: 1x1500}
      - {series: 'tallow_tenant_chain_disproved_timestamp_seconds{tenant="a"}', values: 0x1500}
      - {series: 'tallow_tenant_drill_failed{tenant="b"}', values: 1x10}
      - {series: 'tallow_stalled_jobs{site="source"}', values: 2x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="TallowChainDisproved"}', value: 1}
          - {labels: '{alertname="TallowDrillFailed"}', value: 1}
          - {labels: '{alertname="TallowJobStalled"}', value: 1}
      - {expr: ALERTS, eval_time: 1450m, exp_samples: []}
