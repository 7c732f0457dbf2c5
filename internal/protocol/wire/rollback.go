package wire

import (
	"fmt"
	"strconv"
	"time"
)

// The etcd keys that identify the directory's history. They are the only ones from RollbackKey to HistoryRangeEnd.
const (
	// RollbackKey holds the generation, in hexadecimal. Each restore or rollback starts a higher one.
	RollbackKey = "/tandem/rollback"
	// RestartKey gets a new value, before the coordinators serve clients, whenever their quorum has
	// restarted from its disks. An external etcd lacks it.
	RestartKey = RollbackKey + "/boot"
	// HeadKey gets a random value with each transaction that stores a key. So two histories that
	// have the same value at one revision are the same up to the write of that value.
	HeadKey         = RollbackKey + "/head"
	HistoryRangeEnd = HeadKey + "\x00"
)

// FormatNextGeneration returns the value of RollbackKey that follows the generation previous. It
// includes now, so that two restores of one state differ. A wrong clock only loses that difference.
func FormatNextGeneration(previous uint64, now time.Time) string {
	return fmt.Sprintf("%016x", max(previous+1, uint64(max(now.UnixMilli(), 0))))
}

// ParseGeneration takes the value of RollbackKey.
func ParseGeneration(value []byte) (uint64, error) {
	generation, err := strconv.ParseUint(string(value), 16, 64)
	if err != nil {
		return 0, fmt.Errorf("decode %s: %w", RollbackKey, err)
	}
	return generation, nil
}

// IsLostByReset reports whether a restore or rollback of the directory has ended the session.
// No member proposes that failure, so the owner reports it.
func (r *Record) IsLostByReset() bool { return r.Failure == CodeSessionLost && r.Proposer == 0 }

// KnownSession is a session that a node has known for Age, and whose record has existed.
type KnownSession struct {
	UID UID           `cbor:"1,keyasint,omitempty"`
	Age time.Duration `cbor:"2,keyasint,omitempty"`
}
