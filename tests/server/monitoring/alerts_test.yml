# For `promtool test rules`. Every alert has series that fire it, and series close to its condition that do not.
rule_files: [../../../monitoring/alerts.yml]
evaluation_interval: 1m

tests:
  - name: saved
    interval: 1m
    input_series:
      - {series: 'tierq_cluster_groups{missing_shards="0"}', values: 90x90}
      - {series: 'tierq_cluster_groups{missing_shards="1"}', values: 0x9 7x80}
      - {series: 'tierq_cluster_groups{missing_shards="2"}', values: 0x29 3x60}
      - {series: 'tierq_node_corrupt_shards_total{instance="n0"}', values: 4x90}
      - {series: 'tierq_node_corrupt_shards_total{instance="n1"}', values: 0x9 1x80}
      - {series: 'tierq_cluster_impaired_disks{state="slow"}', values: 2x3 0x20}
      - {series: 'tierq_cluster_impaired_disks{state="failed"}', values: 2x20}
    alert_rule_test:
      - {eval_time: 29m, alertname: TierqRedundancyCritical}
      - eval_time: 33m
        alertname: TierqRedundancyCritical
        exp_alerts:
          - exp_labels: {severity: critical, promise: saved}
            exp_annotations: {summary: 3 groups lack two or more shards}
      - {eval_time: 65m, alertname: TierqRedundancyReduced}
      - eval_time: 71m
        alertname: TierqRedundancyReduced
        exp_alerts:
          - exp_labels: {severity: warning, promise: saved}
            exp_annotations: {summary: "10 groups lack shards, and redundancy has not been full for an hour"}
      - eval_time: 11m
        alertname: TierqCorruptShards
        exp_alerts:
          - exp_labels: {severity: warning, promise: saved, instance: n1}
            exp_annotations: {summary: n1 found corrupt shards}
      - eval_time: 6m
        alertname: TierqDisksImpaired
        exp_alerts:
          - exp_labels: {severity: warning, promise: saved, state: failed}
            exp_annotations: {summary: 2 disks are failed}

  - name: space
    interval: 1m
    input_series:
      - {series: tierq_cluster_full_in_seconds, values: 2678400x400 864000x400}
    alert_rule_test:
      - {eval_time: 399m, alertname: TierqDisksFilling}
      - eval_time: 780m
        alertname: TierqDisksFilling
        exp_alerts:
          - exp_labels: {severity: warning, promise: answered}
            exp_annotations: {summary: The first node is full in 10d 0h 0m 0s}

  - name: answered
    interval: 1m
    input_series:
      - {series: 'tierq_gateway_requests_total{instance="g0", outcome="ok"}', values: 0+1000x20}
      - {series: 'tierq_gateway_requests_total{instance="g0", outcome="server_error"}', values: 0+20x20}
      - {series: 'tierq_gateway_requests_total{instance="g1", outcome="busy"}', values: 0+1000x20}
      - {series: 'tierq_gateway_requests_total{instance="g1", outcome="server_error"}', values: 0+5x20}
      - {series: 'up{job="tierq", instance="n0"}', values: 0x20}
      - {series: 'up{job="tierq", instance="n1"}', values: 1x20}
      - {series: 'tierq_ready{job="tierq", instance="n1", role="node"}', values: 0x20}
      - {series: 'up{job="tierq", instance="n2"}', values: 1x20}
      - {series: 'tierq_ready{job="tierq", instance="n2", role="node"}', values: 1x20}
      - {series: 'up{job="other", instance="x"}', values: 0x20}
      - {series: 'tierq_controller_leader{instance="c0"}', values: 1x4 0x15}
      - {series: 'tierq_controller_leader{instance="c1"}', values: 0x4 1x4 0x10}
    alert_rule_test:
      - eval_time: 10m
        alertname: TierqRequestsFailing
        exp_alerts:
          - exp_labels: {severity: critical, promise: answered, instance: g0}
            exp_annotations: {summary: More than 1% of the requests to g0 fail}
      - eval_time: 10m
        alertname: TierqProcessDown
        exp_alerts:
          - exp_labels: {severity: warning, promise: answered, instance: n0}
            exp_annotations: {summary: n0 is not ready or cannot be scraped}
          - exp_labels: {severity: warning, promise: answered, instance: n1}
            exp_annotations: {summary: n1 is not ready or cannot be scraped}
      - {eval_time: 8m, alertname: TierqNoLeader}
      - eval_time: 12m
        alertname: TierqNoLeader
        exp_alerts:
          - exp_labels: {severity: critical, promise: answered}
            exp_annotations: {summary: No controller leads}

  - name: reservation
    interval: 1m
    input_series:
      - {series: 'tierq_tenant_reservation_units_per_second{tenant="starved", class="gold"}', values: 100x20}
      - {series: 'tierq_tenant_served_units_total{tenant="starved"}', values: 0+5400x20}
      - {series: 'tierq_tenant_backlog_ratio{tenant="starved"}', values: 1x20}
      - {series: 'tierq_tenant_reservation_units_per_second{tenant="served", class="gold"}', values: 100x20}
      - {series: 'tierq_tenant_served_units_total{tenant="served"}', values: 0+6000x20}
      - {series: 'tierq_tenant_backlog_ratio{tenant="served"}', values: 1x20}
      - {series: 'tierq_tenant_reservation_units_per_second{tenant="bursty", class="gold"}', values: 100x20}
      - {series: 'tierq_tenant_served_units_total{tenant="bursty"}', values: 0+600x20}
      - {series: 'tierq_tenant_backlog_ratio{tenant="bursty"}', values: 1 1 0 1 1 0 1 1 0 1 1 0 1 1 0 1}
      - {series: 'tierq_tenant_reservation_units_per_second{tenant="shed", class="bronze"}', values: 100x20}
      - {series: 'tierq_tenant_served_units_total{tenant="shed"}', values: 0+600x20}
      - {series: 'tierq_tenant_backlog_ratio{tenant="shed"}', values: 1x20}
      - {series: 'tierq_cluster_shedding{class="gold"}', values: 0x20}
      - {series: 'tierq_cluster_shedding{class="bronze"}', values: 1x20}
    alert_rule_test:
      - eval_time: 15m
        alertname: TierqReservationUnmet
        exp_alerts:
          - exp_labels: {severity: critical, promise: reservation, tenant: starved, class: gold}
            exp_annotations: {summary: Tenant starved is backlogged below its reservation}

  - name: limit
    interval: 1m
    input_series:
      - {series: tierq_cluster_report_interval_seconds, values: 1x20}
      - {series: 'tierq_tenant_served_units_total{tenant="over"}', values: 0+6400x20}
      - {series: 'tierq_tenant_limit_units_per_second{tenant="over"}', values: 100x20}
      - {series: 'tierq_tenant_burst_units{tenant="over"}', values: 100x20}
      - {series: 'tierq_tenant_served_units_total{tenant="capped"}', values: 0+6020x20}
      - {series: 'tierq_tenant_limit_units_per_second{tenant="capped"}', values: 100x20}
      - {series: 'tierq_tenant_burst_units{tenant="capped"}', values: 100x20}
      - {series: 'tierq_tenant_served_units_total{tenant="new-limit"}', values: 0+60000x10 606000+6000x10}
      - {series: 'tierq_tenant_limit_units_per_second{tenant="new-limit"}', values: _x10 100x10}
      - {series: 'tierq_tenant_burst_units{tenant="new-limit"}', values: _x10 100x10}
    alert_rule_test:
      - eval_time: 16m
        alertname: TierqLimitExceeded
        exp_alerts:
          - exp_labels: {severity: critical, promise: limit, tenant: over}
            exp_annotations: {summary: Tenant over exceeds its limit}

  - name: repair_floor and degraded
    interval: 1m
    input_series:
      - {series: 'tierq_disk_busy_seconds_total{instance="n0", disk="0", class="repair"}', values: 0+8x20}
      - {series: 'tierq_disk_repair_pending_seconds_total{instance="n0", disk="0"}', values: 0+60x20}
      - {series: 'tierq_disk_busy_seconds_total{instance="n0", disk="1", class="repair"}', values: 0+7x20}
      - {series: 'tierq_disk_repair_pending_seconds_total{instance="n0", disk="1"}', values: 0+40x20}
      - {series: 'tierq_cluster_backlog_bytes{class="repair"}', values: 0x9 1000x20}
      - {series: tierq_cluster_repair_bytes_per_second, values: 0x9 5x9 0x10}
      - {series: tierq_cluster_repair_late, values: 0x9 1x10}
      - {series: tierq_cluster_degraded, values: 0x9 1x10}
    alert_rule_test:
      - eval_time: 15m
        alertname: TierqRepairBelowFloor
        exp_alerts:
          - exp_labels: {severity: critical, promise: repair_floor, instance: n0}
            exp_annotations: {summary: 1 disks of n0 give pending repair less than 15% of their time}
      - {eval_time: 9m, alertname: TierqRepairStalled}
      - {eval_time: 19m, alertname: TierqRepairStalled}
      - eval_time: 26m
        alertname: TierqRepairStalled
        exp_alerts:
          - exp_labels: {severity: critical, promise: repair_floor}
            exp_annotations: {summary: Repair has a backlog and makes no progress}
      - {eval_time: 9m, alertname: TierqRepairLate}
      - eval_time: 12m
        alertname: TierqRepairLate
        exp_alerts:
          - exp_labels: {severity: warning, promise: repair_floor}
            exp_annotations: {summary: Repair cannot meet repair_deadline}
      - {eval_time: 9m, alertname: TierqDegraded}
      - eval_time: 12m
        alertname: TierqDegraded
        exp_alerts:
          - exp_labels: {severity: critical, promise: degraded}
            exp_annotations: {summary: "The reservations exceed 80% of the capacity, and the cluster sheds work"}

  - name: weight
    interval: 1m
    input_series:
      - {series: 'tierq_tenant_served_units_total{tenant="a"}', values: 0+60000x60}
      - {series: 'tierq_tenant_reservation_units_per_second{tenant="a", class="gold"}', values: 0x60}
      - {series: 'tierq_tenant_weight{tenant="a"}', values: 1x60}
      - {series: 'tierq_tenant_backlog_ratio{tenant="a"}', values: 1x60}
      - {series: 'tierq_tenant_served_units_total{tenant="b"}', values: 0+181800x60}
      - {series: 'tierq_tenant_reservation_units_per_second{tenant="b", class="gold"}', values: 1000x60}
      - {series: 'tierq_tenant_weight{tenant="b"}', values: 2x29 1x30}
      - {series: 'tierq_tenant_backlog_ratio{tenant="b"}', values: 1x60}
      - {series: 'tierq_tenant_served_units_total{tenant="capped"}', values: 0+6000x60}
      - {series: 'tierq_tenant_reservation_units_per_second{tenant="capped", class="gold"}', values: 0x60}
      - {series: 'tierq_tenant_weight{tenant="capped"}', values: 1x60}
      - {series: 'tierq_tenant_backlog_ratio{tenant="capped"}', values: 1x60}
      - {series: 'tierq_tenant_throttled{tenant="capped", cause="limit"}', values: 1x60}
    alert_rule_test:
      - {eval_time: 29m, alertname: TierqWeightsSkewed}
      - eval_time: 50m
        alertname: TierqWeightsSkewed
        exp_alerts:
          - exp_labels: {severity: warning, promise: weight}
            exp_annotations: {summary: Saturating tenants' spare service per weight differs by a factor of 2}

  - name: overload
    interval: 1m
    input_series:
      - {series: 'tierq_node_queued_requests{instance="n0"}', values: 700x9 900x10}
      - {series: 'tierq_gateway_queued_requests{instance="g0"}', values: 7200x20}
    alert_rule_test:
      - {eval_time: 9m, alertname: TierqQueuesNearBound}
      - eval_time: 13m
        alertname: TierqQueuesNearBound
        exp_alerts:
          - exp_labels: {severity: warning, promise: overload, instance: n0}
            exp_annotations: {summary: 900 requests are queued in n0}
          - exp_labels: {severity: warning, promise: overload}
            exp_annotations: {summary: 8100 requests are queued in the cluster}
