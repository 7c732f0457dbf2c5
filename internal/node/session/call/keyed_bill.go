package call

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// SetMembers takes the cell's membership. While a node would bill a turn under its UID, no turn gets a KeyedBillID,
// which a gateway would prefer when it bills that turn from the store.
func (s *Services) SetMembers(members []*wire.Member) {
	s.usesKeyedIDs = !slices.ContainsFunc(members, func(member *wire.Member) bool {
		return member.Kind == wire.KindNode && !member.Speaks(wire.KeyedBillProtocolVersion)
	})
}

// deriveKeyedBillID returns the KeyedBillID of turn, whose Context is complete. A tenant must not be able to
// construct another request with the same result, so the hash is cryptographic.
func deriveKeyedBillID(request *wire.Request, turn *wire.Turn) wire.UID {
	hash := sha256.New()
	_, _ = fmt.Fprintf(hash, "%q %d %q %d %d %t %q %d %x %d ", request.Key, request.Nonce, request.Model, request.MaxTokens,
		request.Seed, request.HasSeed, request.Stop, request.Tier, request.State, len(request.Parameters))
	hash.Write(request.Parameters)
	hash.Write(turn.Context.Suffix)
	return wire.UID(binary.BigEndian.Uint64(hash.Sum(nil)) | 1)
}
