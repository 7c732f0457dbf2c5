package transport

import "github.com/caldera-inference/tandem/internal/protocol/wire"

// GetMember returns what a handshake or the directory has said about the member id, or nil.
func (t *Transport) GetMember(id wire.MemberID) *wire.Member {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if p := t.peers[id]; p != nil && p.member != nil {
		return p.member
	}
	member, _ := t.members.FindMember(id)
	return member
}
