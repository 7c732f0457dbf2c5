package cellpool

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/caldera-inference/tandem/internal/protocol/link"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

func TestLargeFrameDelaysOnlyItsPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var sent []string
		released := make(chan struct{})
		sender := newFrameSender(func(_ wire.MemberID, frame []byte) {
			if len(frame) > link.MaxReusedFrameSize {
				<-released
				frame = []byte("large")
			}
			sent = append(sent, string(frame))
		})
		sender.sendFrame(1, make([]byte, link.MaxReusedFrameSize+1))
		reused := []byte("later")
		sender.sendFrame(1, reused)
		sender.sendFrame(2, append(reused[:0], "other"...))
		close(released)
		synctest.Wait()
		sender.sendFrame(1, []byte("direct"))
		if expected := []string{"other", "large", "later", "direct"}; !slices.Equal(sent, expected) {
			t.Errorf("the frames are %q, expected %q", sent, expected)
		}
	})
}
