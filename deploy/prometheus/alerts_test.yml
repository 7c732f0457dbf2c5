# Series have one sample a minute. A case without exp_alerts expects no alert.
rule_files: [alerts.yml]
tests:
  - name: final errors alert, retryable ones do not
    interval: 1m
    input_series:
      - {series: 'tandem_gateway_stream_errors_total{code="gateway_draining"}', values: 0+9x30}
      - {series: 'tandem_gateway_stream_errors_total{code="session_lost"}', values: 0x5 1x25}
      - {series: 'tandem_node_sessions_failed_total{code="protection_lost"}', values: 0x20 1x10}
      - {series: tandem_gateway_swept_sessions_lost_total, values: 0x28 4x2}
    alert_rule_test:
      - {alertname: TandemSessionsFailed, eval_time: 5m}
      - alertname: TandemSessionsFailed
        eval_time: 7m
        exp_alerts: &session_lost
          - exp_labels: {severity: critical, code: session_lost}
            exp_annotations: {summary: Sessions ended with session_lost.}
      - {alertname: TandemSessionsFailed, eval_time: 30m, exp_alerts: *session_lost}
      - alertname: TandemSessionsFailed
        eval_time: 22m
        exp_alerts:
          - exp_labels: {severity: critical, code: protection_lost}
            exp_annotations: {summary: Sessions ended with protection_lost.}

  - name: 150 short pauses, one above 3 s, 50 slow ones, then a gateway restart
    interval: 1m
    input_series:
      - {series: 'tandem_gateway_pause_seconds_bucket{le="0.5"}', values: 0 150x4 150x9 150x9 0 9x5}
      - {series: 'tandem_gateway_pause_seconds_bucket{le="3.0"}', values: 0 150x4 150x9 200x9 0 9x5}
      - {series: 'tandem_gateway_pause_seconds_bucket{le="30.0"}', values: 0 150x4 151x9 201x9 0 9x5}
      - {series: 'tandem_gateway_pause_seconds_bucket{le="+Inf"}', values: 0 150x4 151x9 201x9 0 9x5}
      - {series: tandem_gateway_pause_seconds_count, values: 0 150x4 151x9 201x9 0 9x5}
    alert_rule_test:
      - {alertname: TandemPauseOverLimit, eval_time: 3m}
      - alertname: TandemPauseOverLimit
        eval_time: 7m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: A stream paused for more than 3 s.}
      - {alertname: TandemPauseOverLimit, eval_time: 17m}
      - {alertname: TandemPauseOverLimit, eval_time: 28m}
      - {alertname: TandemPausesSlow, eval_time: 7m}
      - alertname: TandemPausesSlow
        eval_time: 17m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: More than a tenth of the pauses exceeded 500 ms.}

  - name: one fault is information
    interval: 1m
    input_series:
      - {series: 'tandem_node_failovers_total{instance="a",cause="owner_crashed"}', values: 0 75x30}
      - {series: 'tandem_node_failovers_total{instance="b",cause="owner_crashed"}', values: 0 75x30}
      - {series: 'tandem_node_failovers_total{instance="b",cause="owner_silent"}', values: 0x31}
      - {series: tandem_node_stale_rejected_total, values: 0 75x30}
    alert_rule_test:
      - alertname: TandemFailover
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: info, cause: owner_crashed}
            exp_annotations: {summary: Sessions failed over with cause owner_crashed.}
      - {alertname: TandemFailover, eval_time: 8m}
      - {alertname: TandemFailoversRecurring, eval_time: 2m}
      - {alertname: TandemFailoversRecurring, eval_time: 20m}
      - {alertname: TandemStaleOutputRecurring, eval_time: 2m}
      - {alertname: TandemStaleOutputRecurring, eval_time: 20m}

  - name: recurring faults warn
    interval: 1m
    input_series:
      - {series: 'tandem_node_failovers_total{cause="owner_silent"}', values: 0+3x30}
      - {series: tandem_gateway_stale_rejected_total, values: 0+1x20 20x40}
      - {series: tandem_node_stale_rejected_total, values: 0x30 0+1x30}
    alert_rule_test:
      - alertname: TandemFailoversRecurring
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, cause: owner_silent}
            exp_annotations: {summary: Failovers with cause owner_silent have recurred for 15 minutes.}
      - alertname: TandemStaleOutputRecurring
        eval_time: 20m
        exp_alerts: &stale_output
          - exp_labels: {severity: warning}
            exp_annotations: {summary: Output from fenced owners has been rejected for 10 minutes.}
      - {alertname: TandemStaleOutputRecurring, eval_time: 50m, exp_alerts: *stale_output}

  - name: only a repair that does not finish warns
    interval: 1m
    input_series:
      - {series: 'tandem_node_repair_backlog_bytes{instance="a"}', values: 9000x10}
      - {series: 'tandem_node_sessions_repairing{instance="a"}', values: 3x10}
      - {series: 'tandem_node_repair_backlog_bytes{instance="b"}', values: 9000 4000 0x8}
      - {series: 'tandem_node_sessions_repairing{instance="b"}', values: 3 1 0x8}
      - {series: 'tandem_node_repair_backlog_bytes{instance="idle"}', values: 9000x10}
      - {series: 'tandem_node_sessions_repairing{instance="idle"}', values: 3x10}
      - {series: 'tandem_node_sessions_deferred{instance="idle"}', values: 3x10}
    alert_rule_test:
      - {alertname: TandemRepairBacklog, eval_time: 1m}
      - alertname: TandemRepairBacklog
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: a has had a repair backlog for 5 minutes.}

  - name: each direction has its own link budget
    interval: 1m
    input_series:
      - {series: 'tandem_node_link_budget_bytes_per_second{instance="a"}', values: 100x62}
      - {series: 'tandem_node_replication_sent_bytes_total{instance="a"}', values: 0+4000x19 80000+5500x19 190000x20}
      - {series: 'tandem_node_replication_received_bytes_total{instance="a"}', values: 0+4000x39 160000+5500x20}
    alert_rule_test:
      - {alertname: TandemLinkBudgetExhausted, eval_time: 20m}
      - alertname: TandemLinkBudgetExhausted
        eval_time: 40m
        exp_alerts: &link_budget
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: a uses more than 80% of its replication budget.}
      - {alertname: TandemLinkBudgetExhausted, eval_time: 60m, exp_alerts: *link_budget}

  - name: blocks that await memory alert unless a move ends the wait
    interval: 30s
    input_series:
      - {series: 'tandem_node_sessions_awaiting_memory{instance="a"}', values: 0 2 0x4 7x10}
    alert_rule_test:
      - {alertname: TandemBlocksAwaitMemory, eval_time: 2m}
      - alertname: TandemBlocksAwaitMemory
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: a has no memory for the blocks of 7 running turns.}

  - name: headroom matters unless the node drains
    interval: 1m
    input_series:
      - {series: 'tandem_node_headroom_streams{instance="a"}', values: 20x15 -4x30}
      - {series: 'tandem_node_max_streams{instance="a"}', values: 192x45}
      - {series: 'tandem_node_draining{instance="a"}', values: 0x30 1x15}
    alert_rule_test:
      - {alertname: TandemTakeoverHeadroomLow, eval_time: 20m}
      - alertname: TandemTakeoverHeadroomLow
        eval_time: 28m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: a would have less than 2% of its stream slots free after a takeover.}
      - {alertname: TandemTakeoverHeadroomLow, eval_time: 35m}

  - name: neither quota refusals nor a single burst alert
    interval: 1m
    input_series:
      - {series: 'tandem_gateway_refusals_total{code="quota_exceeded"}', values: 0+9x10}
      - {series: 'tandem_gateway_refusals_total{code="directory_unavailable"}', values: 0x7 50x3}
      - {series: 'tandem_gateway_refusals_total{code="no_capacity"}', values: 0+9x10}
    alert_rule_test:
      - alertname: TandemRefusals
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: critical, code: no_capacity}
            exp_annotations: {summary: Requests have been refused with no_capacity for 5 minutes.}

  - name: members are healthy for 15 minutes, then are not
    interval: 1m
    input_series:
      - {series: 'tandem_node_sessions_same_rack{instance="a"}', values: 0x15 2x15}
      - {series: 'tandem_node_engine_stuck{instance="a"}', values: 0x15 1x15}
      - {series: 'up{job="tandem",instance="b"}', values: 1x15 0x15}
      - {series: 'up{job="other",instance="b"}', values: 0x30}
      - {series: 'etcd_server_has_leader{job="tandem",instance="c"}', values: 1x15 0x15}
      - {series: 'etcd_mvcc_db_total_size_in_bytes{job="tandem",instance="c"}', values: 70x15 90x15}
      - {series: 'etcd_server_quota_backend_bytes{job="tandem",instance="c"}', values: 100x30}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 15m, exp_samples: []}
    alert_rule_test:
      - alertname: TandemSameRack
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: Sessions have had all their replicas on one rack for 10 minutes.}
      - alertname: TandemEngineStuck
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: The engine on a is stuck.}
      - alertname: TandemMemberDown
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: warning, job: tandem, instance: b}
            exp_annotations: {summary: b cannot be scraped.}
      - alertname: TandemDirectoryNoLeader
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: critical, job: tandem, instance: c}
            exp_annotations: {summary: The coordinator c has no leader.}
      - alertname: TandemDirectoryNearQuota
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: warning, job: tandem, instance: c}
            exp_annotations: {summary: The coordinator c uses more than 80% of its database quota.}

  - name: alerts name the cell, and a stall alerts before its stream resumes
    interval: 1m
    input_series:
      - {series: 'tandem_gateway_cell_ready{instance="g", cell="cell-0"}', values: 1x20}
      - {series: 'tandem_gateway_cell_ready{instance="g", cell="cell-1"}', values: 1x5 0x15}
      - {series: 'tandem_node_info{instance="a", cell="cell-0", rack="r"}', values: 1x20}
      - {series: 'tandem_node_sessions_owned{instance="a"}', values: 1250000x20}
      - {series: 'tandem_node_sessions_cached{instance="a"}', values: 0x2 1x18}
      - {series: tandem_gateway_stalls_total, values: 0x18 1x2}
    alert_rule_test:
      - {alertname: TandemCellUnavailable, eval_time: 5m}
      - alertname: TandemCellUnavailable
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: critical, cell: cell-1}
            exp_annotations: {summary: "Gateways that cannot start sessions in cell-1: 1."}
      - {alertname: TandemCellOversized, eval_time: 16m}
      - alertname: TandemCellOversized
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, cell: cell-0}
            exp_annotations: {summary: cell-0 is larger than what was measured.}
      - alertname: TandemPauseOverLimit
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: A stream paused for more than 3 s.}

  - name: the store
    interval: 1m
    input_series:
      - {series: tandem_gateway_store_up, values: 1x10 0x10 1x1500}
      - {series: tandem_gateway_store_agreed, values: 1x10 0x20}
      - {series: tandem_store_failures_total, values: 0 1x30}
      - {series: 'tandem_gateway_refusals_total{code="store_corrupt"}', values: 0x10 1x10}
      - {series: tandem_gateway_store_sweep_timestamp_seconds, values: 60x1520}
    alert_rule_test:
      - {alertname: TandemStoreFailing, eval_time: 5m}
      - alertname: TandemStoreFailing
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: Requests to the store fail.}
      - alertname: TandemStoreNotAgreed
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "The members differ in --store, so new sessions are not stored."}
      - alertname: TandemStoreCorrupt
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: A stored session is damaged.}
      - {alertname: TandemStoreNotSwept, eval_time: 24h}
      - alertname: TandemStoreNotSwept
        eval_time: 25h10m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "No sweep of the store has ended for a day, so expired text stays in it."}

  - name: required nodes when idle, half full, with a short queue, with a lasting queue despite headroom, and with a draining node
    interval: 1m
    input_series:
      - {series: 'tandem_node_model_info{instance="a", model="m"}', values: 1x25}
      - {series: 'tandem_node_model_info{instance="b", model="m"}', values: 1x25}
      - {series: 'tandem_node_sessions_generating{instance="a"}', values: 0x4 10x20}
      - {series: 'tandem_node_sessions_generating{instance="b"}', values: 0x4 10x14 0x5}
      - {series: 'tandem_node_headroom_streams{instance="a"}', values: 20x4 10x20}
      - {series: 'tandem_node_headroom_streams{instance="b"}', values: 20x4 10x20}
      - {series: 'tandem_node_draining{instance="a"}', values: 0x25}
      - {series: 'tandem_node_draining{instance="b"}', values: 0x19 1x5}
      - {series: 'tandem_gateway_queue_depth{model="m", tier="default"}', values: 0x9 30x9 0x5}
      - {series: 'tandem_gateway_queue_depth{model="m", tier="flex"}', values: 0x9 10x9 0x5}
      - {series: 'tandem_gateway_queue_depth{model="other", tier="flex"}', values: 99x25}
    promql_expr_test:
      - {expr: 'sum(model:nodes:required)', eval_time: 3m, exp_samples: [{value: 0}]}
      - {expr: 'sum(model:nodes:required)', eval_time: 8m, exp_samples: [{value: 1}]}
      - {expr: 'sum(model:nodes:required)', eval_time: 10m, exp_samples: [{value: 1}]}
      - {expr: 'sum(model:nodes:required)', eval_time: 15m, exp_samples: [{value: 6}]}
      - {expr: 'sum(model:nodes:required)', eval_time: 24m, exp_samples: [{value: 0.5}]}
