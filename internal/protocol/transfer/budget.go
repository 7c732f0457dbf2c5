// Package transfer schedules the traffic between nodes within the link budget. It knows
// sessions only by their UIDs.
//
// A receiver requests ranges of logs and blocks, so both ends can pace them. Each
// direction has one token bucket and one priority queue: a Fetcher for what the node
// receives, and a Server for what it sends. Frames never wait, but are charged to the
// same buckets.
package transfer

import (
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// EthernetPayloadShare is the part of a full Ethernet frame that is not a header.
	EthernetPayloadShare = 1448.0 / 1514
	// payloadShare of the budget is a bucket's rate and capacity together, and so the most
	// that it admits in any second. The rest covers the headers of 1,500-byte packets
	// (4.6%) and TCP's acknowledgements of the opposite direction (up to 2.3%).
	payloadShare = 0.92
	// quantumShare of one second's budget is the unit of a bucket's capacity.
	quantumShare = 0.01
	// MessageOverhead estimates the transport's and TCP/IP's bytes for one frame or block.
	MessageOverhead = 78
	// maxRequestSize and maxRequestBlocks bound the time for which one answer occupies a
	// connection and a processor.
	maxRequestSize   = 512 << 10
	maxRequestBlocks = 128
	// A request for an input's blocks may take inputRequestDuration of the budget, if that is more. Two such
	// requests cover the time in which a large block is encrypted, sent and decrypted. See journal/block-copies.md.
	inputRequestDuration = 2 * time.Millisecond
	// minPacingDelay batches paced writes, which cost more when small.
	minPacingDelay = 2 * time.Millisecond
)

// Budget holds the sizes that follow from the link budget of one direction.
type Budget struct {
	// Rate is the sustained number of bytes a second. It is not positive if a block is
	// too large for the budget.
	Rate float64
	// BlockBytes is the traffic of one block.
	BlockBytes int
	// RequestBytes is the size of the largest request for blocks, and PushBytes that of the largest
	// part of a log that is sent without one.
	RequestBytes, PushBytes int

	// fullRequestBytes is RequestBytes without the limit that small blocks impose.
	fullRequestBytes int
	// inputRequestBytes is RequestBytes for wire.TransferInput.
	inputRequestBytes int
	// floors[p] is the balance that a transfer of priority p must leave to higher ones.
	// The lowest floor is left to frames.
	floors   [wire.TransferPriorityCount]float64
	capacity float64
}

// NewBudget divides a budget of limit bytes a second.
func NewBudget(limit float64, blockSize int) Budget {
	quantum := limit * quantumShare
	b := Budget{BlockBytes: blockSize + wire.BlockHeaderSize + MessageOverhead}
	b.fullRequestBytes = max(min(int(quantum/2), maxRequestSize), b.BlockBytes)
	b.RequestBytes = min(b.fullRequestBytes, maxRequestBlocks*b.BlockBytes)
	b.inputRequestBytes = min(max(int(limit*inputRequestDuration.Seconds()), b.RequestBytes), maxRequestBlocks*b.BlockBytes)
	b.PushBytes = max(int(min(quantum, maxRequestSize)/64), 512)
	step := max(quantum, float64(b.BlockBytes))
	b.floors = [...]float64{
		wire.TransferTail: quantum, wire.TransferLive: quantum, wire.TransferLog: quantum,
		wire.TransferInput: quantum + step, wire.TransferRepair: quantum + step,
		wire.TransferStandby: quantum + 2*step,
	}
	b.capacity = 2*quantum + 3*step
	b.Rate = payloadShare*limit - b.capacity
	return b
}

// getRequestBytes returns the size of the largest request of priority. wire.TransferLog has no
// blocks, and with their limit a long input would take dozens of round trips.
func (b *Budget) getRequestBytes(priority wire.TransferPriority) int {
	switch priority {
	case wire.TransferLog:
		return b.fullRequestBytes
	case wire.TransferInput:
		return b.inputRequestBytes
	default:
		return b.RequestBytes
	}
}

// getClass returns the highest of the priorities that take turns with priority. Admission
// bounds neither inputs nor the blocks that follow short turns, so under a strict order they
// could stop repair and logs indefinitely.
func getClass(priority wire.TransferPriority) wire.TransferPriority {
	switch priority {
	case wire.TransferLog:
		return wire.TransferLive
	case wire.TransferRepair:
		return wire.TransferInput
	default:
		return priority
	}
}

// bucket is a token bucket that frames may overdraw.
type bucket struct {
	budget    Budget
	balance   float64
	updatedAt clock.Monotonic
}

func (b *bucket) getBalance(now clock.Monotonic) float64 {
	return min(b.balance+b.getRate()*now.Sub(b.updatedAt).Seconds(), b.budget.capacity)
}

func (b *bucket) getRate() float64 { return max(b.budget.Rate, b.budget.floors[0]) }

// ChargeMessage counts a frame or a block of byteCount bytes.
func (b *bucket) ChargeMessage(now clock.Monotonic, byteCount int) {
	b.balance = b.getBalance(now) - float64(byteCount+MessageOverhead)
	b.updatedAt = now
}

// IsCongested reports whether frames have used half of what transfers leave to them.
// Whatever causes frames should then wait.
func (b *bucket) IsCongested(now clock.Monotonic) bool {
	return b.getBalance(now) < b.budget.floors[0]/2
}

// getRefillTime returns when the bucket will have gained missingBytes.
func (b *bucket) getRefillTime(now clock.Monotonic, missingBytes float64) clock.Monotonic {
	return now.Add(max(time.Duration(missingBytes/b.getRate()*float64(time.Second)), minPacingDelay))
}
