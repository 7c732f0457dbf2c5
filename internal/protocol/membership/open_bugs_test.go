package membership

import (
	"testing"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/knownissue"
)

// A node without an address gets no pings, so its silence does not show that it has ended.
func TestNodeWithoutAddressDoesNotExpire(t *testing.T) {
	const start = clock.Running(1)
	node := &wire.Member{ID: 1, Kind: wire.KindNode, Name: "old"}
	var index Index
	index.AddDeparted(start, []*wire.Member{node})
	var violations []string
	if index.HasExpired(start.Add(ReturnTimeout), node.ID) {
		violations = append(violations, "the node has expired")
	}
	knownissue.Issue{Violation: "^the node has expired$"}.CheckViolations(t, violations...)
}
