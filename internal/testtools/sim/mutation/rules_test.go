package mutation

// The rule numbers are those of docs/architecture.md.
var mutations = []mutation{
	{"rule 1: sealed buddy acknowledges", simulator, []edit{
		{"node/session/follow.go", "return false // rule 1", ""},
	}},
	{"rule 2: sealed owner releases", simulator, []edit{
		{"node/session/replicate.go", "return // rule 2", ""},
		{"node/session/deliver.go", "r.isSealed() || ", ""},
	}},
	{"standby receives unsaved entries", simulator, []edit{
		{"node/session/standby.go", "savedLength := r.owner.savedLength", "savedLength := len(r.log.data)"},
	}},
	{"failover ignores the standby", detector{"testtools/sim", "TestLargeLogsKeepPauseAndBudget"}, []edit{
		{"node/session/partners.go", "best = h.selectStandbyAsBuddy(r, search)", ""},
	}},
	{"rule 3: swap precedes the acknowledgement", simulator, []edit{
		{"node/session/reconfigure.go", "case len(change.unprepared) == 0: // rule 3", "default:"},
	}},
	{"rule 4: unseal when the peer returns", simulator, []edit{
		{"node/session/reconfigure.go", "return // rule 4", ""},
	}},
	{"rule 4: unseal after a timeout", simulator, []edit{
		{"node/session/reconfigure.go", "case !change.swapSent && (change.isPlanned() || change.isDeletion()):", "case !change.isCreation():"},
	}},
	{"rule 4: unseal after a refused repetition", detector{"testtools/sim", "TestRefusedRepetitionStaysSealed"}, []edit{
		{"node/session/reconfigure.go", "result.Refused && !change.swapRepeated", "result.Refused"},
	}},
	{"rule 5: timer discards a proposal", simulator, []edit{
		{"node/session/candidate.go", "\t\t\t\th.readRecord(r)\n", "r.proposals = nil; h.updateUsage(r)\n"},
	}},
	{"rule 6: proposal replaces another proposer's", simulator, []edit{
		{"node/session/candidate.go", "// Proposals of other proposers stay (rule 6).",
			"r.proposals = slices.DeleteFunc(r.proposals, func(p *proposal) bool { return p.next.Proposer != prepare.Next.Proposer })"},
	}},
	{"rule 7: later epoch replaces an unresolved proposal", detector{"node/session", "TestCandidateStartsFromRecordedAttempt"}, []edit{
		{"node/session/candidate.go", "h.observeRecord(r, prepare.Base)", "if prepare.Learner { h.observeRecord(r, prepare.Base) }"},
		{"node/session/candidate.go", "r.record.Epoch == prepare.Base.Epoch", "r.record.Epoch <= prepare.Base.Epoch"},
	}},
	{"rule 8: earlier attempt replaces a later one", detector{"node/session", "TestCandidateStartsFromRecordedAttempt"}, []edit{
		{"node/session/candidate.go", "attempt >= prepare.Next.Attempt", "attempt == prepare.Next.Attempt"},
	}},
	{"rule 9: any attempt's acknowledgement counts", simulator, []edit{
		{"node/session/reconfigure.go", "reply.Attempt != change.next.Attempt", "false"},
	}},
	{"rule 10: records are compared without UID", simulator, []edit{
		{"node/session/epoch.go", "record.UID == r.uid && record.Epoch >= request.knownEpoch", "record.Exists() && record.Epoch >= request.knownEpoch"},
	}},
	{"rule 10: sessions outlive a restore", simulator, []edit{
		{"node/session/host.go", "h.registration = registration\n", "h.registration = registration; return\n"},
	}},
	{"rule 10: slots outlive a lost frame", deltas, []edit{
		{"protocol/wire/delta.go", "header.Previous != s.startedAt || ", ""},
	}},
	{"rule 10: a slot outlives its epoch", deltas, []edit{
		{"protocol/wire/delta.go", " && current.epoch == updated.epoch", ""},
	}},
	{"rule 11: absent record means deleted", simulator, []edit{
		{"node/session/epoch.go", "result.RegistrationEnded &&", ""},
	}},
	{"rule 11: aborted creation leaks", simulator, []edit{
		{"node/session/epoch.go", "result.RegistrationEnded &&", "false &&"},
	}},
	{"rule 12: candidate ignores its proposer", simulator, []edit{
		{"node/session/replica.go", "h.tickProposals(r)", ""},
	}},
	{"rule 13: isolated member fails the session", simulator, []edit{
		{"node/session/reconfigure.go", "return !p.IsRefused() && (p.Registered || !p.IsSuspected())", "return !p.IsSuspected()"},
	}},
	{"rule 13: gateway fails a silent session", simulator, []edit{
		{"gateway/router/directory.go", "!peer.Registered && ", ""},
	}},
	{"rule 14: reply precedes the acknowledgement", simulator, []edit{
		{"node/session/request.go", "pendingReply{r.owner.lastIndex + 1, c, reply})", "pendingReply{0, c, reply}); h.sendSavedReplies(r, 0)"},
	}},
	{"rule 14: refusal without confirmed ownership", simulator, []edit{
		{"node/session/request.go", "h.replyWhenSaved(r, c, wire.Reply{Code: code, Message: message})", "h.sendReply(c, wire.Reply{Code: code, Record: r.record})"},
	}},
	{"rule 15: record without replicas stays", simulator, []edit{
		{"gateway/router/directory.go", "&& r.isEveryReplicaGone(rt)", "&& false"},
	}},
	{"rule 15: no gateway sweeps", detector{"gateway", "TestLostSessions"}, []edit{
		{"gateway/sweeper.go", "s.sweepRecords(ctx)", ""},
	}},
	{"rule 16: call continues before the revocation", simulator, []edit{
		{"gateway/router/call.go", "case r.awaitsRevocation(call):", ""},
		{"gateway/router/permit.go", "p.withdrawn > p.revoked &&", "false &&"},
	}},
	{"rule 16: another call's record replaces an unanswered create", simulator, []edit{
		{"gateway/router/route.go", "call != answered && call.permit == 0", "call != answered"},
	}},
	{"token precedes the acknowledgement", simulator, []edit{
		{"node/session/replicate.go", "o.isUnsent, o.gatewaysChanged = false, false",
			"o.savedEvents = r.log.getEventCount(); h.deliverEvents(r); o.isUnsent, o.gatewaysChanged = false, false"},
	}},
	{"acknowledgement precedes the blocks", simulator, []edit{
		{"node/session/follow.go", "r.following.frontier >= message.RequiredBlocks", "true"},
	}},
	{"gateway accepts an earlier epoch", fencing, []edit{
		{"gateway/router/call.go", "case events.Epoch < call.route.record.Epoch:\n\t\tr.stats.StaleRejected++\n\t\treturn nil",
			"case events.Epoch < call.route.record.Epoch && call.accepted && events.FirstID <= call.cursor+1:"},
	}},
	{"gateway ignores its lease", fencing, []edit{
		{"gateway/router/call.go", "r.now-from.GetEcho() > wire.GatewayLease", "false"},
	}},
	{"owner ignores its lease", fencing, []edit{
		{"node/session/deliver.go", "h.now < o.leaseUntil", "true"},
	}},
	{"new owner skips the fence wait", fencing, []edit{
		{"node/session/deliver.go", "len(o.unfenced) > 0 || ", ""},
	}},
}
