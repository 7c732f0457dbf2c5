package link

import (
	"math"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

func TestRelayedFramesArriveWholeAndInOrder(t *testing.T) {
	for isLossy, expected := range map[bool][]string{false: {"epoch 1", "epoch 2"}, true: {"epoch 2"}} {
		c := newTestCluster([]string{"a", "b", "c"})
		source, relay := c.members[0], c.members[1]
		relay.relayBudget = 8
		c.isCut[direction{1, 3}] = true
		source.GetPeer(3).useRelay(source.GetPeer(2))
		for epoch := range uint64(2) {
			source.GetPeer(3).Send(&wire.Reject{Epoch: epoch + 1})
			source.Flush()
		}
		c.runFor(t, TickInterval)
		if strings.Contains(c.log.String(), "receives") {
			t.Fatalf("a frame arrived before all of its fragments were admitted:\n%s", &c.log)
		}
		c.isCut[direction{2, 3}] = isLossy
		relay.relayBudget = 8
		c.runFor(t, TickInterval)
		c.isCut[direction{2, 3}] = false
		relay.relayBudget = math.MaxInt
		c.runFor(t, pathTimeout)
		if actual := regexp.MustCompile(`epoch \d`).FindAllString(c.log.String(), -1); !slices.Equal(actual, expected) {
			t.Errorf("with isLossy %t, the destination received %q, expected %q", isLossy, actual, expected)
		}
	}
}
