package wire

import (
	"encoding/binary"
	"slices"
)

// SnapshotOffers lists the snapshots that an owner can send, the latest first, followed by zeros.
// A snapshot is identified by the number of the context's blocks before its restore point.
type SnapshotOffers [6]int

// SnapshotCopySteps is the resolution in which a follower reports the progress of a copy.
const SnapshotCopySteps = 32

// GetLatest returns the latest snapshot, or 0.
func (o *SnapshotOffers) GetLatest() int { return o[0] }

// Contains reports whether the snapshot after blockCount blocks, which is positive, is offered.
func (o *SnapshotOffers) Contains(blockCount int) bool {
	return slices.Contains(o[:], blockCount)
}

// FindLatest returns the latest snapshot after at most maxBlockCount blocks, or 0.
func (o *SnapshotOffers) FindLatest(maxBlockCount int) int {
	for _, blockCount := range o {
		if blockCount <= maxBlockCount {
			return blockCount
		}
	}
	return 0
}

// encode omits the zeros at the end.
func (o *SnapshotOffers) encode(buffer []byte) []byte {
	for index := 0; index < len(o) && slices.Max(o[index:]) > 0; index++ {
		buffer = appendInt(buffer, o[index])
	}
	return buffer
}

func (o *SnapshotOffers) decode(d *decoder) {
	*o = SnapshotOffers{}
	for index := 0; index < len(o) && len(d.data) > 0; index++ {
		o[index] = d.readInt()
	}
}

// DeriveSnapshotKey returns the key of the block at index of the snapshot that follows the context's block with key k.
func (k BlockKey) DeriveSnapshotKey(index int) BlockKey {
	// CacheSalt.ToggleKey changes only the other half.
	binary.LittleEndian.PutUint64(k[8:], binary.LittleEndian.Uint64(k[8:])^uint64(index+1))
	return k
}

// SnapshotQuery asks a member of the session Donor for a SnapshotList.
type SnapshotQuery struct {
	UID   UID `cbor:"500,keyasint,omitempty"`
	Donor UID `cbor:"501,keyasint,omitempty"`
}

// SnapshotList names the snapshots of a donor for the session with UID, the latest first.
type SnapshotList struct {
	UID       UID               `cbor:"500,keyasint,omitempty"`
	Snapshots []DonatedSnapshot `cbor:"501,keyasint,omitempty"`
}

// DonatedSnapshot follows a context's first BlockCount blocks, of which the last has the BlockHeader.Key Key.
type DonatedSnapshot struct {
	BlockCount int      `cbor:"500,keyasint,omitempty"`
	Key        BlockKey `cbor:"501,keyasint,omitzero"`
}
