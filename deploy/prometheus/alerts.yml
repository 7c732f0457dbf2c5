# docs/runbook.md has a section for each alert.
groups:
  - name: tandem
    rules:
      - alert: TandemSessionsFailed
        expr: |
          sum by (code) (increase(tandem_gateway_stream_errors_total{code=~"session_lost|protection_lost|restore_failed"}[5m])) > 0
            or sum by (code) (increase(tandem_node_sessions_failed_total[5m])) > 0
            or label_replace(sum(increase(tandem_gateway_swept_sessions_lost_total[5m])), "code", "session_lost", "", "") > 0
        labels: {severity: critical}
        annotations:
          summary: Sessions ended with {{ $labels.code }}.

      # Prometheus 3 stores the bucket bound 3 as "3.0".
      - record: instance:gateway_pauses_over_limit:total
        expr: tandem_gateway_pause_seconds_count - ignoring (le) tandem_gateway_pause_seconds_bucket{le=~"3(\\.0)?"}

      - alert: TandemPauseOverLimit
        expr: sum(increase(instance:gateway_pauses_over_limit:total[5m])) > 0 or sum(increase(tandem_gateway_stalls_total[5m])) > 0
        labels: {severity: critical}
        annotations:
          summary: A stream paused for more than 3 s.

      - alert: TandemPausesSlow
        expr: histogram_quantile(0.9, sum by (le) (rate(tandem_gateway_pause_seconds_bucket[10m]))) > 0.5
        labels: {severity: warning}
        annotations:
          summary: More than a tenth of the pauses exceeded 500 ms.

      - alert: TandemFailover
        expr: sum by (cause) (increase(tandem_node_failovers_total[5m])) > 0
        labels: {severity: info}
        annotations:
          summary: Sessions failed over with cause {{ $labels.cause }}.

      - alert: TandemFailoversRecurring
        expr: sum by (cause) (increase(tandem_node_failovers_total[5m])) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Failovers with cause {{ $labels.cause }} have recurred for 15 minutes.

      - alert: TandemStaleOutputRecurring
        expr: |
          sum(increase(tandem_gateway_stale_rejected_total[5m])) > 0
            or sum(increase(tandem_node_stale_rejected_total[5m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Output from fenced owners has been rejected for 10 minutes.

      - alert: TandemRepairBacklog
        expr: tandem_node_repair_backlog_bytes > 0 and tandem_node_sessions_repairing > 0 unless tandem_node_sessions_repairing == tandem_node_sessions_deferred
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has had a repair backlog for 5 minutes."

      - alert: TandemBlocksAwaitMemory
        expr: tandem_node_sessions_awaiting_memory > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has no memory for the blocks of {{ $value }} running turns."

      - alert: TandemLinkBudgetExhausted
        expr: |
          rate(tandem_node_replication_sent_bytes_total[5m]) / tandem_node_link_budget_bytes_per_second > 0.8
            or rate(tandem_node_replication_received_bytes_total[5m]) / tandem_node_link_budget_bytes_per_second > 0.8
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} uses more than 80% of its replication budget."

      - alert: TandemTakeoverHeadroomLow
        expr: tandem_node_headroom_streams / tandem_node_max_streams < 0.02 and tandem_node_draining == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} would have less than 2% of its stream slots free after a takeover."

      # For autoscaling. Only a queue that has lasted for a minute counts.
      - record: model:queued:count
        expr: min_over_time(sum by (model) (tandem_gateway_queue_depth)[1m:15s])

      - record: model:streams:count
        expr: sum by (model) (tandem_node_model_info * on (instance) group_left () tandem_node_sessions_generating)

      # A queue shows that the headroom is not usable, as when memory runs out first.
      - record: model:headroom:count
        expr: |
          sum by (model) (tandem_node_model_info * on (instance) group_left () (clamp_min(tandem_node_headroom_streams, 0) * (1 - tandem_node_draining)))
            * (model:queued:count == bool 0)

      # The nodes that the running and queued turns would fill. Those that still load their model export nothing.
      - record: model:nodes:required
        expr: |
          sum by (model) (tandem_node_model_info * on (instance) group_left () (1 - tandem_node_draining))
            * (model:streams:count + model:queued:count) / clamp_min(model:streams:count + model:headroom:count, 1)

      - alert: TandemRefusals
        expr: sum by (code) (rate(tandem_gateway_refusals_total{code=~"no_capacity|directory_unavailable"}[2m])) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: Requests have been refused with {{ $labels.code }} for 5 minutes.

      - alert: TandemSameRack
        expr: sum(tandem_node_sessions_same_rack) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Sessions have had all their replicas on one rack for 10 minutes.

      - alert: TandemCellUnavailable
        expr: count by (cell) (tandem_gateway_cell_ready == 0)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Gateways that cannot start sessions in {{ $labels.cell }}: {{ $value }}."

      - record: cell:sessions:count
        expr: sum by (cell) (tandem_node_info * on (instance) group_left () (tandem_node_sessions_owned + tandem_node_sessions_cached))

      - alert: TandemCellOversized
        expr: count by (cell) (tandem_node_info) > 250 or count by (cell, rack) (tandem_node_info) > 40 or cell:sessions:count > 1250000
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.cell }} is larger than what was measured{{ with $labels.rack }}, in {{ . }}{{ end }}."

      - alert: TandemEngineStuck
        expr: tandem_node_engine_stuck == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The engine on {{ $labels.instance }} is stuck.

      - alert: TandemMemberDown
        expr: up{job="tandem"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot be scraped."

      - alert: TandemDirectoryNoLeader
        expr: etcd_server_has_leader{job="tandem"} == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: The coordinator {{ $labels.instance }} has no leader.

      - alert: TandemDirectoryNearQuota
        expr: etcd_mvcc_db_total_size_in_bytes{job="tandem"} / etcd_server_quota_backend_bytes > 0.8
        labels: {severity: warning}
        annotations:
          summary: The coordinator {{ $labels.instance }} uses more than 80% of its database quota.

      - alert: TandemStoreFailing
        expr: min(tandem_gateway_store_up) == 0 or sum(increase(tandem_store_failures_total[2m])) > 0
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: Requests to the store fail.

      - alert: TandemStoreNotAgreed
        expr: min(tandem_gateway_store_agreed) == 0
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: The members differ in --store, so new sessions are not stored.

      - alert: TandemStoreCorrupt
        expr: sum(increase(tandem_gateway_refusals_total{code="store_corrupt"}[5m])) > 0
        labels: {severity: critical}
        annotations:
          summary: A stored session is damaged.

      - alert: TandemStoreNotSwept
        expr: time() - max(tandem_gateway_store_sweep_timestamp_seconds) > 86400
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: No sweep of the store has ended for a day, so expired text stays in it.
