package knownissues

// regressions holds the scripts of fixed bugs, as in reproduction.command.
var regressions = map[string]string{
	"backup_before_upgrade":        "faults/backup_before_upgrade.py",
	"create_before_cell_repair":    "faults/create_before_cell_repair.py",
	"diverged_leader":              "faults/diverged_leader.py",
	"gateway_joins_foreign_etcd":   "faults/foreign_coordinator.py",
	"snapshot_of_foreign_etcd":     "faults/foreign_coordinator.py --snapshot",
	"restore_with_other_cell_down": "faults/restore_with_other_cell_down.py",
	"stale_uid_before_repair":      "faults/stale_uid_before_repair.py",
	"gateway_starts_before_seeds":  "faults/gateway_starts_before_seeds.py",
	"removed_cell_without_etcd":    "faults/removed_cell_without_etcd.py",
	"forget_silent_nodes":          "faults/forget_silent_nodes.py",
	"move_after_downgrade":         "faults/move_after_downgrade.py",
	"pause_during_second_restore":  "faults/pause_during_second_restore.py",

	"last_old_node_returns":          "faults/last_old_node_restarts.py",
	"last_old_node_is_replaced":      "faults/last_old_node_restarts.py --weights v2",
	"waiting_turn_blocks_responses":  "faults/waiting_turn_blocks_responses.py",
	"key_reuses_deleted_response_id": "clients/key_after_deletion.py",
	"key_is_forgotten_after_loss":    "clients/key_after_loss.py",
	"old_gateway_changes_items":      "clients/old_gateway_reads_response.py",
	"branch_misses_cache":            "clients/branch_misses_cache.py",
	"slow_reader_loses_last_batch":   "clients/slow_reader_loses_last_batch.py",
	"long_gateway_pause":             "clients/long_gateway_pause.py",
	"standbys_fill_survivors":        "core/standbys_fill_survivors.py",
	"silent_former_standby":          "core/silent_former_standby.py",
	"etcd_fails_during_swap":         "faults/sealed_healthy_pair.py",
	"shared_prompts_after_rack_loss": "core/shared_prompts_after_rack_loss.py",
	"old_nodes_have_no_address":      "faults/old_nodes_have_no_address.py",
}
