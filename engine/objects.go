package engine

import "github.com/caldera-inference/tandem/engine/cachelayout"

// Objects is the memory of one sequence, by the objects of Info.Groups. The node owns it. It stores an object as
// segments of Info.BlockSize bytes, of which the last may be shorter. No method may run concurrently with
// another, with one of Blocks, or with the emission of one of the sequence's events.
type Objects interface {
	// GetObject returns the segments of an object, which the engine must not modify. The object is either in
	// one of Blocks, or in the snapshot at Sequence.RestorePosition. The latter is valid only until the
	// sequence's next EventToken.
	GetObject(object cachelayout.Object) [][]byte
	// AddObject adds an object with undefined content, and returns its segments. The engine must fill them
	// before the sequence's next event. The result is empty if no restore point needs the object, or if its index
	// is not above all earlier ones of its group. A group with cachelayout.RetainAll may have no gap, and
	// Blocks.Append adds a whole block of such objects.
	AddObject(object cachelayout.Object) ([][]byte, error)
	// HoldSnapshots lets the engine fill a snapshot's objects during further events of the sequence, other than
	// EventClosed. No event publishes a snapshot until release has been called, which any goroutine may do.
	HoldSnapshots() (release func())
	// SelectLatest returns the latest restore point that events have published, and makes GetObject read its
	// snapshot. It is for an engine that has evicted the sequence from its cache.
	SelectLatest() (position int)
}

// BlockMemory is memory that an engine shares with the node, which stores all its blocks there.
type BlockMemory struct {
	// Bytes is a writable mapping of a file. It is empty if the engine shares none.
	Bytes []byte
	// IsPinned reports that a device refers to the pages, so the node must never free them.
	IsPinned bool
}

// GetBlockMemory returns the result of instance's method GetBlockMemory, if it has one.
// An Engine that wraps another must forward that method.
func GetBlockMemory(instance Engine) BlockMemory {
	if sharer, isSharer := instance.(interface{ GetBlockMemory() BlockMemory }); isSharer {
		return sharer.GetBlockMemory()
	}
	return BlockMemory{}
}
