package transport

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"slices"
	"testing"

	"github.com/caldera-inference/tandem/internal/member/socket"
	"github.com/caldera-inference/tandem/internal/node/blockstore"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// newTestSeals changes its key after every three messages.
func newTestSeals(secret string) *sealSequence {
	return &sealSequence{secret: []byte(secret), messagesPerKey: 3}
}

// sealRecords returns what a blockWriter sends for recordCount records with equal content, of which every
// fourth has only a header, and the close record.
func sealRecords(t *testing.T, store *blockstore.Store, content []byte, recordCount int) []byte {
	local, remote := net.Pipe()
	w := &blockWriter{store: store, socket: socket.NewBufferedConn(local), seals: newTestSeals("secret")}
	for index := range recordCount {
		block := outgoingBlock{header: wire.BlockHeader{Ticket: uint64(index)}}
		if index%4 != 3 {
			block.handle, _ = store.Allocate()
			copy(store.GetBytes(block.handle), content)
		}
		w.enqueueBlocks(block)
	}
	w.finishOutput(true)
	go func() {
		w.waitUntilFlushed()
		w.socket.Abort()
	}()
	stream, err := io.ReadAll(remote)
	requireNoError(t, err)
	return stream
}

func TestSealedRecordsAreAuthenticAndInOrder(t *testing.T) {
	const recordCount = 20
	// Blocks of maxBatchBytes are decrypted in parallel.
	for _, blockSize := range []int{100, maxBatchBytes} {
		store, content := newStore(t, blockSize, recordCount), generateBytes(blockSize)
		stream := sealRecords(t, store, content, recordCount)
		recordSize := BlockOverhead + blockSize + 2*tagSize
		firstBlock := stream[recordSize-blockSize-tagSize : recordSize]
		if bytes.Contains(stream, content[:16]) || bytes.Count(stream, firstBlock[:16]) != 1 {
			t.Error("the stream has plaintext, or the same ciphertext twice")
		}
		flipBit := func(offset int) []byte {
			changed := slices.Clone(stream)
			changed[offset] ^= 1
			return changed
		}
		for name, test := range map[string]struct {
			stream        []byte
			secret        string
			expectedCount int
			expectedError error
		}{
			"intact":          {stream, "secret", recordCount, errRetired},
			"other secret":    {stream, "other", 0, wire.ErrMalformed},
			"changed prefix":  {flipBit(recordSize + 1), "secret", 1, wire.ErrMalformed},
			"changed block":   {flipBit(2*recordSize - tagSize - 1), "secret", 1, wire.ErrMalformed},
			"repeated record": {slices.Concat(stream[:recordSize], stream), "secret", 1, wire.ErrMalformed},
			"omitted record":  {stream[recordSize:], "secret", 0, wire.ErrMalformed},
			"truncated":       {stream[:2*recordSize-1], "secret", 1, io.EOF},
		} {
			count := 0
			err := readBlocks(bytes.NewReader(test.stream), newTestSeals(test.secret), store, func(blocks []ReceivedBlock) {
				for _, received := range blocks {
					if received.Header.Ticket != uint64(count) || (count%4 != 3) != (received.Block.Checksum == blockstore.ComputeChecksum(content)) {
						t.Errorf("%s, blocks of %d bytes: record %d is %+v", name, blockSize, count, received)
					}
					releaseBlocks(store, outgoingBlock{handle: received.Block.Handle})
					count++
				}
			})
			if count != test.expectedCount || !errors.Is(err, test.expectedError) {
				t.Errorf("%s, blocks of %d bytes: %d records and error %v, expected %d and %v", name, blockSize, count, err, test.expectedCount, test.expectedError)
			}
		}
	}
}

func TestDirectionsHaveTheirOwnKeys(t *testing.T) {
	a, _ := connectMembers(t, newTLSConfig())
	a.mutex.Lock()
	defer a.mutex.Unlock()
	c := a.peers[2].channels[blockChannel].current
	if !c.isSealed || bytes.Equal(c.inputSeals.secret, c.blocks.seals.secret) {
		t.Errorf("isSealed is %t, expected a sealed connection with two secrets", c.isSealed)
	}
}

func TestPeerWithoutSealsGetsTLSRecords(t *testing.T) {
	tlsConfig := newTLSConfig()
	m := startMember(t, 1, tlsConfig)
	conn, err := tls.Dial("tcp", m.member.Address, tlsConfig)
	requireNoError(t, err)
	defer conn.Close()
	requireNoError(t, writeHello(conn, hello{From: wire.Member{ID: 2, Kind: wire.KindNode}, To: 1, Kind: blockChannel}))
	_, err = readHello(conn)
	requireNoError(t, err)
	content := generateBytes(testBlockSize)
	_, err = conn.Write(append(appendBlockPrefix([]byte{0}, &wire.BlockHeader{Checksum: blockstore.ComputeChecksum(content)}, recordBlock), content...))
	requireNoError(t, err)
	m.expectBlock(t, 0)
	m.sendNewBlock(t, 2, 1)
	m.Disconnect(2)
	if err := readBlocks(conn, nil, m.store, func(blocks []ReceivedBlock) { m.blocks <- blocks[0] }); !errors.Is(err, errRetired) {
		t.Fatalf("the connection ended with %v, expected its close record", err)
	}
	m.expectBlock(t, 1)
}
