package follower

import (
	"testing"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/nodetest"
)

func TestStreamsThatSaturateTheLinkDoNotPrecedeInputs(t *testing.T) {
	f := newFixture(t, Assignment{Role: wire.RoleBuddy})
	f.receiveTokens(t, nodetest.TokensPerBlock)
	f.services.IsLinkSaturated = true
	f.requireRanges(t, true, "input 40-41", "input 0-40")
}
