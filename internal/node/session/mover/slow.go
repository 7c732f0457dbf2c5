package mover

import (
	"github.com/caldera-inference/tandem/internal/node/peers"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// HasOnlySlowVoters reports whether a voter is slow, and nothing else calls for a move. Such a node usually recovers
// long before it could have sent all its logs, and meanwhile they would take what little capacity it has.
func (m *Mover) HasOnlySlowVoters() bool {
	flags := wire.Load{Flags: m.services.Health.GetStatus().Flags}
	hasSlowVoter := flags.IsOnlySlow()
	if m.IsMoving() || len(m.record.Buddies) == 1 || (m.services.Health.IsEvacuating() && !hasSlowVoter) {
		return false
	}
	for _, id := range m.record.Buddies {
		if peer := m.services.Peers.GetPeer(id); peer.Load.IsOnlySlow() && !peers.IsDown(peer) {
			hasSlowVoter = true
		} else if !m.services.Peers.IsUsable(id) {
			return false
		}
	}
	return hasSlowVoter
}
