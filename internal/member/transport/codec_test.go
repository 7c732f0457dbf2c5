package transport

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"runtime"
	"slices"
	"testing"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

func TestEveryCorruptBitIsDetected(t *testing.T) {
	store := newStore(t, 16, 1)
	for name, test := range map[string]struct {
		record []byte
		read   func(io.Reader) error
	}{
		"frame": {appendFrame(nil, []byte("content")), func(stream io.Reader) error {
			return readFrames(stream, func([][]byte) { t.Error("delivered a corrupt frame") })
		}},
		"block header": {appendBlockPrefix(nil, &wire.BlockHeader{UID: 1}, recordHeaderOnly), func(stream io.Reader) error {
			return readBlocks(stream, nil, store, func([]ReceivedBlock) { t.Error("delivered a corrupt header") })
		}},
	} {
		for bit := range 8 * len(test.record) {
			corrupt := bytes.Clone(test.record)
			corrupt[bit/8] ^= 1 << (bit % 8)
			if err := test.read(bytes.NewReader(corrupt)); !errors.Is(err, wire.ErrMalformed) {
				t.Errorf("%s with bit %d inverted: error %v, expected ErrMalformed", name, bit, err)
			}
		}
	}
}

func TestAnnouncedFrameSizeAllocatesNothing(t *testing.T) {
	for size, expected := range map[uint32]error{wire.MaxFrameSize: io.EOF, wire.MaxFrameSize + 1: wire.ErrMalformed} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		err := readFrames(bytes.NewReader(appendFramePrefix(nil, size, 0)), nil)
		runtime.ReadMemStats(&after)
		if allocated := after.TotalAlloc - before.TotalAlloc; !errors.Is(err, expected) || allocated > 1<<20 {
			t.Errorf("size %d: error %v after allocating %d bytes, expected %v", size, err, allocated, expected)
		}
	}
}

func TestBacklogIsDeliveredInBatches(t *testing.T) {
	const frameCount = 100
	var stream []byte
	var expected, actual [][]byte
	for index := range frameCount {
		size := 1000
		if index == frameCount/2 {
			size = 2 * frameReadBufferSize
		}
		expected = append(expected, bytes.Repeat([]byte{byte(index)}, size))
		stream = appendFrame(stream, expected[index])
	}
	batchCount := 0
	err := readFrames(bytes.NewReader(appendFramePrefix(stream, closeRecordSize, 0)), func(frames [][]byte) {
		batchCount++
		for _, frame := range frames {
			actual = append(actual, bytes.Clone(frame))
		}
	})
	if !errors.Is(err, errRetired) || !slices.EqualFunc(actual, expected, bytes.Equal) || batchCount > frameCount/10 {
		t.Errorf("got %d frames in %d batches and error %v, expected the %d sent in at most %d", len(actual), batchCount, err, frameCount, frameCount/10)
	}
}

func encodeBlock(sequence uint64) []byte {
	return append(appendBlockPrefix(nil, &wire.BlockHeader{Ticket: sequence}, recordBlock), "sixteen bytes..."...)
}

func TestFullStoreDeliversHeadersOnly(t *testing.T) {
	store := newStore(t, 16, 1)
	var received []ReceivedBlock
	stream := bytes.NewReader(bytes.Join([][]byte{encodeBlock(0), encodeBlock(1), encodeBlock(2)}, nil))
	err := readBlocks(stream, nil, store, func(blocks []ReceivedBlock) { received = append(received, blocks...) })
	if !errors.Is(err, io.EOF) || len(received) != 3 || received[2] != (ReceivedBlock{Header: wire.BlockHeader{Ticket: 2}}) {
		t.Fatalf("received %+v and error %v, expected one block and two headers", received, err)
	}
	store.Release(received[0].Block.Handle)
}

func TestFullQueueReleasesBlocks(t *testing.T) {
	store := newStore(t, 16, 1)
	handle, err := store.Allocate()
	requireNoError(t, err)
	queue := appendBounded(store, make([]outgoingBlock, maxQueueLength-1), outgoingBlock{}, outgoingBlock{handle: handle})
	if len(queue) != maxQueueLength || store.CountReferenced() != 0 {
		t.Errorf("queue has length %d and %d blocks are referenced, expected %d and 0", len(queue), store.CountReferenced(), maxQueueLength)
	}
}

func FuzzReadFrames(f *testing.F) {
	f.Add(appendFrame(appendFrame(nil, []byte("small")), make([]byte, frameReadBufferSize+1)))
	f.Add(appendFramePrefix(nil, closeRecordSize, 0))
	f.Fuzz(func(t *testing.T, data []byte) {
		var encoded []byte
		_ = readFrames(bytes.NewReader(data), func(frames [][]byte) {
			for _, frame := range frames {
				encoded = appendFrame(encoded, frame)
			}
		})
		if !bytes.HasPrefix(data, encoded) {
			t.Errorf("delivered frames encode to %x, which is not a prefix of the input", encoded)
		}
	})
}

func FuzzReadBlocks(f *testing.F) {
	f.Add(appendBlockPrefix(encodeBlock(1), &wire.BlockHeader{}, recordClose))
	f.Add(encodeBlock(1)[:BlockOverhead+3])
	f.Fuzz(func(t *testing.T, data []byte) {
		store := newStore(t, 16, len(data)+1)
		var encoded []byte
		_ = readBlocks(bytes.NewReader(data), nil, store, func(blocks []ReceivedBlock) {
			for _, received := range blocks {
				if handle := received.Block.Handle; handle == 0 {
					encoded = appendBlockPrefix(encoded, &received.Header, recordHeaderOnly)
				} else {
					encoded = append(appendBlockPrefix(encoded, &received.Header, recordBlock), store.GetBytes(handle)...)
					store.Release(handle)
				}
			}
		})
		if !bytes.HasPrefix(data, encoded) {
			t.Errorf("delivered blocks encode to %x, which is not a prefix of the input", encoded)
		}
	})
}

func FuzzReadHello(f *testing.F) {
	f.Add(encodeHello(f, hello{From: wire.Member{ID: 1, Name: "node-0", Models: []string{"fake"}}, To: 2, Kind: blockChannel}))
	f.Add(encodeHello(f, hello{From: wire.Member{ID: 1}, Kind: channelCount}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if len(data) > helloPrefixSize { // A valid checksum lets mutations reach the body's decoder.
			data = bytes.Clone(data)
			binary.LittleEndian.PutUint32(data[12:], crc32.Checksum(data[helloPrefixSize:], castagnoli))
		}
		if message, err := readHello(bytes.NewReader(data)); err == nil && (message.From.ID == 0 || message.Kind >= channelCount) {
			t.Errorf("accepted hello %+v", message)
		}
	})
}
