package transport

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"testing"

	"github.com/caldera-inference/tandem/internal/node/blockstore"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// BenchmarkBulk copies blocks that are not in the processor's cache over one connection, and reports the CPU time of both ends.
func BenchmarkBulk(b *testing.B) {
	const storeBytes, windowBytes = 512 << 20, 64 << 20
	for _, tlsConfig := range []*tls.Config{nil, newTLSConfig()} {
		for _, blockSize := range []int{4 << 10, 64 << 10, 2 << 20} {
			b.Run(fmt.Sprintf("tls=%v/%d", tlsConfig != nil, blockSize), func(b *testing.B) {
				store := newStore(b, blockSize, 2*storeBytes/blockSize+windowBytes/blockSize)
				sources := make([]blockstore.Handle, storeBytes/blockSize)
				for index := range sources {
					sources[index], _ = store.Allocate()
					clear(store.GetBytes(sources[index]))
				}
				defer store.Release(sources...)
				window, held := make(chan struct{}, windowBytes/blockSize), make(chan blockstore.Handle, len(sources))
				defer func() {
					for len(held) > 0 {
						store.Release(<-held)
					}
				}()
				listener, member := listenAsMember(b, 2)
				defer New(Config{
					Self: *member, Listener: listener, ServerTLS: tlsConfig, ClientTLS: tlsConfig, Handler: &echoHandler{}, Store: store, Logger: slog.New(slog.DiscardHandler),
					HandleBlocks: func(_ wire.MemberID, blocks []ReceivedBlock) {
						for _, received := range blocks {
							if len(held) == cap(held) {
								store.Release(<-held)
							}
							held <- received.Block.Handle
							<-window
						}
					},
				}).Close()
				sender, _ := startEchoMember(b, 1, store, tlsConfig)
				sender.SetMembers([]*wire.Member{member})
				sendAll := func() {
					for index, handle := range sources {
						window <- struct{}{}
						sender.SendBlock(member.ID, wire.BlockHeader{}, handle)
						if (index+1)%(cap(window)/8) == 0 {
							sender.FlushBlocks()
						}
					}
				}
				sendAll()
				sendAll()
				b.SetBytes(storeBytes)
				start := readCPUTime(b)
				for b.Loop() {
					sendAll()
				}
				b.ReportMetric((readCPUTime(b)-start).Seconds()/float64(b.N*storeBytes)*1e9, "cpu-s/GB")
			})
		}
	}
}
