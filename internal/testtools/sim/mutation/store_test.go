package mutation

var storeSimulator = detector{"testtools/sim", "TestSeedsWithStore"}

// The rule numbers are those of internal/README.md.
var storeMutations = []mutation{
	{"rule S1: done precedes its object", storeSimulator, []edit{
		{"node/storage/writer.go", " || boundary.Kind == wire.EntryDone {", " {"},
	}},
	{"rule S1: a token waits for the store", detector{"testtools/sim", "TestOnlyDoneWaitsForTheStore"}, []edit{
		{"node/session/store.go", "length = s.log.FindTurn(reply.Turn.After).End", "length = s.log.GetLength()"},
	}},
	{"rule S1: the owner bills an unstored turn", storeSimulator, []edit{
		{"node/session/usage.go", "eventLimit := o.writer.GetEventLimit()", "eventLimit := uint64(math.MaxUint64)"},
	}},
	{"rule S1: a follower bills an unstored turn", detector{"testtools/sim", "TestTurnLostBeforeItsEndIsStoredIsFree"}, []edit{
		{"node/session/usage.go", "0); index < s.log.CountTurns()", "0); false"},
	}},
	{"rule S2: a stream precedes its turn's start", storeSimulator, []edit{
		{"node/session/store.go", "length = s.log.FindTurn(reply.Turn.After).End", "length = 0"},
	}},
	{"a turn ends ahead of its claim", detector{"testtools/sim", "TestTurnWithoutStoredStartIsFree"}, []edit{
		{"node/session/token.go", "err == nil && o.isAheadOfClaim()", "false"},
	}},
	{"rule S3: other bytes count as success", detector{"testtools/sim", "TestFormerOwnerSendsNoDoneAfterDirectoryLoss"}, []edit{
		{"store/sessionstore/store.go", "err == nil && !bytes.Equal(existing, data)", "err == nil && !bytes.Equal(existing, existing)"},
	}},
	{"rule S3: an uncommitted entry is written", storeSimulator, []edit{
		{"node/storage/writer.go", "committed.Length < int(boundaries[index].End) || ", ""},
	}},
	{"rule S4: a purge frees the numbers", detector{"store/sessionstore", "TestLateWriteRestoresNoDeletedText"}, []edit{
		{"store/sessionstore/store.go", "s.Bucket.Put(ctx, objectKeys[index], nil)", "s.Bucket.Delete(ctx, objectKeys[index])"},
	}},
	{"rule S4: an erasure purges nothing", storeSimulator, []edit{
		{"store/sessionstore/boundary.go", "NeedsPurge: boundaries[index].Kind == wire.EntryErase", "NeedsPurge: false"},
	}},
	{"rule S5: a residency serves without its claim", storeSimulator, []edit{
		{"node/storage/writer.go", "(w.HasChain() && length <=", "(length <="},
	}},
	{"rule S5: a gateway writes beside a live record", storeSimulator, []edit{
		{"gateway/storerouter/change.go", "IsSweep: p.request.IsSweep})\n\tif !isNotResident(status) {", "IsSweep: p.request.IsSweep})\n\tif false {"},
	}},
	{"rule S6: the store starts before a gateway has it", detector{"testtools/sim", "TestStoreStartsOnceAGatewayHasIt"}, []edit{
		{"node/storage/client.go", "member.Kind == wire.KindGateway && member.Store != \"\"", "member.Store != \"\""},
	}},
	{"rule S6: a node without the store confirms turns", detector{"testtools/sim", "TestNodeWithoutTheStoreConfirmsNoStoredTurn"}, []edit{
		{"node/storage/client.go", "c.isMissing && !c.exemptGateways[gateway]", "false"},
		{"node/storage/client.go", "c.isMissing && len(c.exemptGateways) == 0", "false"},
	}},
	{"rule S7: a write follows a gap", detector{"testtools/sim", "TestOwnersCompleteARestoredStore"}, []edit{
		{"node/storage/job.go", "store.WriteNext(", "store.Write("},
	}},
	{"rule S7: an eviction leaves a gap", detector{"testtools/sim", "TestOwnersCompleteARestoredStore"}, []edit{
		{"node/storage/job.go", "store.WriteLast(", "store.Write("},
	}},
	{"rule S7: a session stays in its first store", detector{"testtools/sim", "TestResidentSessionsAreCopiedToTheNextStore"}, []edit{
		{"node/storage/writer.go", " || w.client.isOn)", ")"},
	}},
}
