package transport

import (
	"crypto/tls"
	"maps"
	"net"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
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
		expectSending := func(description string, send func()) {
			waitUntil(t, "a silent peer is not sending", func() bool { return !isSending() })
			// No earlier byte is within half a period of start. The kernel measures that on its own clock.
			start := time.Now().Round(0)
			send()
			waitUntil(t, description, func() bool { return receiver.IsSending(sender.member.ID, period/2+time.Since(start)) })
		}
		expectSending("the unread frame counts", func() { sender.SendFrame(receiver.member.ID, []byte("unread")) })
		expectSending("the block connection counts", func() {
			sender.SendBlock(receiver.member.ID, wire.BlockHeader{}, 0)
			sender.FlushBlocks()
		})
	})
}

func (m *testMember) listConnections() []*connection {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Collect(maps.Keys(m.connections))
}

// After small segments, Linux offers less than half of the receive buffer as the
// window. With the initial 128 KiB that is less than one loopback segment, and a
// burst of logs then waits 200 ms for the sender's probe timer.
func TestEveryConnectionHasLargeReceiveBuffer(t *testing.T) {
	receiver := startMember(t, 1, nil)
	sender := startMember(t, 2, nil, receiver.member)
	sender.SendFrame(receiver.member.ID, []byte("frame"))
	waitForConnections(t, int(channelCount), sender, receiver)
	for _, member := range []*testMember{sender, receiver} {
		for _, c := range member.listConnections() {
			raw, err := c.tcp.(*net.TCPConn).SyscallConn()
			requireNoError(t, err)
			var size int
			requireNoError(t, raw.Control(func(descriptor uintptr) {
				size, err = unix.GetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVBUF)
			}))
			if err != nil || size < burstSize/2 {
				t.Errorf("channel %d has a receive buffer of %d bytes and error %v, expected at least %d", c.kind, size, err, burstSize/2)
			}
		}
	}
}

// A full accept queue drops a SYN silently, like a listener that is being closed.
func TestRefusalFollowsDroppedSYN(t *testing.T) {
	listener, dying := listenAsMember(t, 2)
	dying.Kind = wire.KindGateway
	survivor := startMember(t, 1, nil, dying)
	survivor.SendFrame(dying.ID, nil)
	conn, err := listener.Accept()
	requireNoError(t, err)
	requireNoError(t, writeHello(conn, hello{From: *dying}))
	waitUntil(t, "the handshake is complete", func() bool { return survivor.countConnections() == 1 })

	raw, err := listener.(*net.TCPListener).SyscallConn()
	requireNoError(t, err)
	requireNoError(t, raw.Control(func(descriptor uintptr) { requireNoError(t, unix.Listen(int(descriptor), 0)) }))
	queued, err := net.Dial("tcp", dying.Address)
	requireNoError(t, err)
	defer queued.Close()
	requireNoError(t, conn.Close())
	time.Sleep(2 * redialInterval)
	requireNoError(t, listener.Close())
	if peer := receiveValue(t, survivor.refusals); peer != dying.ID {
		t.Errorf("peer %d was refused, expected %d", peer, dying.ID)
	}
}

func TestSampleShowsLastingBacklog(t *testing.T) {
	sender, receiver := connectMembers(t, nil)
	if sample := sender.SamplePath(2); sample.SentPackets == 0 || sample.Delay > time.Second {
		t.Fatalf("sample of an idle path is %+v", sample)
	}
	// Linux reopens a window by a sixteenth of the buffer, which it may have grown to eight times the sender's.
	for _, c := range receiver.listConnections() {
		requireNoError(t, c.tcp.(*net.TCPConn).SetReadBuffer(256<<10))
	}
	for range cap(receiver.frames) {
		receiver.frames <- nil
	}
	const frameCount = 800 // more than the kernel's buffers hold
	for range frameCount {
		sender.SendFrame(2, make([]byte, 64<<10))
	}
	waitUntil(t, "a slow reader causes a queue delay", func() bool {
		receiveValue(t, receiver.frames)
		return sender.SamplePath(2).Delay > time.Second/4
	})
	for range frameCount {
		receiveValue(t, receiver.frames)
	}
	waitUntil(t, "the queue delay has ended", func() bool { return sender.SamplePath(2).Delay == 0 })
}
