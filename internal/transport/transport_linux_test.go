package transport

import (
	"crypto/tls"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/wire"
)

func TestUnreadBytesShowThatPeerIsSending(t *testing.T) {
	const period = 200 * time.Millisecond
	runWithAndWithoutTLS(t, func(t *testing.T, tlsConfig *tls.Config) {
		receiver := startMember(t, 1, tlsConfig)
		sender := startMember(t, 2, tlsConfig, receiver.member)
		isSending := func() bool { return receiver.IsSending(sender.member.ID, period) }
		if isSending() {
			t.Fatal("IsSending is true without a connection")
		}
		// The last frame blocks the receiver's Handler, and so its reader.
		frameCount := cap(receiver.frames) + 1
		for range frameCount {
			sender.SendFrame(receiver.member.ID, []byte("frame"))
		}
		defer func() { receiveValue(t, receiver.frames); receiveValue(t, receiver.frames) }()
		waitUntil(t, "the reader is blocked", func() bool { return len(receiver.frames) == cap(receiver.frames) })
		waitUntil(t, "a silent peer is not sending", func() bool { return !isSending() })
		sender.SendFrame(receiver.member.ID, []byte("unread"))
		waitUntil(t, "the unread frame counts", isSending)

		waitUntil(t, "the peer is silent again", func() bool { return !isSending() })
		sender.SendBlock(receiver.member.ID, wire.BlockHeader{}, 0)
		sender.FlushBlocks()
		waitUntil(t, "the block connection counts", isSending)
	})
}
