package session

import (
	"slices"

	"github.com/caldera-inference/tandem/internal/node/session/call"
	"github.com/caldera-inference/tandem/internal/node/session/proposer"
	"github.com/caldera-inference/tandem/internal/node/telemetry"
	"github.com/caldera-inference/tandem/internal/protocol/sessionlog"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Create starts the session that the rendered call c asks for, if the node has the capacity.
func Create(n *Services, c *call.Call) {
	s := Add(n, c.Request.Key, wire.UID(n.Random.Uint64()|1))
	s.log = c.TakeLog()
	if s.needsOpenEntry() {
		s.appendStoreEntry(n.Storage.NewOpenEntry(s.uid, c.Request.StoreSequence))
	}
	s.proposeCreation(c)
}

// proposeCreation proposes epoch 1 with the session's log.
func (s *Session) proposeCreation(c *call.Call) {
	n, request := s.node, c.Request
	holders := s.listRelatedHolders(n.Sessions.FindSession(request.Related))
	s.startChange(proposer.NewCreation(n.Proposers, s.getBase(), n.Directory.GetRegistration(), request, holders))
	s.change.Permit = request.Permit
	s.change.calls = []*call.Call{c}
	shortage := s.claimCapacity(wire.AdmissionNew)
	if shortage != "" {
		s.abandonChange(c.RecordRefusal(shortage))
		return
	}
	n.Copier.StartPrefixCopy(&s.copy, request)
}

// listRelatedHolders returns the nodes that a new session should prefer as followers: those
// of related, which may be nil, if it has most of the blocks. A popular prefix would put all
// sessions on the same followers, so none gets more than its share.
func (s *Session) listRelatedHolders(related *Session) []wire.MemberID {
	n, tokens := s.node, s.log.GetTokens()
	if related == nil || 2*sessionlog.CountCommonPrefix(tokens, related.log.GetTokens()) < len(tokens) {
		return nil
	}
	return slices.DeleteFunc(related.record.ListMembers(), func(id wire.MemberID) bool {
		return id == n.Settings.Self.ID || !n.Planner.AcceptsAffinity(id)
	})
}

func (s *Session) completeCreation(c *change) {
	isRestored := !s.log.IsRunning()
	if len(c.calls) == 0 { // its caller was refused
		if !isRestored {
			s.deleteUnclaimed()
		}
		return
	}
	if isRestored {
		s.reporter.ReportEvent(telemetry.EventRestored, "")
	} else {
		s.reporter.ReportEvent(telemetry.EventCreated, "")
	}
	c.calls[0].Request.UID = s.uid
	s.QueueReconcile()
	s.ServeCall(c.calls[0])
	c.calls = nil
	s.owner.hasServedOnlyCreation = !isRestored
}

// deleteUnclaimed ends an owned session of which no client knows, so that none would delete it.
func (s *Session) deleteUnclaimed() {
	o := s.owner
	o.claim.Decline()
	if !o.writer.IsEnabled() {
		s.proposeEnd(wire.CodeSessionDeleted)
		return
	}
	o.hasServedOnlyCreation = false
	if s.log.IsRunning() {
		o.cancelTurn(wire.AbandonmentUnclaimed)
	}
	if !s.log.IsClosed() {
		o.closeLog(wire.StoreDelete)
	}
}
