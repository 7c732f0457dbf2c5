package knownissues

// streamSummary matches the result of summarize_streams if no stream has a final error.
const streamSummary = `^\{(?:(?:'open': \d+|'error session_unavailable': (?P<unavailable>\d+))(?:, )?)+\}; longest pause (?P<seconds>[\d.]+) s; (?P<paused>\d+) paused over 3 s$`

var reproductions = map[string]reproduction{
	"last_old_node_fails": {"faults/weights_rollout.py --variant crash", issue{Violation: `^\{'error restore_failed': 48\};.* 0 paused over 3 s$`}},

	"lost_cell_without_etcd":     {"faults/removed_cell_without_etcd.py --lost", issue{Violation: `^two sessions with one ID are streaming$`}},
	"gateway_without_seeds":      {"faults/gateway_starts_before_seeds.py --without-seeds", issue{Violation: `^\d+ IDs have two live sessions, and \d+ live sessions gave 404$`}},
	"delayed_delete_without_uid": {"clients/delayed_delete_without_uid.py", issue{Violation: `^the next session is deleted$`}},
	"lossy_etcd_leader":          {"faults/lossy_etcd_leader.py", issue{Violation: `^\d+ of 50 creates took over 3 s or got 503$`, IsIntermittent: true}},
	"external_etcd_cuts":         {"faults/external_etcd_cuts.py", issue{Violation: `^a write took [\d.]+ s$`, IsIntermittent: true}},
	"replace_two_coordinators":   {"faults/replace_two_coordinators.py", issue{Violation: `exited: .*(member count is unequal|to join again)$`, IsIntermittent: true}},
	"frozen_external_leader":     {"faults/frozen_external_leader.py", issue{Violation: `^\d+ registrations ended$`, IsIntermittent: true}},

	"two_nginx_hide_truncation": {"clients/proxy_chain_truncation.py", issue{Violation: `^the body ended normally after \d+ of about 1000 chunks`}},

	// Each stream that has lost its blocks waits for the prefills before its own, of 10 s each.
	"crash_before_standby_has_blocks": {"faults/fault_during_repair.py", issue{Violation: streamSummary, Limits: limits{"seconds": 70, "paused": 14}}},
	"crash_before_standby_has_log":    {"faults/crash_before_standby_has_log.py", issue{Violation: streamSummary, Limits: limits{"seconds": 12, "paused": 100}, IsIntermittent: true}},
	// This can stop every stream for as long as the trigger lasts, but must end none.
	"inputs_keep_crashing_engines": {"faults/input_crashes_engine.py --crash-phase prefill --vary-input", issue{Violation: streamSummary, Limits: limits{"seconds": 65, "paused": 80}}},

	"dead_standby_without_quorum": {"core/dead_standby_without_quorum.py", issue{Violation: `buddy: \{('[^']*(session_unavailable|done length)': \d+(, )?)+\}$`}},
}

// exclusiveReproductions run alone, like exclusiveRegressions.
var exclusiveReproductions = map[string]reproduction{
	"cpu_shortage": {"faults/cpu_shortage.py", issue{Violation: streamSummary, Limits: limits{"seconds": 20, "paused": 900}, IsIntermittent: true}},
}
