package transport

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/caldera-inference/tandem/internal/node/blockstore"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/polling"
)

const (
	testBlockSize = 20000
	testTimeout   = time.Minute
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// testMember is a Transport whose input and log go to channels.
type testMember struct {
	*Transport
	member   *wire.Member
	store    *blockstore.Store
	frames   chan []byte
	blocks   chan ReceivedBlock
	refusals chan wire.MemberID
	logLines chan string
	// batchCount counts the calls of HandleFrames, which wait for inputMutex.
	batchCount atomic.Int32
	inputMutex sync.Mutex
}

func (m *testMember) HandleFrames(_ wire.MemberID, frames [][]byte) {
	m.inputMutex.Lock()
	defer m.inputMutex.Unlock()
	m.batchCount.Add(1)
	for _, frame := range frames {
		m.frames <- bytes.Clone(frame)
	}
}

func (m *testMember) HandleRefused(peer wire.MemberID) { m.refusals <- peer }
func (m *testMember) Write(line []byte) (int, error) {
	m.logLines <- string(line)
	return len(line), nil
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func listenAsMember(t testing.TB, id wire.MemberID) (net.Listener, *wire.Member) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener, &wire.Member{ID: id, Kind: wire.KindNode, Address: listener.Addr().String()}
}

// newStore fails the test if it ends with a referenced block.
func newStore(t testing.TB, blockSize, blockCount int) *blockstore.Store {
	t.Helper()
	store, err := blockstore.New(blockSize, int64(blockSize*blockCount))
	requireNoError(t, err)
	t.Cleanup(func() {
		if count, err := store.CountReferenced(), store.Close(); count != 0 || err != nil {
			t.Errorf("store closed with %d referenced blocks and error %v", count, err)
		}
	})
	return store
}

func startMember(t *testing.T, id wire.MemberID, tlsConfig *tls.Config, peers ...*wire.Member) *testMember {
	t.Helper()
	listener, member := listenAsMember(t, id)
	m := &testMember{
		member:   member,
		store:    newStore(t, testBlockSize, 2000),
		frames:   make(chan []byte, 2000),
		blocks:   make(chan ReceivedBlock, 2000),
		refusals: make(chan wire.MemberID, 2000),
		logLines: make(chan string, 100),
	}
	m.Transport = New(Config{
		Self: *member, Listener: listener, ServerTLS: tlsConfig, ClientTLS: tlsConfig,
		Handler: m, Store: m.store, Logger: slog.New(slog.NewTextHandler(m, nil)),
		HandleBlocks: func(_ wire.MemberID, blocks []ReceivedBlock) {
			for _, block := range blocks {
				m.blocks <- block
			}
		},
	})
	t.Cleanup(m.Close)
	m.SetMembers(peers)
	return m
}

// newTLSConfig returns a configuration for both sides, with httptest's certificate.
func newTLSConfig() *tls.Config {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	roots := x509.NewCertPool()
	roots.AddCert(server.Certificate())
	return &tls.Config{Certificates: server.TLS.Certificates, RootCAs: roots, ServerName: "127.0.0.1", ClientAuth: tls.RequireAnyClientCert}
}

func runWithAndWithoutTLS(t *testing.T, test func(*testing.T, *tls.Config)) {
	t.Run("plaintext", func(t *testing.T) { test(t, nil) })
	t.Run("TLS", func(t *testing.T) { test(t, newTLSConfig()) })
}

func receiveValue[T any](t *testing.T, values <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-values:
	case <-time.After(testTimeout):
		t.Fatalf("no %T within %v", value, testTimeout)
	}
	return value
}

var waitUntil = polling.NewWaiter(testTimeout)

func waitForConnections(t *testing.T, count int, a, b *testMember) {
	t.Helper()
	waitUntil(t, "both members have the expected connection count", func() bool { return a.countConnections() == count && b.countConnections() == count })
}

func (m *testMember) countConnections() int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return len(m.connections)
}

func generateBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(rand.Uint32())}).Read(data)
	return data
}

// sendNewBlock sends a random block, whose checksum it puts in the header.
func (m *testMember) sendNewBlock(t *testing.T, to wire.MemberID, sequence uint64) {
	t.Helper()
	handle, err := m.store.Allocate()
	requireNoError(t, err)
	data := m.store.GetBytes(handle)
	copy(data, generateBytes(testBlockSize))
	m.SendBlock(to, wire.BlockHeader{Ticket: sequence, Checksum: blockstore.ComputeChecksum(data)}, handle)
	m.FlushBlocks()
	m.store.Release(handle)
}

func (m *testMember) expectBlock(t *testing.T, sequence uint64) {
	t.Helper()
	received := receiveValue(t, m.blocks)
	checksum := blockstore.ComputeChecksum(m.store.GetBytes(received.Block.Handle))
	m.store.Release(received.Block.Handle)
	if received.Header.Ticket != sequence || received.Header.Checksum != checksum || received.Block.Checksum != checksum {
		t.Fatalf("received %+v with content checksum %d, expected sequence %d", received, checksum, sequence)
	}
}

func (m *testMember) expectFrame(t *testing.T, expected []byte) {
	t.Helper()
	if actual := receiveValue(t, m.frames); !bytes.Equal(actual, expected) {
		t.Fatalf("frame of %d bytes differs from the expected frame of %d bytes", len(actual), len(expected))
	}
}

func (m *testMember) expectLogLine(t *testing.T, expected string) {
	t.Helper()
	if line := receiveValue(t, m.logLines); !strings.Contains(line, expected) {
		t.Fatalf("log line %q does not contain %q", line, expected)
	}
}

// connectMembers returns members 1 and 2, of which only 1 knew the other.
func connectMembers(t *testing.T, tlsConfig *tls.Config) (a, b *testMember) {
	t.Helper()
	b = startMember(t, 2, tlsConfig)
	a = startMember(t, 1, tlsConfig, b.member)
	a.SendFrame(2, []byte("queued during the dial"))
	a.sendNewBlock(t, 2, 0)
	b.expectFrame(t, []byte("queued during the dial"))
	b.expectBlock(t, 0)
	return a, b
}

func TestBothSidesSendInOrderOnTwoConnections(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, tlsConfig *tls.Config) {
		a, b := connectMembers(t, tlsConfig)
		for sender, receiver := range map[*testMember]*testMember{a: b, b: a} {
			var frames [][]byte
			for index, size := range []int{0, 1, frameReadBufferSize, frameReadBufferSize + 1, 12 << 20, 100} {
				frames = append(frames, generateBytes(size))
				sender.SendFrame(receiver.member.ID, frames[index])
			}
			for sequence := range uint64(500) {
				sender.sendNewBlock(t, receiver.member.ID, sequence)
			}
			headerOnly := ReceivedBlock{Header: wire.BlockHeader{Ticket: 7}}
			sender.SendBlock(receiver.member.ID, headerOnly.Header, 0)
			sender.FlushBlocks()

			for _, frame := range frames {
				receiver.expectFrame(t, frame)
			}
			for sequence := range uint64(500) {
				receiver.expectBlock(t, sequence)
			}
			if received := receiveValue(t, receiver.blocks); received != headerOnly {
				t.Errorf("received %+v, expected %+v", received, headerOnly)
			}
		}
		waitForConnections(t, 2, a, b)
	})
}

func TestBusyReceiverTakesItsBacklogAtOnce(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, tlsConfig *tls.Config) {
		const frameCount, frameSize = 200, 300
		receiver := startMember(t, 2, tlsConfig)
		sender := startMember(t, 1, tlsConfig, receiver.member)
		sender.SendFrame(2, []byte("connect"))
		receiveValue(t, receiver.frames)
		data := generateBytes(frameCount * frameSize)
		receiver.inputMutex.Lock()
		for frame := range slices.Chunk(data, frameSize) {
			sender.SendFrame(2, frame)
		}
		receiver.inputMutex.Unlock()
		for expected := range slices.Chunk(data, frameSize) {
			if !bytes.Equal(receiveValue(t, receiver.frames), expected) {
				t.Fatal("a frame differs from the one that was sent")
			}
		}
		if count := receiver.batchCount.Load(); count > frameCount/2 {
			t.Errorf("a backlog of %d frames took %d calls, expected a few", frameCount, count)
		}
	})
}

func TestSimultaneousDialsConverge(t *testing.T) {
	for range 20 {
		a := startMember(t, 1, nil)
		b := startMember(t, 2, nil, a.member)
		a.SetMembers([]*wire.Member{b.member})
		waitUntil(t, "frames arrive in both directions", func() bool {
			b.SendFrame(1, nil)
			a.SendFrame(2, nil)
			return len(a.frames) > 2 && len(b.frames) > 2
		})
		waitForConnections(t, 2, a, b)
	}
}

func TestDisconnectDeliversOutputAndIsNotRedialed(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, tlsConfig *tls.Config) {
		a, b := connectMembers(t, tlsConfig)
		a.SendFrame(2, []byte("last"))
		a.sendNewBlock(t, 2, 1)
		a.Disconnect(2)
		b.expectFrame(t, []byte("last"))
		b.expectBlock(t, 1)
		waitForConnections(t, 0, a, b)
		for _, m := range []*testMember{a, b} {
			m.mutex.Lock()
			if len(m.peers) != 0 { // A redial would keep the peer.
				t.Errorf("member %d still has a peer", m.member.ID)
			}
			m.mutex.Unlock()
		}
		a.SendFrame(2, []byte("again"))
		b.expectFrame(t, []byte("again"))
	})
}

func TestBrokenConnectionsAreRedialedWithoutDirectory(t *testing.T) {
	a, b := connectMembers(t, nil)
	a.SetMembers(nil)
	a.mutex.Lock()
	for c := range a.connections {
		requireNoError(t, c.tcp.Close())
	}
	a.mutex.Unlock()
	waitUntil(t, "frames and blocks arrive again", func() bool {
		a.SendFrame(2, nil)
		b.SendBlock(1, wire.BlockHeader{}, 0)
		b.FlushBlocks()
		return len(b.frames) > 0 && len(a.blocks) > 0
	})
	if len(a.refusals)+len(b.refusals) != 0 {
		t.Error("a live peer was reported as refused")
	}
}

func TestExitIsReportedWithoutSend(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, tlsConfig *tls.Config) {
		a, b := connectMembers(t, tlsConfig)
		b.SendFrame(1, nil) // A peer in use keeps its address after a refusal.
		a.expectFrame(t, nil)
		a.SendFrame(2, []byte("last"))
		a.Close()
		b.expectFrame(t, []byte("last"))
		for range 2 {
			if peer := receiveValue(t, b.refusals); peer != 1 {
				t.Fatalf("peer %d was refused, expected 1", peer)
			}
			b.SendFrame(1, nil)
			b.sendNewBlock(t, 1, 1)
			a.sendNewBlock(t, 2, 1)
		}
	})
}

func TestOtherIncarnationIsReportedAsRefusal(t *testing.T) {
	successor := startMember(t, 3, nil)
	a := startMember(t, 1, nil, &wire.Member{ID: 2, Address: successor.member.Address})
	a.SendFrame(2, []byte("for the predecessor"))
	if peer := receiveValue(t, a.refusals); peer != 2 || len(successor.frames) != 0 {
		t.Errorf("peer %d was refused and the successor has %d frames, expected 2 and 0", peer, len(successor.frames))
	}

	// The predecessor gets pings for as long as a session watches it.
	startsDial := func(members ...*wire.Member) bool {
		a.SetMembers(members)
		a.mutex.Lock()
		defer a.mutex.Unlock()
		return a.openChannel(2, controlChannel).dialing
	}
	if startsDial(successor.member) {
		t.Error("the unlisted peer 2 is dialed again")
	}
	if !startsDial(&wire.Member{ID: 2}) {
		t.Error("the listed peer 2 is not dialed again")
	}
}

func TestResetHandshakeIsRedialedWithoutSend(t *testing.T) {
	listener, dying := listenAsMember(t, 2)
	dying.Kind = wire.KindGateway
	a := startMember(t, 1, nil, dying)
	a.SendFrame(2, nil)
	conn, err := listener.Accept()
	requireNoError(t, err)
	requireNoError(t, listener.Close())
	requireNoError(t, conn.Close())
	if peer := receiveValue(t, a.refusals); peer != 2 {
		t.Errorf("peer %d was refused, expected 2", peer)
	}
}

func TestStalledBlockReaderDelaysNoFrame(t *testing.T) {
	a, b := connectMembers(t, nil)
	for range cap(b.blocks) {
		b.blocks <- ReceivedBlock{}
	}
	const blockCount = 1500 // more than the kernel's buffers hold
	for sequence := range uint64(blockCount) {
		a.sendNewBlock(t, 2, sequence)
	}
	a.SendFrame(2, []byte("urgent"))
	b.expectFrame(t, []byte("urgent"))
	a.Close()
	if count := a.store.CountReferenced(); count != 0 {
		t.Errorf("Close left %d queued blocks referenced", count)
	}
	go func() {
		b.Close()
		close(b.blocks)
	}()
	for received := range b.blocks {
		releaseBlocks(b.store, outgoingBlock{handle: received.Block.Handle})
	}
}

// exchangeBytes sends request to m and waits until m closes the connection.
func exchangeBytes(t *testing.T, m *testMember, request []byte) {
	t.Helper()
	conn, err := net.Dial("tcp", m.member.Address)
	requireNoError(t, err)
	_, err = conn.Write(request)
	requireNoError(t, err)
	_ = conn.(*net.TCPConn).CloseWrite()
	_, _ = io.Copy(io.Discard, conn)
	requireNoError(t, conn.Close())
}

func encodeHello(t testing.TB, message hello) []byte {
	t.Helper()
	var buffer bytes.Buffer
	requireNoError(t, writeHello(&buffer, message))
	return buffer.Bytes()
}

func TestAbandonedDialDoesNotReplaceConnection(t *testing.T) {
	a, b := connectMembers(t, nil)
	getCurrent := func() *connection {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		return b.peers[1].channels[controlChannel].current
	}
	expected := getCurrent()
	exchangeBytes(t, b, encodeHello(t, hello{From: *a.member, To: 2}))
	if getCurrent() != expected {
		t.Error("an unconfirmed connection replaced the current one")
	}
}

// Each side checks only its own lowest version against the peer's highest.
func TestHelloOfALaterReleaseIsAccepted(t *testing.T) {
	encoded := encodeHello(t, hello{From: wire.Member{ID: 2}, To: 1})
	binary.LittleEndian.PutUint32(encoded[len(helloMagic):], wire.MaxProtocolVersion+1)
	if _, err := readHello(bytes.NewReader(encoded)); err != nil {
		t.Fatal(err)
	}
}

func TestMismatchIsLoggedWithCause(t *testing.T) {
	m := startMember(t, 1, nil)
	request := encodeHello(t, hello{From: wire.Member{ID: 2, Kind: wire.KindNode, Fingerprint: "other"}, To: 1, Kind: blockChannel})
	exchangeBytes(t, m, request)
	m.expectLogLine(t, "fingerprint")

	binary.LittleEndian.PutUint32(request[len(helloMagic):], 1)
	exchangeBytes(t, m, request)
	m.expectLogLine(t, "protocol version 1")

	startMember(t, 2, newTLSConfig(), m.member).SendFrame(1, nil)
	m.expectLogLine(t, "only one side uses TLS")
}

func TestClientWithoutCertificateIsRejected(t *testing.T) {
	server, clientConfig := startMember(t, 1, newTLSConfig()), newTLSConfig()
	clientConfig.Certificates = nil
	startMember(t, 2, clientConfig, server.member).SendFrame(1, nil)
	server.expectLogLine(t, "certificate")
	if len(server.frames) != 0 {
		t.Error("server accepted a frame")
	}
}
