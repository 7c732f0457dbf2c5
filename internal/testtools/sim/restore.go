package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/node/telemetry"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// takeoverDuration is the part of the pause limit that is not left for restores.
	takeoverDuration = 1500 * time.Millisecond
	// transitTokens is the end of a context whose blocks a complete copy may lack.
	transitTokens = 256
	// grantedTokens may be generated under an earlier permission, which a sequence keeps beyond its epoch.
	grantedTokens = 32
)

// listCopyingBuddies returns the buddies for whose blocks the generation of log waits.
func (w *world) listCopyingBuddies(log *replicatedLog) (ids []wire.MemberID) {
	for _, id := range log.record.Buddies[:min(len(log.record.Buddies), w.config.BuddyCount)] {
		if !log.isLogOnly && w.processes[id].member.Fingerprint == w.processes[log.record.Owner].member.Fingerprint {
			ids = append(ids, id)
		}
	}
	return ids
}

func (l *replicatedLog) countLagTokens(id wire.MemberID) int {
	return l.contextLength - l.frontiers[id]*fake.TokensPerBlock
}

// initialLagTokens bounds the lag of a buddy that has not permitted one yet.
const initialLagTokens = 256

// checkBlockLag follows a new token, which must be within the lag that each buddy has permitted.
func (w *world) checkBlockLag(log *replicatedLog) {
	for _, id := range w.listCopyingBuddies(log) {
		lagTokens := cmp.Or(log.lags[id], initialLagTokens)
		if log.countLagTokens(id) > lagTokens {
			log.excessCount++
			break
		}
	}
	if log.excessCount > grantedTokens {
		w.failCheck("block lag", "%+v has %d tokens, and its followers have the blocks %v and permit the lags %v", log.record, log.contextLength, log.frontiers, log.lags)
	}
}

// checkRestoreLimit fails if a node could not prefill in time what it lacks of the streams of one rack. Each
// stream's least lag is exempt, because a failover is admitted even if that exceeds the limit.
func (w *world) checkRestoreLimit() {
	type takeover struct {
		buddy wire.MemberID
		rack  string
	}
	lagTokens, isCounted := map[takeover]int{}, map[*history]bool{}
	exemptTokens := 2*w.config.Engine.NewLayout().GetRestoreInterval() + grantedTokens
	for _, call := range w.workload.calls {
		h := call.history
		if call.hasEnded || h == nil || isCounted[h] || h.epochs[h.record.Epoch] == nil {
			continue
		}
		isCounted[h] = true
		log := h.epochs[h.record.Epoch]
		for _, id := range w.listCopyingBuddies(log) {
			owner, buddy := &w.processes[log.record.Owner].member, &w.processes[id].member
			if log.isStreaming && log.lags[id] > 0 && owner.Rack != buddy.Rack {
				key := takeover{id, owner.Rack}
				lagTokens[key] += max(log.countLagTokens(id)-exemptTokens, 0)
				if duration := time.Duration(lagTokens[key]) * w.prefillTokenDuration; duration > w.config.PauseLimit-takeoverDuration {
					w.failCheck("restore limit", "%s would prefill for %v after the loss of %s", buddy.Name, duration, owner.Rack)
				}
			}
		}
	}
}

// permitsRebuild reports whether the session of event has wire.ProtectionLog, or has lost an owner while a buddy was
// within its lag but not complete. That buddy would report no rebuild, but the standby may take over instead.
func (w *world) permitsRebuild(event telemetry.Event) bool {
	h := w.histories[w.directory.records[event.Key].UID]
	if h == nil {
		return false
	}
	for log := h.epochs[event.Epoch]; log != nil; log = log.previous {
		isIncomplete := func(id wire.MemberID) bool {
			return log.countLagTokens(id) > transitTokens && log.countLagTokens(id) <= log.lags[id]
		}
		if log.isLogOnly || (log.record.Epoch < event.Epoch && w.mode != modePlanned && slices.ContainsFunc(w.listCopyingBuddies(log), isIncomplete)) {
			return true
		}
	}
	return false
}
