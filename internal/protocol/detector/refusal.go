package detector

import (
	"cmp"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// minRefusalDuration keeps brief refusals from making the directory look for a proof of the peer's exit.
	minRefusalDuration = wire.RegistrationTTL
	// refusalTimeout is the time in which a ping to an ended process causes a refusal. It allows
	// for a dial that times out, and for the transport's longest interval between dials.
	refusalTimeout = minRefusalDuration / 2
)

// refusalSeries describes a peer's latest uninterrupted refusals.
type refusalSeries struct {
	// lastAt is 0 unless the series continues.
	lastAt clock.Running
	// duration omits the intervals in which this member did not dial the peer.
	duration time.Duration
	// pingAt is 0, or the time of the first ping since lastAt.
	pingAt clock.Running
}

func (r *refusalSeries) recordRefusal(now clock.Running) {
	if interval := now.Sub(r.lastAt); r.lastAt != 0 && interval < refusalTimeout {
		r.duration += interval
	}
	r.lastAt, r.pingAt = now, 0
}

func (r *refusalSeries) recordPing(now clock.Running) { r.pingAt = cmp.Or(r.pingAt, now) }

func (r *refusalSeries) expirePing(now clock.Running) {
	if r.pingAt != 0 && now.Sub(r.pingAt) >= refusalTimeout {
		r.interrupt()
	}
}

func (r *refusalSeries) interrupt() { *r = refusalSeries{} }

// IsRefusing reports whether the peer has refused a connection, and has neither answered nor
// left a ping without a refusal since then.
func (p *Peer) IsRefusing() bool { return p.refusals.lastAt != 0 }

// KeepsRefusing reports whether the peer has refused a connection at or after since, and before
// that all connections for minRefusalDuration.
func (p *Peer) KeepsRefusing(since clock.Running) bool {
	return p.refusals.lastAt >= since && p.refusals.duration >= minRefusalDuration
}
