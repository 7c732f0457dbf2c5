package mover

import "github.com/caldera-inference/tandem/internal/protocol/wire"

// A node that drains may be killed at any moment, and others with it. So a drain first secures the
// log, on two voters that are not shutting down, and waits for no block before that.

// SecuredLogCount is the number of lasting logs that a drain makes first.
const SecuredLogCount = 2

// CountMissingLogs returns by how many logs the session falls short of being secured. It is 0 unless a voter is shutting down.
func (m *Mover) CountMissingLogs() int {
	drainingCount := 0
	if m.services.Health.GetStatus().IsDraining {
		drainingCount++
	}
	for _, id := range m.record.Buddies {
		if m.isShuttingDown(id) {
			drainingCount++
		}
	}
	if drainingCount == 0 {
		return 0
	}
	return max(SecuredLogCount-(1+len(m.record.Buddies)-drainingCount), 0)
}

func (m *Mover) isShuttingDown(id wire.MemberID) bool {
	return m.services.Peers.GetPeer(id).Load.IsShuttingDown()
}

// mustSecureStandby reports whether the spare has to become a voter before any other move. That
// secures a log without giving up the buddy's blocks.
func (m *Mover) mustSecureStandby() bool {
	standby := m.FindStandby()
	return m.CountMissingLogs() > 0 && (len(m.record.Buddies) == 1 || (standby != nil && m.isShuttingDown(standby.ID)))
}

// isCopyRequired returns the wire.Follow.IsRequired of the follower id.
func (m *Mover) isCopyRequired(id wire.MemberID) bool {
	return m.CountMissingLogs() > 0 || (id == m.move.Target && m.move.IsLastResort)
}
