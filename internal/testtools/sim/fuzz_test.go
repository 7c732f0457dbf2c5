package sim

import (
	"maps"
	"math"
	"reflect"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/gateway/router"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// maxAllocatedBytes is over ten times what a run allocates without tampering.
const maxAllocatedBytes = 512 << 20

// uncheckedClient runs one turn after another and accepts any answer.
type uncheckedClient struct {
	world *world
	key   string
}

func (c uncheckedClient) sendRequest(operation wire.Operation, after uint64) {
	w := c.world
	g, request := drawElement(w, w.gateways...), w.generateTurn(operation, c.key, after)
	request.Metadata = make([]byte, min(w.maxPadding, 8<<10)) // enough for a Fetch
	g.scheduleInput(w.drawOffset(200*time.Millisecond), localSource, func(now clock.Monotonic) { g.Start(now, request, c) })
}

func (c uncheckedClient) HandleEvent(id uint64, entry *wire.Entry) {
	if entry.Kind == wire.EntryDone && c.world.drawBool(0.7) {
		c.sendRequest(wire.OperationTurn, id)
	}
}
func (uncheckedClient) HandleReply(*wire.Reply)       {}
func (uncheckedClient) HandleError(wire.Code, string) {}
func (uncheckedClient) HandleBacklog(router.Backlog)  {}

// runTampered runs a cluster with faults, in which alter replaces some frames and
// some block headers get an extreme value.
func runTampered(t *testing.T, seed uint64, alter func(w *world, frame []byte) []byte) {
	w := newWorld(seed, nil)
	w.mode = modeMultiple
	if seed%4 == 3 {
		w.forwarderCount = 2
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	result := w.execute(func() {
		w.startCluster()
		w.network.alterFrame = func(frame []byte) []byte {
			if !wire.IsBundle(frame) {
				return alter(w, frame)
			}
			altered := wire.BeginBundle(nil, 0)
			for envelope := range listEnvelopes(0, 0, frame) {
				if !envelope.IsRefusal && envelope.Source == 0 { // A forwarded frame is already altered.
					envelope.Frame = alter(w, envelope.Frame)
				}
				altered = envelope.Encode(altered, 0, 0)
			}
			return altered
		}
		w.network.alterHeader = func(header *wire.BlockHeader) { w.alterSometimes(header, 0.02) }
		for _, key := range []string{"a", "b", "c", "d"} {
			client := uncheckedClient{w, key}
			client.sendRequest(wire.OperationCreate, 0)
			for range 4 {
				w.scheduleEvent(w.drawOffset(w.activeDuration), func() { client.sendRequest(wire.Operation(w.drawInt(1, int(wire.OperationCount))), 0) })
			}
		}
		w.scheduleFaults()
		w.runFor(w.activeDuration + time.Second)
	})
	runtime.ReadMemStats(&after)
	if result.Violation != nil {
		t.Fatal(result.Violation)
	}
	if allocated := after.TotalAlloc - before.TotalAlloc; allocated > maxAllocatedBytes {
		t.Fatalf("run allocated %d bytes, expected at most %d", allocated, maxAllocatedBytes)
	}
}

func (w *world) alterSometimes(pointer any, probability float64) {
	for isAltered := w.drawBool(probability); isAltered; isAltered = w.drawBool(0.3) {
		w.alterValue(reflect.ValueOf(pointer).Elem())
	}
}

// alterValue sets one field of value to an adjacent value, a limit or a member's ID.
func (w *world) alterValue(value reflect.Value) {
	drawNumber := func(old uint64) uint64 {
		member := uint64(drawElement(w, slices.Sorted(maps.Keys(w.processes))...))
		return drawElement(w, 0, 1, old+1, old-1, old+16, old*2, member, w.random.Uint64(),
			math.MaxInt32, math.MaxUint32, math.MaxInt64, math.MaxInt64+1, math.MaxUint64)
	}
	switch {
	case value.Kind() == reflect.Struct:
		w.alterValue(value.Field(w.random.IntN(value.NumField())))
	case value.Kind() == reflect.Pointer:
		return // No pointer is encoded.
	case value.Kind() == reflect.Bool:
		value.SetBool(!value.Bool())
	case value.Kind() == reflect.String:
		value.SetString(string(drawElement(w, "", "a", wire.CodeRetry, wire.CodeSessionDeleted, wire.CodeSessionLost, wire.CodeNoCapacity)))
	case value.CanUint():
		value.SetUint(drawNumber(value.Uint()))
	case value.CanInt():
		value.SetInt(int64(drawNumber(uint64(value.Int()))))
	case value.Kind() == reflect.Array || (value.Len() > 0 && w.drawBool(0.6)):
		w.alterValue(value.Index(drawElement(w, w.random.IntN(value.Len()), w.random.IntN(min(value.Len(), 16)))))
	default:
		length := w.drawInt(0, value.Len()+3)
		resized := reflect.MakeSlice(value.Type(), length, length)
		reflect.Copy(resized, value)
		value.Set(resized)
	}
}

// FuzzMessages sends live nodes and gateways well-formed messages with invalid
// values, and messages that were meant for another member or an earlier time.
func FuzzMessages(f *testing.F) {
	for seed := range getSeedCount() / 10 {
		f.Add(*firstSeed + seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		var reader wire.FrameReader
		var earlier [][]byte
		runTampered(t, seed, func(w *world, frame []byte) []byte {
			header, err := reader.ReadHeader(frame)
			requireNoError(err)
			w.alterSometimes(&header, 0.002)
			altered := header.Encode(nil)
			w.visitMessages(&reader, frame, func(message wire.Message) {
				probability := 0.1
				switch message.(type) {
				case *wire.Append, *wire.Ack, *wire.Events:
					probability = 0.01
				}
				if w.alterSometimes(message, probability); w.drawBool(3 * probability) {
					earlier = append(earlier, wire.EncodeMessage(nil, message))
				}
				altered = wire.EncodeMessage(altered, message)
			})
			if len(earlier) > 0 && w.drawBool(0.05) {
				altered = append(altered, drawElement(w, earlier...)...)
			}
			return altered
		})
	})
}

// FuzzFrames sends live nodes and gateways arbitrary bytes, after the messages of
// a valid frame and in place of one.
func FuzzFrames(f *testing.F) {
	f.Add(uint8(0), []byte{0xff})
	f.Add(uint8(1), wire.EncodeMessage(nil, &wire.Fetch{Count: math.MaxInt32, Ticket: math.MaxUint64}))
	f.Add(uint8(2), wire.EncodeMessage(nil, &wire.Request{Operation: wire.OperationCreate, Key: "a", Model: "fake", MaxTokens: 1}))
	f.Add(uint8(3), wire.EncodeMessage(nil, &wire.Fence{Key: "a", Record: wire.Record{UID: 1, Epoch: 9}}))
	f.Add(uint8(4), wire.EncodeMessage(nil, &wire.Chunk{UID: 1, Offset: math.MaxInt32, Data: []byte{1}}))
	f.Add(uint8(5), wire.EncodeMessage(nil, &wire.DirectoryAnswer{ID: 1}))
	f.Add(uint8(6), []byte{0xf0, 2, 0xff, 0xff}) // a message of a later protocol version
	f.Fuzz(func(t *testing.T, seed uint8, data []byte) {
		runTampered(t, uint64(seed), func(w *world, frame []byte) []byte {
			if w.drawBool(0.99) {
				return frame
			}
			return drawElement(w, append(frame, data...), data)
		})
	})
}
