package detector

import (
	"cmp"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// minRefusalDuration is for how long a firewall may refuse a running peer's connections.
	minRefusalDuration = wire.RegistrationTTL
	// refusalTimeout is the time in which a ping to an ended process causes a refusal. It allows
	// for a dial that times out, and for the transport's longest interval between dials.
	refusalTimeout = minRefusalDuration / 2
)

// refusalSeries describes a peer's latest uninterrupted refusals.
type refusalSeries struct {
	// firstAt and lastAt are 0 unless the series continues.
	firstAt, lastAt clock.Running
	// pingAt is 0, or the time of the first ping since lastAt.
	pingAt clock.Running
	// wasInterrupted reports that the peer has ever answered or been silent, instead of refusing.
	wasInterrupted bool
}

func (r *refusalSeries) recordRefusal(now clock.Running) {
	r.firstAt, r.lastAt, r.pingAt = cmp.Or(r.firstAt, now), now, 0
}

func (r *refusalSeries) recordPing(now clock.Running) { r.pingAt = cmp.Or(r.pingAt, now) }

func (r *refusalSeries) expirePing(now clock.Running) {
	if r.pingAt != 0 && now.Sub(r.pingAt) >= refusalTimeout {
		r.interrupt()
	}
}

func (r *refusalSeries) interrupt() { *r = refusalSeries{wasInterrupted: true} }

// KeepsRefusing reports whether the peer has refused a connection at or after since, and before
// that all connections for minRefusalDuration, or all that this member has tried.
func (p *Peer) KeepsRefusing(since clock.Running) bool {
	r := &p.refusals
	return r.lastAt != 0 && r.lastAt >= since && (!r.wasInterrupted || r.lastAt.Sub(r.firstAt) >= minRefusalDuration)
}
