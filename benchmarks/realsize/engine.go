package main

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"sync"
	"time"
	"unsafe"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/sys/unix"

	"github.com/caldera-inference/tandem/internal/node/blockstore"
)

// The engine has the cache of Llama-3.1-8B in bfloat16.
const (
	model          = "device"
	tokensPerBlock = 16
	blockSize      = 2 << 20
	stagingSize    = 512 << 20
	stepDuration   = 5 * time.Millisecond
	// collapseAdvice is Linux's MADV_COLLAPSE.
	collapseAdvice = 25
	// The inherited descriptors of engine/remote/README.md.
	socketDescriptor, stagingDescriptor, blockMemoryDescriptor = 3, 4, 5
)

// request has the fields of the node's messages that the engine uses.
type request struct {
	Type            string `cbor:"type"`
	ID              uint64 `cbor:"id"`
	Text            string `cbor:"text"`
	Tokens          []byte `cbor:"tokens"`
	Limit           int    `cbor:"limit"`
	RestorePosition int    `cbor:"restore_position"`
	ObjectCount     int    `cbor:"object_count"`
}

type fields = map[string]any

type sequence struct {
	length, limit, computedLength, blockCount int
}

// deviceEngine plays a GPU that copies by DMA: it takes time to prefill, and touches no block.
type deviceEngine struct {
	socket      *os.File
	prefillRate float64

	mutex     sync.Mutex
	sequences map[uint64]*sequence
	// The staging memory is a ring of blocks, of which usedCount precede nextSlot.
	nextSlot, usedCount int
}

// pinMemory makes a file resident in huge pages, as an engine on a GPU does.
func pinMemory(descriptor int) error {
	var status unix.Stat_t
	if err := unix.Fstat(descriptor, &status); err != nil {
		return err
	}
	// Any address that is aligned and unused will do.
	address := unsafe.Add(nil, descriptor<<42)
	if _, err := unix.MmapPtr(descriptor, 0, address, uintptr(status.Size), unix.PROT_READ, unix.MAP_SHARED); err != nil {
		return err
	}
	memory := unsafe.Slice((*byte)(address), status.Size)
	blockstore.RunInParallel(len(memory)/blockSize, blockSize, func(index int) {
		page := memory[index*blockSize:][:blockSize]
		blockstore.ComputeChecksum(page[:1])
		_ = unix.Madvise(page, collapseAdvice) // Small pages are only slower.
	})
	return nil
}

func runEngine(prefillRate float64, pinsMemory bool) error {
	err := errors.Join(unix.Ftruncate(stagingDescriptor, stagingSize), pinMemory(stagingDescriptor))
	if err == nil && pinsMemory {
		err = pinMemory(blockMemoryDescriptor)
	}
	if err != nil {
		return err
	}
	e := &deviceEngine{socket: os.NewFile(socketDescriptor, "socket"), prefillRate: prefillRate, sequences: map[uint64]*sequence{}}
	e.sendMessage(fields{"type": "hello", "version": 2, "heartbeat_timeout_ms": 2000, "info": fields{
		"models": []string{model}, "fingerprint": model, "pins_memory": pinsMemory, "progress_timeout_ms": 30_000, "prefill_rate": prefillRate,
		"groups": []fields{{"tokens_per_object": tokensPerBlock, "object_size": blockSize}},
	}})
	go func() {
		for range time.Tick(stepDuration) {
			e.runStep()
		}
	}()
	for reader := bufio.NewReader(e.socket); ; {
		var size uint32
		if binary.Read(reader, binary.LittleEndian, &size) != nil {
			return nil //nolint:nilerr // The node is gone.
		}
		var r request
		if err := cbor.NewDecoder(io.LimitReader(reader, int64(size))).Decode(&r); err != nil {
			return err
		}
		e.handleRequest(r)
	}
}

func (e *deviceEngine) sendMessage(message fields) {
	body, _ := cbor.Marshal(message)                                                                 // All fields are encodable.
	_, _ = e.socket.Write(append(binary.LittleEndian.AppendUint32(nil, uint32(len(body))), body...)) // The reader notices a closed socket.
}

func (e *deviceEngine) handleRequest(r request) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	switch s := e.sequences[r.ID]; {
	case r.Type == "render":
		e.sendMessage(fields{"type": "rendered", "id": r.ID, "tokens": []byte(r.Text[:len(r.Text)/4*4])})
	case r.Type == "start":
		e.sequences[r.ID] = &sequence{length: len(r.Tokens) / 4, limit: r.Limit, computedLength: r.RestorePosition, blockCount: r.RestorePosition / tokensPerBlock}
	case r.Type == "write_done":
		e.usedCount -= r.ObjectCount
	case r.Type == "allow" && s != nil:
		s.limit = r.Limit
	case r.Type == "close" && s != nil:
		delete(e.sequences, r.ID)
		e.sendMessage(fields{"type": "closed", "id": r.ID})
	}
}

// runStep computes no further ahead than the staging memory can export.
func (e *deviceEngine) runStep() {
	const slotCount = stagingSize / blockSize
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.sendMessage(fields{"type": "heartbeat"})
	for id, s := range e.sequences {
		exportableLength := (s.blockCount + slotCount - e.usedCount) * tokensPerBlock
		if s.computedLength == s.length && s.length < s.limit {
			s.length++
			e.sendMessage(fields{"type": "token", "id": id, "token": s.length, "text": "a"})
		}
		s.computedLength = max(min(s.length, s.computedLength+int(e.prefillRate*stepDuration.Seconds()), exportableLength), s.computedLength)
		for s.blockCount < s.computedLength/tokensPerBlock && e.usedCount < slotCount {
			count := min(s.computedLength/tokensPerBlock-s.blockCount, slotCount-e.nextSlot, slotCount-e.usedCount)
			e.sendMessage(fields{"type": "write", "id": id, "object_index": s.blockCount, "object_count": count, "offset": e.nextSlot * blockSize})
			s.blockCount, e.nextSlot, e.usedCount = s.blockCount+count, (e.nextSlot+count)%slotCount, e.usedCount+count
		}
	}
}
