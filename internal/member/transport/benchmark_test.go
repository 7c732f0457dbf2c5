package transport

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"syscall"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/node/blockstore"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// echoHandler returns each frame of member 1, as a buddy acknowledges an append.
type echoHandler struct{ *Transport }

func (h *echoHandler) HandleRefused(wire.MemberID) {}
func (h *echoHandler) HandleFrames(from wire.MemberID, frames [][]byte) {
	if from == 1 {
		for _, frame := range frames {
			h.SendFrame(from, frame)
		}
	}
}

func startEchoMember(b *testing.B, id wire.MemberID, store *blockstore.Store, tlsConfig *tls.Config) (*Transport, *wire.Member) {
	b.Helper()
	listener, member := listenAsMember(b, id)
	handler := &echoHandler{}
	handler.Transport = New(Config{
		Self: *member, Listener: listener, ServerTLS: tlsConfig, ClientTLS: tlsConfig,
		Handler: handler, Store: store, Logger: slog.New(slog.DiscardHandler),
		HandleBlocks: func(_ wire.MemberID, blocks []ReceivedBlock) {
			for _, received := range blocks {
				store.Release(received.Block.Handle)
			}
		},
	})
	b.Cleanup(handler.Close)
	return handler.Transport, member
}

func readCPUTime(b *testing.B) time.Duration {
	b.Helper()
	var usage syscall.Rusage
	requireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkStep reports the CPU time, at both ends, of the traffic that one step
// sends to one of 16 peers. It sleeps between steps, to include wake-up costs.
func BenchmarkStep(b *testing.B) {
	const peerCount = 16
	for _, tlsConfig := range []*tls.Config{nil, newTLSConfig()} {
		for _, load := range []struct{ blockCount, blockSize int }{{0, 16}, {4, 64 << 10}, {64, 1 << 10}} {
			b.Run(fmt.Sprintf("tls=%v/blocks=%dx%d", tlsConfig != nil, load.blockCount, load.blockSize), func(b *testing.B) {
				store := newStore(b, load.blockSize, 1<<14)
				block, err := store.Allocate()
				requireNoError(b, err)
				defer store.Release(block)
				sender, _ := startEchoMember(b, 1, store, tlsConfig)
				peers := make([]*wire.Member, peerCount)
				for index := range peers {
					_, peers[index] = startEchoMember(b, wire.MemberID(index+2), store, tlsConfig)
				}
				sender.SetMembers(peers)
				frame := make([]byte, 300)
				sendStep := func(interval time.Duration) {
					for _, peer := range peers {
						for range load.blockCount {
							sender.SendBlock(peer.ID, wire.BlockHeader{}, block)
						}
						sender.SendFrame(peer.ID, frame)
					}
					time.Sleep(interval)
				}
				sendStep(200 * time.Millisecond)
				start := readCPUTime(b)
				for b.Loop() {
					sendStep(5 * time.Millisecond)
				}
				b.ReportMetric(float64((readCPUTime(b)-start).Microseconds())/float64(b.N*peerCount), "cpu-µs/peer")
			})
		}
	}
}
