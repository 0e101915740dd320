# Every process reports its whole site, so each rule aggregates over the instances.
# Scrape agents and servers under job names that start with "tallow".
groups:
  - name: tallow
    rules:
      - alert: TallowLinkDown
        expr: max(tallow_link_up) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No log crosses the link. Check the link, the agents and the servers.

      # An outage is one alert above, not one for each tenant.
      - alert: TallowTargetMissed
        expr: |
          count(
            min by (tenant) (tallow_tenant_recovery_point_age_seconds) > max by (tenant) (tallow_tenant_target_seconds)
            unless on (tenant) (tallow_tenant_paused == 1)
          ) and on () (max(tallow_link_up) == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} tenants are outside their recovery-point target. Run 'tallow status'."

      # It keeps firing, so that a quick re-baseline does not hide the loss.
      - alert: TallowLogLost
        expr: count(max by (tenant) (max_over_time(tallow_tenant_needs_rebaseline[15m])) == 1)
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} tenants lost log and need a re-baseline. Run 'tallow events'."

      - alert: TallowCapSoon
        expr: min(tallow_time_to_cap_seconds) < 6 * 3600
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The retained log reaches log.cap in {{ $value | humanizeDuration }}. Raise log.cap or link.bandwidth."

      - alert: TallowCapNearlyFull
        expr: max(tallow_retained_bytes / tallow_cap_bytes) > 0.7
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The retained log is {{ $value | humanizePercentage }} of log.cap."

      - alert: TallowSiteProblem
        expr: max by (site) (tallow_problems) > 0
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "The {{ $labels.site }} site has a failing plugin or an unreadable commit log. Run 'tallow status'."

      - alert: TallowJobStalled
        expr: max by (site) (tallow_stalled_jobs) > 0 and on () (max(tallow_link_up) == 1)
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "Jobs at the {{ $labels.site }} site make no progress. Run 'tallow status'."

      # It fires for a day, because the full that finds the fault may also repair it within seconds.
      - alert: TallowChainDisproved
        expr: count(time() - max by (tenant) (tallow_tenant_chain_disproved_timestamp_seconds) < 86400)
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} tenants have suspect backups. Run 'tallow events'."

      - alert: TallowDrillFailed
        expr: count(max by (tenant) (tallow_tenant_drill_failed) == 1)
        labels: {severity: critical}
        annotations:
          summary: "The last drill of {{ $value }} tenants failed. Run 'tallow events'."

      - alert: TallowStandbyBehind
        expr: |
          count(
            min by (tenant) (tallow_tenant_standby_lag_seconds) > max by (tenant) (tallow_tenant_target_seconds)
            or max by (tenant) (tallow_tenant_standby_failing) == 1
          )
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The standby of {{ $value }} tenants fails or lags by more than their target. Run 'tallow status'."

      - alert: TallowProcessDown
        expr: count by (job) (up{job=~"tallow.*"} == 0)
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} processes of {{ $labels.job }} serve no metrics."

      - alert: TallowSiteUnmonitored
        expr: absent(tallow_link_up{site="source"}) or absent(tallow_link_up{site="remote"})
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "No process of the {{ $labels.site }} site serves metrics."
