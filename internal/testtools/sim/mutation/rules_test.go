package mutation

var outdatedViews = detector{"testtools/sim", "TestOutdatedViewLosesNoSession"}

// The simulator needs thousands of seeds for the mutants of this detector.
var copiedEpochs = detector{"node/copier", "TestOnlyBlocksPassBetweenEpochs"}

var unresolvedSwaps = detector{"testtools/sim", "TestStreamContinuesDuringUnresolvedSwap"}

var twoFailures = detector{"testtools/sim", "TestSessionSurvivesAnyTwoFailures"}

// The rule numbers are those of internal/README.md.
var mutations = []mutation{
	{"rule 1: sealed buddy acknowledges", simulator, []edit{
		{"node/session/follower/follower.go", "return // rule 1", ""},
		{"protocol/replica/follower.go", "return // rule 1", ""},
	}},
	{"rule 2: sealed owner releases", simulator, []edit{
		{"node/session/token.go", "if o.session.isSealed() { // rule 2", "if false {"},
		{"protocol/replica/leader.go", "return false // rule 2", ""},
	}},
	{"rule 3: swap precedes the acknowledgement", simulator, []edit{
		{"protocol/reconfig/change.go", "len(c.unprepared) > 0 { // rule 3", "false {"},
	}},
	{"rule 3: candidate accepts without the log", simulator, []edit{
		{"node/session/candidate.go", " // rule 3", " || true"},
	}},
	{"rule 4: unseal when the peer returns", simulator, []edit{
		{"protocol/reconfig/change.go", "PhaseSwapping // rule 4", "PhaseSwapping || c.Kind == KindFailover"},
	}},
	{"rule 4: a swap that timed out counts as not sent", simulator, []edit{
		{"protocol/reconfig/change.go", "result.Refused && !c.isSwapRepeated", "c.Kind != KindCreation"},
	}},
	{"rule 4: unseal after a refused repetition", detector{"testtools/sim", "TestRefusedRepetitionStaysSealed"}, []edit{
		{"protocol/reconfig/change.go", "result.Refused && !c.isSwapRepeated", "result.Refused"},
	}},
	{"rule 5: timer discards a proposal", simulator, []edit{
		{"node/session/candidate.go", "{ // rule 12", "{ s.proposals = nil"},
	}},
	{"rule 6: proposal replaces another proposer's", simulator, []edit{
		{"protocol/reconfig/proposals.go", " // rule 6", "; *p = slices.DeleteFunc(*p, func(other *Proposal) bool { return !isReplaced(other) })"},
	}},
	{"rule 7: later epoch replaces an unresolved proposal", simulator, []edit{
		{"node/session/candidate.go", "s.ObserveRecord(prepare.Base) // rule 7",
			"if prepare.Base.Epoch > s.record.Epoch { s.proposals = nil }; s.ObserveRecord(prepare.Base)"},
	}},
	// Package link drops reordered frames, so no simulated network can break rule 8.
	{"rule 8: earlier attempt replaces a later one", detector{"protocol/reconfig", "TestInteractions"}, []edit{
		{"protocol/reconfig/proposals.go", ">= next.Attempt { // rule 8", "== next.Attempt {"},
	}},
	{"rule 9: any attempt's acknowledgement counts", simulator, []edit{
		{"protocol/reconfig/change.go", "reply.Attempt != c.prepare.Next.Attempt", "false"},
	}},
	{"rule 10: records are compared without UID", simulator, []edit{
		{"node/session/directory.go", "record.UID == s.uid && record.Epoch >=", "record.Exists() && record.Epoch >="},
	}},
	{"rule 10: sessions outlive a restore", simulator, []edit{
		{"node/session/directory.go", "!= registration // rule 10", "!= registration && false"},
	}},
	{"rule 11: absent record means deleted", simulator, []edit{
		{"node/session/directory.go", "result.RegistrationEnded &&", ""},
	}},
	{"rule 11: aborted creation leaks", simulator, []edit{
		{"node/session/directory.go", "result.RegistrationEnded &&", "false &&"},
	}},
	{"rule 12: candidate ignores its proposer", simulator, []edit{
		{"node/session/candidate.go", "if s.proposals.QueryProposers(", "if false && s.proposals.QueryProposers("},
	}},
	{"rule 13: isolated member fails the session", simulator, []edit{
		{"node/session/proposer/candidates.go", "!nodes.VerifyEnd(id)", "!nodes.IsSuspected(id)"},
	}},
	{"rule 13: gateway fails a silent session", simulator, []edit{
		{"gateway/router/locator.go", "peer.HasEnded()", "peer.IsSuspected()"},
		{"gateway/router/locator.go", "NewPrecondition(ended)", "NewPrecondition(ended[:0])"},
	}},
	{"rule 13: a silent node without a registration has ended", detector{"testtools/sim", "TestSlowNodesLoseNoSession"}, []edit{
		{"protocol/link/peer.go", "!mayReturn)) // rule 13", "(!mayReturn || !p.Registered)))"},
		{"protocol/link/table.go", "Unknown: unknown", "Unknown: unknown[:0]"},
	}},
	{"rule 13: a gateway trusts its view of the membership", outdatedViews, []edit{
		{"gateway/router/locator.go", "NewPrecondition(ended)", "NewPrecondition(ended[:0])"},
	}},
	{"rule 13: a node trusts its view of the membership", outdatedViews, []edit{
		{"node/session/proposer/proposer.go", "services.Peers.ListRegisteredNodes()", "nil"},
	}},
	{"rule 23: commits ignore the standby", simulator, []edit{
		{"protocol/replica/leader.go", "follower.Ack.Index <= l.committed.Index { // rule 23", "follower.Role != wire.RoleStandby && follower.Ack.Index <= l.committed.Index {"},
	}},
	{"rule 23: the standby never takes over", twoFailures, []edit{
		{"node/session/failover.go", "case !s.IsMember(): // rule 23", "case s.role != wire.RoleBuddy:"},
	}},
	{"rule 23: a spare takes over", simulator, []edit{
		{"node/session/failover.go", "case !s.IsMember(): // rule 23", "case s.follower == nil:"},
	}},
	{"rule 23: a new session has no standby", twoFailures, []edit{
		{"node/session/proposer/proposer.go", "p.addsStandby = true", ""},
		{"node/session/mover/spare.go", "len(m.record.Buddies) == 1 || ", ""},
	}},
	{"rule 24: a standby's log is evicted", detector{"testtools/sim", "TestFailoversEvictNoLastLog"}, []edit{
		{"node/session/accounts.go", "!s.isDependent() && (f == nil || f.GetAssignment().IsLogOnly) // rule 24", "!s.isChanging()"},
	}},
	{"rule 24: a standby resigns like a spare", detector{"testtools/sim", "TestStandbyKeepsTheLogOfASilentOwner"}, []edit{
		{"node/session/follower.go", "if !s.isDependent() && !s.renewRole(owner) { // rule 24", "if s.role != wire.RoleBuddy && !s.isChanging() && !s.renewRole(owner) {"},
	}},
	{"rule 26: owner commits beyond its proposal", unresolvedSwaps, []edit{
		{"protocol/replica/leader.go", "l.committed.Index >= l.indexLimit { // rule 26", "false {"},
	}},
	{"rule 26: buddy acknowledges beyond its proposal", detector{"testtools/sim", "TestSwapResolvesDuringUnconfirmedExtension"}, []edit{
		{"protocol/replica/follower.go", "min(f.appliedIndex, f.indexLimit) // rule 26", "f.appliedIndex"},
	}},
	{"rule 14: reply precedes the acknowledgement", simulator, []edit{
		{"protocol/delivery/delivery.go", " && o.replies[0].Index <= committedIndex", ""},
	}},
	{"rule 14: refusal without confirmed ownership", simulator, []edit{
		{"node/session/serve.go", "o.queueReply(c, refusal) // rule 14", "c.SendReply(wire.Reply{Code: refusal.Code, Record: s.record})"},
	}},
	{"rule 15: record without replicas stays", simulator, []edit{
		{"gateway/router/locator.go", "&& l.isEveryReplicaGone(rt)", "&& false"},
	}},
	{"rule 15: no gateway sweeps", detector{"gateway", "TestLostSessions"}, []edit{
		{"gateway/sweeper.go", "s.sweepRecords(ctx, client)", ""},
	}},
	{"rule 16: call continues before the revocation", simulator, []edit{
		{"gateway/router/permit.go", "call.withdrawnPermit > t.revoked", "false"},
		{"gateway/router/permit.go", "t.withdrawn > t.revoked &&", "false &&"},
	}},
	{"rule 16: another call's record replaces an unanswered create", simulator, []edit{
		{"gateway/router/dispatcher.go", "call != answered && call.permit == 0", "call != answered"},
	}},
	{"rule 17: gateway accepts an unverified reply", detector{"testtools/sim", "TestLostSessionStaysLost"}, []edit{
		{"gateway/router/receiver.go", "if reply.IsUnverified &&", "if false &&"},
	}},
	{"rule 18: a move commits without its new member", simulator, []edit{
		{"protocol/replica/leader.go", "next.HasMember(follower.ID) // rule 18", "false"},
	}},
	{"rule 18: a move commits without the member that it replaces", simulator, []edit{
		{"protocol/replica/leader.go", "follower.IsVoter || next.HasMember", "next.HasMember"},
	}},
	{"rule 18: swap precedes the joint commit", simulator, []edit{
		{"node/session/change.go", "s.owner.followers.IsJointCommitted() // rule 18", "true"},
	}},
	{"rule 19: a buddy gets appends before the successor", detector{"testtools/sim", "TestHandoverLosesLastAppends"}, []edit{
		{"protocol/replica/leader.go", "l.successor = l.FindFollower(next.Owner)", ""},
	}},
	{"rule 19: former owner keeps its uncommitted entries", simulator, []edit{
		{"node/session/epoch.go", "s.owner.followers.GetCommitted().Checkpoint // rule 19", "s.owner.getCheckpoint()"},
	}},
	{"rule 20: non-member keeps its uncommitted entries", simulator, []edit{
		{"node/session/epoch.go", "s.log.Truncate(s.committedLength) // rule 20", ""},
	}},
	{"rule 20: log bytes are served across epochs", copiedEpochs, []edit{
		{"node/copier/serve.go", "source.session.GetEpoch() != request.Epoch", "false"},
	}},
	{"rule 20: log bytes are accepted across epochs", copiedEpochs, []edit{
		{"node/copier/copier.go", "target.session.GetEpoch() != chunk.Epoch", "false"},
	}},
	{"rule 21: a block is accepted by its index", detector{"testtools/sim", "TestLateBlockOfReplacedAnswer"}, []edit{
		{"node/copier/copier.go", "c.services.Index.HasKey(list, int(header.Index), header.Key)", "true"},
	}},
	{"rule 21: blocks outlive their tokens", simulator, []edit{
		{"node/memory/context.go", "c.log.TakeUnchangedTokens()", "len(c.log.GetTokens())"},
	}},
	{"rule 21: keys omit the tenant", simulator, []edit{
		{"node/blockindex/blockindex.go", `%q", tenant, model`, `%q", "", model`},
	}},
	{"rule 22: the block lag is unbounded", simulator, []edit{
		{"node/session/tracker/tracker.go", "t.getLagBound(follower))) // rule 22", "1<<30))"},
	}},
	{"rule 22: each turn gets the whole restore limit", detector{"testtools/sim", "TestStreamsOfOneRackShareTheLimit"}, []edit{
		{"node/admission/restore.go", "ComputeLag(turn, others.CountCopiedStreams(), others.Restore)", "ComputeLag(turn, 0, restorelimit.Cost{})"},
	}},
	{"failover ignores the spare", detector{"testtools/sim", "TestLoneSurvivorSelectsSpare"}, []edit{
		{"node/session/failover.go", "Spare: s.getSpare(), ", ""},
	}},
	{"an erased turn keeps its blocks", simulator, []edit{
		{"protocol/sessionlog/log.go", "l.truncateContext(int(turn.keptTokens))", ""},
	}},
	{"token precedes the acknowledgement", simulator, []edit{
		{"node/session/token.go", "min(o.followers.GetCommitted().EventCount", "min(o.session.log.CountEvents()"},
	}},
	{"gateway accepts an earlier epoch", fencing, []edit{
		{"gateway/router/receiver.go", "case events.Epoch < call.route.record.Epoch:\n\t\tr.stats.StaleRejected++\n\t\treturn nil",
			"case events.Epoch < call.route.record.Epoch && call.isAccepted() && events.FirstID <= call.cursor+1:"},
	}},
	{"gateway ignores its lease", fencing, []edit{
		{"gateway/router/receiver.go", "r.links.GetTime().Sub(echo) > wire.GatewayLease", "false"},
	}},
	{"owner ignores its lease", fencing, []edit{
		{"protocol/replica/leader.go", " && now.Sub(l.committed.SentAt) < wire.OwnerLease", ""},
	}},
	{"new owner skips the fence wait", fencing, []edit{
		{"protocol/delivery/delivery.go", "if len(o.unfenced) > 0 {", "if false {"},
	}},
}
