// Package mover keeps an owned session's followers as the planner wants them. It selects the
// spare, and prepares planned moves until their swap can be proposed. It changes
// no record, so no mistake here can lose a token.
package mover

import (
	"cmp"
	"time"

	"github.com/caldera-inference/tandem/internal/node/admission"
	"github.com/caldera-inference/tandem/internal/node/background"
	"github.com/caldera-inference/tandem/internal/node/health"
	"github.com/caldera-inference/tandem/internal/node/memory"
	"github.com/caldera-inference/tandem/internal/node/nodeconfig"
	"github.com/caldera-inference/tandem/internal/node/peers"
	"github.com/caldera-inference/tandem/internal/node/planner"
	"github.com/caldera-inference/tandem/internal/node/session/tracker"
	"github.com/caldera-inference/tandem/internal/node/sessionstats"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/replica"
	"github.com/caldera-inference/tandem/internal/protocol/sessionlog"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Services are the modules of the node that its movers use.
type Services struct {
	Settings *nodeconfig.Settings
	Now      *clock.Time
	Peers    *peers.Table
	Planner  *planner.Planner
	Ledger   *admission.Ledger
	Health   *health.Monitor
	Totals   *sessionstats.Counts
	Pacer    *background.Pacer
}

// Session is the state of a Mover's session, besides its log, blocks and followers.
type Session struct {
	Size admission.Share
	// IsUrgent reports that a client is waiting, and IsAdmitting that a turn waits for the
	// voters' capacity.
	IsUrgent, IsAdmitting bool
	// AwaitsStore reports that a write or a call needs the store, which the node does not reach.
	AwaitsStore bool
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
	// announcedMissingLogs is the result of CountMissingLogs at the last AnnounceRoles.
	announcedMissingLogs int

	move planner.Move
	// standbyRetry applies to the moves for planner.ReasonStandby, and moveRetry to all others.
	moveRetry, standbyRetry backoff
	// moveRefusers is planner.Session.Refusers.
	moveRefusers []wire.MemberID
	// fullMember has just refused a turn for lack of capacity or of the owner's engine.
	fullMember wire.MemberID

	spare spareSearch
}

// New returns the Mover for the epoch of record. holders are likely to have much of the session.
func New(services *Services, key string, record wire.Record, holders []wire.MemberID, log *sessionlog.Log, blocks *memory.Context, followers *tracker.Tracker) *Mover {
	return &Mover{services: services, key: key, record: record, log: log, blocks: blocks, followers: followers, needsFollows: true, spare: spareSearch{holders: holders}}
}

// IsWaitingForNode reports whether the last search for a spare or a target failed.
func (m *Mover) IsWaitingForNode() bool { return m.moveRetry.delay+m.spare.retry.delay > 0 }

// AnnounceRoles tells the followers of changed roles, and reports whether there were any. An
// Append must then follow.
func (m *Mover) AnnounceRoles() bool {
	missingCount := m.CountMissingLogs()
	if !m.needsFollows && (missingCount <= m.announcedMissingLogs || cmp.Or(m.spare.id, m.GetLearner()) == 0) {
		return false
	}
	m.needsFollows, m.announcedMissingLogs = false, missingCount
	for _, follower := range m.followers.ListFollowers() {
		m.SendFollow(follower)
	}
	return true
}

// SendFollow tells follower its role.
func (m *Mover) SendFollow(follower *replica.Progress) {
	recency := m.blocks.GetRecency()
	follow := wire.Follow{
		Key: m.key, Record: m.record, Role: follower.Role, Priority: wire.AdmissionRepair, Spare: m.spare.id, IsUrgent: m.log.IsRunning(),
		LogLength: recency.LogLength, LogAge: m.services.Now.Monotonic.Sub(recency.ChangedAt),
		IsLogOnly: follower.Role == wire.RoleStandby && follower.ID == m.spare.id && m.spare.isLogOnly, IsRequired: m.isCopyRequired(follower.ID),
	}
	if follower.Role == wire.RoleLearner {
		follow.Priority = m.move.Priority
		follow.IsUrgent = follow.IsUrgent || m.move.IsAwaited
	}
	m.services.Peers.Send(follower.ID, &follow)
}

// startCopy is setRole for a job of the background queue, to which it charges the log's copy.
func (m *Mover) startCopy(id wire.MemberID, role wire.Role) {
	if m.followers.FindFollower(id) == nil && m.CountMissingLogs() < SecuredLogCount {
		m.services.Pacer.RecordCopy(time.Duration(float64(m.log.GetLength()) / m.services.Settings.Budget.Rate * float64(time.Second)))
	}
	m.setRole(id, role)
}

func (m *Mover) setRole(id wire.MemberID, role wire.Role) {
	m.followers.SetRole(id, role)
	m.needsFollows = true
}
