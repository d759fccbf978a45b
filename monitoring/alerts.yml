# Alerts for one tierq cluster. The label `promise` names the promise at risk, and docs/operators/monitoring.md has a runbook
# entry under each alert's name. Scrape every 30 s or more often, with job names that start with "tierq".
groups:
  - name: tierq
    rules:
      - alert: TierqRedundancyCritical
        expr: sum(tierq_cluster_groups{missing_shards!~"0|1"}) > 0
        for: 2m
        labels: {severity: critical, promise: saved}
        annotations:
          summary: "{{ $value }} groups lack two or more shards"

      - alert: TierqRedundancyReduced
        expr: sum(tierq_cluster_groups{missing_shards!="0"}) > 0 or sum(tierq_cluster_unchecked_members) > 0
        for: 1h
        labels: {severity: warning, promise: saved}
        annotations:
          summary: "{{ $value }} groups lack shards, and redundancy has not been full for an hour"

      - alert: TierqCorruptShards
        expr: increase(tierq_node_corrupt_shards_total[1h]) > 0
        labels: {severity: warning, promise: saved}
        annotations:
          summary: "{{ $labels.instance }} found corrupt shards"

      - alert: TierqDisksImpaired
        expr: max by (state) (tierq_cluster_impaired_disks) > 0
        for: 5m
        labels: {severity: warning, promise: saved}
        annotations:
          summary: "{{ $value }} disks are {{ $labels.state }}"

      - alert: TierqDisksFilling
        expr: min(tierq_cluster_full_in_seconds) < 30 * 86400
        for: 6h
        labels: {severity: warning, promise: answered}
        annotations:
          summary: "The first node is full in {{ $value | humanizeDuration }}"

      - alert: TierqRequestsFailing
        expr: |
          sum by (instance) (rate(tierq_gateway_requests_total{outcome="server_error"}[5m]))
            > 0.01 * sum by (instance) (rate(tierq_gateway_requests_total[5m]))
        for: 5m
        labels: {severity: critical, promise: answered}
        annotations:
          summary: "More than 1% of the requests to {{ $labels.instance }} fail"

      - alert: TierqProcessDown
        expr: min by (instance) (up{job=~"tierq.*"} or tierq_ready) == 0
        for: 5m
        labels: {severity: warning, promise: answered}
        annotations:
          summary: "{{ $labels.instance }} is not ready or cannot be scraped"

      - alert: TierqNoLeader
        expr: absent(tierq_controller_leader == 1)
        for: 1m
        labels: {severity: critical, promise: answered}
        annotations:
          summary: No controller leads

      # A tenant that was backlogged at every scrape, and whose tier was never shed.
      - alert: TierqReservationUnmet
        expr: |
          (
            0.95 * min by (tenant, class) (min_over_time(tierq_tenant_reservation_units_per_second[5m]))
              > on (tenant) group_left sum by (tenant) (rate(tierq_tenant_served_units_total[5m]))
          )
          and on (tenant) min by (tenant) (min_over_time(tierq_tenant_backlog_ratio[5m])) >= 0.95
          unless on (class) max_over_time(tierq_cluster_shedding[5m]) == 1
          unless on (tenant) max_over_time(tierq_tenant_throttled{cause="class_limit"}[5m]) == 1
        for: 5m
        labels: {severity: critical, promise: reservation}
        annotations:
          summary: "Tenant {{ $labels.tenant }} is backlogged below its reservation"

      # Usage arrives in reports, so each end of the range may be off by one report interval.
      - alert: TierqLimitExceeded
        expr: |
          sum by (tenant) (increase(tierq_tenant_served_units_total[5m]))
            > max by (tenant) (max_over_time(tierq_tenant_limit_units_per_second[5m]))
                * (305 + 2 * scalar(max(max_over_time(tierq_cluster_report_interval_seconds[5m]))))
              + 1.2 * max by (tenant) (max_over_time(tierq_tenant_burst_units[5m]))
          and on (tenant) tierq_tenant_limit_units_per_second
        for: 6m
        labels: {severity: critical, promise: limit}
        annotations:
          summary: "Tenant {{ $labels.tenant }} exceeds its limit"

      # A disk whose repair I/O was pending at least half of the time.
      - alert: TierqRepairBelowFloor
        expr: |
          count by (instance) (
            rate(tierq_disk_busy_seconds_total{class="repair"}[5m])
              < ignoring (class) 0.15 * (rate(tierq_disk_repair_pending_seconds_total[5m]) > 0.5)
          )
        for: 5m
        labels: {severity: critical, promise: repair_floor}
        annotations:
          summary: "{{ $value }} disks of {{ $labels.instance }} give pending repair less than 15% of their time"

      - alert: TierqRepairStalled
        expr: max(tierq_cluster_backlog_bytes{class="repair"}) > 0 and max(tierq_cluster_repair_bytes_per_second) == 0
        for: 5m
        labels: {severity: critical, promise: repair_floor}
        annotations:
          summary: Repair has a backlog and makes no progress

      - alert: TierqRepairLate
        expr: max(tierq_cluster_repair_late) == 1
        for: 1m
        labels: {severity: warning, promise: repair_floor}
        annotations:
          summary: Repair cannot meet repair_deadline

      - alert: TierqDegraded
        expr: max(tierq_cluster_degraded) == 1
        for: 1m
        labels: {severity: critical, promise: degraded}
        annotations:
          summary: The reservations exceed 80% of the capacity, and the cluster sheds work

      # Spare service per unit of weight, of the tenants that saturate below their limits. The lower bound leaves out
      # the margin above the reservation, and tenants too small to measure.
      - record: tenant:tierq_spare_units_per_weight:rate5m
        expr: |
          (
            (
              sum by (tenant) (rate(tierq_tenant_served_units_total[5m]))
                - 1.03 * max by (tenant) (tierq_tenant_reservation_units_per_second)
            ) > 10 + 0.3 * max by (tenant) (tierq_tenant_reservation_units_per_second)
          ) / max by (tenant) (tierq_tenant_weight)
          and on (tenant) min by (tenant) (min_over_time(tierq_tenant_backlog_ratio[5m])) >= 0.95
          unless on (tenant) max_over_time(tierq_tenant_throttled{cause!="spare_capacity"}[5m])

      - alert: TierqWeightsSkewed
        expr: max(tenant:tierq_spare_units_per_weight:rate5m) / min(tenant:tierq_spare_units_per_weight:rate5m) > 1.5
        for: 15m
        labels: {severity: warning, promise: weight}
        annotations:
          summary: "Saturating tenants' spare service per weight differs by a factor of {{ $value | humanize }}"

      - alert: TierqQueuesNearBound
        expr: |
          tierq_node_queued_requests > 800
          or sum({__name__=~"tierq_(node|gateway)_queued_requests"})
            > 0.8 * clamp(100000 * count(tierq_node_queued_requests) / 600, 10000, 100000)
        for: 2m
        labels: {severity: warning, promise: overload}
        annotations:
          summary: '{{ $value }} requests are queued in {{ or $labels.instance "the cluster" }}'
