package knownissues

// regressions holds the scripts of fixed bugs, as in reproduction.command.
var regressions = map[string]string{
	"create_before_cell_repair":     "faults/create_before_cell_repair.py",
	"diverged_leader":               "faults/diverged_leader.py",
	"gateway_joins_foreign_etcd":    "faults/foreign_coordinator.py",
	"snapshot_of_foreign_etcd":      "faults/foreign_coordinator.py --snapshot",
	"restore_with_other_cell_down":  "faults/restore_with_other_cell_down.py --variant both",
	"stale_uid_before_repair":       "faults/stale_uid_before_repair.py",
	"gateway_starts_before_seeds":   "faults/gateway_starts_before_seeds.py",
	"removed_cell_without_etcd":     "faults/removed_cell_without_etcd.py",
	"forget_silent_nodes":           "faults/forget_silent_nodes.py",
	"stale_endpoints":               "faults/stale_endpoints.py",
	"readded_cell":                  "faults/readded_cell.py",
	"delete_with_home_down":         "faults/delete_with_home_down.py",
	"restore_during_gateway_pause":  "faults/restore_with_other_cell_down.py --variant frozen",
	"restore_within_probe_interval": "faults/restore_with_other_cell_down.py --variant short",
	"pause_during_second_restore":   "faults/pause_during_second_restore.py",

	"last_old_node_returns":          "faults/last_old_node_restarts.py",
	"last_old_node_is_replaced":      "faults/last_old_node_restarts.py --weights v2",
	"waiting_turn_blocks_responses":  "faults/waiting_turn_blocks_responses.py",
	"key_reuses_deleted_response_id": "clients/key_after_deletion.py",
	"key_is_forgotten_after_loss":    "clients/key_after_loss.py",
	"joined_retry_gets_404":          "clients/joined_retry_after_discard.py",
	"create_after_frozen_gateway":    "clients/create_after_frozen_gateway.py",
	"slow_reader_loses_last_batch":   "clients/slow_reader_loses_last_batch.py",
	"long_gateway_pause":             "clients/long_gateway_pause.py",
	"standbys_fill_survivors":        "core/standbys_fill_survivors.py",
	"two_crashes_with_full_memory":   "faults/two_crashes_with_full_memory.py",
	"etcd_fails_during_swap":         "faults/sealed_healthy_pair.py",
	"shared_prompts_after_rack_loss": "core/shared_prompts_after_rack_loss.py",
	"summarized_tools_return":        "clients/summarized_tools_return.py",
}

// exclusiveRegressions run alone, because they saturate cores. Beside another script, their
// members would get less CPU than they state, and would take that script's.
var exclusiveRegressions = map[string]string{
	"branch_misses_cache":      "clients/branch_misses_cache.py",
	"drain_under_cpu_shortage": "faults/drain_under_cpu_shortage.py",
}
