package session

import (
	"math"

	"github.com/caldera-inference/tandem/internal/node/background"
	"github.com/caldera-inference/tandem/internal/node/sessiontable"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/directoryclient"
	"github.com/caldera-inference/tandem/internal/protocol/reconfig"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// reconcileDirectory issues the directory request that is due, if any, and returns when to look again.
func (s *Session) reconcileDirectory() clock.Monotonic {
	n := s.node
	if s.change != nil {
		s.reconcileChange()
		return s.getRetryTime()
	}
	registration := n.Directory.GetRegistration()
	if !s.isDependent() {
		s.needsRead = false
		s.verifiedIn = registration
	}
	isUnverified := registration != 0 && s.verifiedIn != registration // rule 10
	if !s.needsRead && !isUnverified {
		return clock.Never
	}
	if s.directoryCall == 0 {
		if !s.requestWork(sessiontable.WorkRepair) {
			return clock.Never
		}
		request := wire.DirectoryRequest{Action: wire.DirectoryRead}
		if !s.record.Exists() {
			request.Registration = s.proposals[0].Registration
		}
		s.needsRead = false
		s.callDirectory(request)
	}
	return s.getRetryTime()
}

func (s *Session) callDirectory(request wire.DirectoryRequest) {
	n := s.node
	var relay wire.MemberID
	needsRelay := !n.Directory.IsConnected(n.Now.Running) || (s.change != nil && s.change.hasTimedOut)
	if needsRelay && request.Precondition == nil {
		relay = n.Peers.SelectDirectoryRelay(n.Random.IntN(math.MaxInt32))
	}
	request.Key = s.key
	if isDeletion := request.Action == wire.DirectorySwap && !request.Next.Exists(); s.record.Exists() && !isDeletion {
		request.Known = wire.KnownSession{UID: s.uid, Age: n.Now.Monotonic.Sub(s.addedAt)}
	}
	isProbe := request.Action == wire.DirectoryRead && request.Urgent && s.change.Kind == reconfig.KindFailover
	s.directoryCall = n.Directory.StartCall(n.Now.Running, request, directoryclient.Call{UID: s.uid, KnownEpoch: s.record.Epoch, IsProbe: isProbe}, relay)
}

// HandleProbeResult ends the call with id, which has shared another session's read.
func (s *Session) HandleProbeResult(id uint64, err error) {
	if s.directoryCall != id {
		return
	}
	s.directoryCall = 0
	s.QueueReconcile()
	if s.change == nil {
		return
	}
	if err != nil {
		s.continueChange(&wire.DirectoryResult{ID: id, Err: err})
		return
	}
	s.change.SkipsRead = true
}

// HandleDirectoryResult takes the result of the session's request.
func (s *Session) HandleDirectoryResult(result *wire.DirectoryResult, request *directoryclient.Call) {
	n := s.node
	n.Pacer.RecordDelay(background.SignalDirectory, n.Now.Running.Sub(request.StartedAt))
	n.Peers.AddDeparted(result.Conflicts)
	// Only the latest request belongs to the current change.
	var requester *change
	if s.directoryCall == result.ID {
		s.directoryCall = 0
		requester = s.change
	}
	if result.Err != nil && requester == nil {
		s.needsRead = true
		n.Sessions.ScheduleReconcile(s, true, s.getRetryTime())
		return
	}
	s.QueueReconcile()
	if previous := s.record; result.Err == nil {
		s.applyDirectoryRecord(result, request)
		// The proposer of the new record may be unable to reach the directory. Another follower
		// that is proposing reaches it only once a candidate has accepted, which this node no longer does.
		if requester == nil && s.record.Epoch > previous.Epoch {
			s.announceRecord(previous.ListMembers())
		}
	}
	if requester != nil && s.change == requester {
		s.continueChange(result)
	}
}

// applyDirectoryRecord interprets a result. The record was absent or older than
// request.KnownEpoch only before the request started.
func (s *Session) applyDirectoryRecord(result *wire.DirectoryResult, request *directoryclient.Call) {
	record := result.Record
	s.verifiedIn = request.Registration
	switch {
	case record.UID == s.uid && record.Epoch >= request.KnownEpoch: // rule 10
		s.ObserveRecord(record)
	case record.UID == s.uid:
		// The directory was restored from a backup. Continuing could roll back.
		s.observeEnd(wire.CodeSessionLost)
	case request.KnownEpoch > 0 || (result.RegistrationEnded && s.change == nil): // rule 11
		s.observeEnd(result.GetAbsenceCause(s.node.Now.Monotonic.Sub(s.addedAt)))
	}
}

func (s *Session) observeEnd(code wire.Code) {
	record := wire.Record{UID: s.uid, Epoch: s.record.Epoch + 1, Failure: code}
	if s.change != nil && s.change.GetNext().Failure == code {
		record = *s.change.GetNext()
	}
	s.ObserveRecord(record)
}
