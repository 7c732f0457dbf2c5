package mutation

var lateSnapshot = detector{"testtools/sim", "TestLateSnapshotStopsTokens"}

var snapshotMutations = []mutation{
	{"rule 21: snapshots outlive their tokens", hybridSimulator, []edit{
		{"node/memory/context.go", "c.truncateSnapshots(count)", "if count == 0 { c.truncateSnapshots(0) }"},
	}},
	{"rule 27: a snapshot is freed before the next is complete", lateSnapshot, []edit{
		{"node/memory/snapshot.go", "(s.blockCount < latest && !isOptional)", "(s.blockCount < max(latest, set.target) && !isOptional)"},
	}},
	{"rule 27: a partial snapshot counts as complete", hybridSimulator, []edit{
		{"node/memory/snapshot.go", "CountHeld(&s.list) == s.list.Len()", "CountHeld(&s.list) > 0"},
	}},
	{"rule 28: tokens wait for no snapshot", lateSnapshot, []edit{
		{"node/session/tracker/snapshot.go", "min(blocks.Frontier, blocks.Snapshot) // rule 28", "blocks.Frontier"},
	}},
	{"rule 28: the first token precedes the input's snapshot", detector{"testtools/sim", "TestFirstTokenWaitsForSnapshot"}, []edit{
		{"node/session/tracker/snapshot.go", "t.awaitedSnapshot = blockCount", "_ = blockCount"},
	}},
	{"a shared window does not slide", hybridSimulator, []edit{
		{"node/memory/snapshot.go", "ShareBlock(&s.list, index, &source.list, sourceIndex)", "ShareBlock(&s.list, index, &source.list, min(index, sourceIndex))"},
	}},
}
