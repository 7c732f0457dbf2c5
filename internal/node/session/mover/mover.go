// Package mover keeps an owned session's followers as the planner wants them. It selects and
// feeds the standby, and prepares planned moves until their swap can be proposed. It changes
// no record, so no mistake here can lose a token.
package mover

import (
	"time"

	"github.com/caldera-inference/tandem/internal/node/admission"
	"github.com/caldera-inference/tandem/internal/node/background"
	"github.com/caldera-inference/tandem/internal/node/health"
	"github.com/caldera-inference/tandem/internal/node/memory"
	"github.com/caldera-inference/tandem/internal/node/peers"
	"github.com/caldera-inference/tandem/internal/node/planner"
	"github.com/caldera-inference/tandem/internal/node/session/tracker"
	"github.com/caldera-inference/tandem/internal/node/sessionstats"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/replica"
	"github.com/caldera-inference/tandem/internal/protocol/sessionlog"
	"github.com/caldera-inference/tandem/internal/protocol/transfer"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Services are the modules of the node that its movers use.
type Services struct {
	Now     *clock.Time
	Peers   *peers.Table
	Planner *planner.Planner
	Ledger  *admission.Ledger
	Health  *health.Monitor
	Totals  *sessionstats.Counts
	Pacer   *background.Pacer
	Budget  *transfer.Budget
}

// Session is the state of a Mover's session, besides its log, blocks and followers.
type Session struct {
	Size admission.Share
	// IsUrgent reports that a client is waiting, and IsAdmitting that a turn waits for the
	// voters' capacity.
	IsUrgent, IsAdmitting bool
	// HasEngineFailed and Ceiling are those of the runner.Runner.
	HasEngineFailed bool
	Ceiling         int
}

// Mover lasts for one epoch.
type Mover struct {
	services  *Services
	key       string
	record    wire.Record
	log       *sessionlog.Log
	blocks    *memory.Context
	followers *tracker.Tracker
	// needsFollows reports that the followers do not know their current roles.
	needsFollows bool

	move      planner.Move
	moveRetry backoff
	// moveRefusers is planner.Session.Refusers.
	moveRefusers []wire.MemberID
	// fullMember has just refused a turn for lack of capacity or of the owner's engine.
	fullMember wire.MemberID

	standby standbySearch
}

// New returns the Mover for the epoch of record. lastStandby is that of the previous epoch, or 0.
func New(services *Services, key string, record wire.Record, lastStandby wire.MemberID, log *sessionlog.Log, blocks *memory.Context, followers *tracker.Tracker) *Mover {
	m := &Mover{services: services, key: key, record: record, log: log, blocks: blocks, followers: followers, needsFollows: true}
	m.standby.holders = []wire.MemberID{record.Standby, lastStandby}
	if record.Epoch == 1 || record.Standby == lastStandby {
		m.startRecordedStandby()
	}
	return m
}

// IsWaitingForNode reports whether the last search for a standby or a target failed.
func (m *Mover) IsWaitingForNode() bool { return m.moveRetry.delay+m.standby.retry.delay > 0 }

// AnnounceRoles tells the followers of changed roles, and reports whether there were any. An
// Append must then follow.
func (m *Mover) AnnounceRoles() bool {
	if !m.needsFollows {
		return false
	}
	m.needsFollows = false
	for _, follower := range m.followers.ListFollowers() {
		m.SendFollow(follower)
	}
	return true
}

// SendFollow tells follower its role.
func (m *Mover) SendFollow(follower *replica.Progress) {
	recency := m.blocks.GetRecency()
	follow := wire.Follow{
		Key: m.key, Record: m.record, Role: follower.Role, Priority: wire.AdmissionRepair, Standby: m.standby.id, IsUrgent: m.log.IsRunning(),
		LogLength: recency.LogLength, LogAge: m.services.Now.Monotonic.Sub(recency.ChangedAt), MayHoldVote: follower.MayHoldVote(),
	}
	if follower.Role == wire.RoleLearner {
		follow.Priority = m.move.Priority
		follow.IsUrgent = follow.IsUrgent || m.move.IsAwaited
	}
	m.services.Peers.Send(follower.ID, &follow)
}

// startCopy is setRole for a job of the background queue, to which it charges the log's copy.
func (m *Mover) startCopy(id wire.MemberID, role wire.Role) {
	if m.followers.FindFollower(id) == nil {
		m.services.Pacer.RecordCopy(time.Duration(float64(m.log.GetLength()) / m.services.Budget.Rate * float64(time.Second)))
	}
	m.setRole(id, role)
}

func (m *Mover) setRole(id wire.MemberID, role wire.Role) {
	m.followers.SetRole(id, role)
	m.needsFollows = true
}
