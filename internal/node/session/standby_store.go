package session

import (
	"maps"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// standbyLease is how long a standby keeps a log of which it hears nothing.
	standbyLease = 30 * time.Second
	// releasedLease gives the next epoch's owner time to renew a released log.
	releasedLease = 2 * time.Second
	// standbyLogOverhead is charged for each log, which bounds their number.
	standbyLogOverhead = 256
)

// standbyStore holds the logs of which the node is a standby. They are only a
// cache: the loss of one makes a failover send the whole log.
type standbyStore struct {
	logs      map[wire.UID]*standbyLog
	byteCount int
}

// standbyLog is a saved prefix of a session's log.
type standbyLog struct {
	data []byte
	// epoch is the highest whose owner has sent a message about the log.
	epoch      uint64
	expiresAt  wire.Instant // run time
	isReleased bool
}

// getLog adds an empty, released log if there is none.
func (s *standbyStore) getLog(uid wire.UID) *standbyLog {
	if s.logs[uid] == nil {
		s.logs[uid], s.byteCount = &standbyLog{isReleased: true}, s.byteCount+standbyLogOverhead
	}
	return s.logs[uid]
}

func (h *Host) handleStandbyAppend(from *peer, message *wire.StandbyAppend) {
	store := &h.standbyStore
	stored, ack := store.logs[message.UID], wire.StandbyAck{UID: message.UID, Epoch: message.Epoch}
	isFull := int64(store.byteCount+len(message.Entries)) > max(h.config.MemoryBytes, wire.MaxLogSize)
	switch {
	case stored != nil && stored.epoch > message.Epoch:
		return
	case stored == nil && (isFull || h.isDraining()) || isFull && len(message.Entries) > 0:
		ack.Refused = true
		from.Send(&ack)
		return
	}
	stored = store.getLog(message.UID)
	stored.epoch, stored.expiresAt, stored.isReleased = message.Epoch, h.getRunTime()+standbyLease, false
	overlap := len(stored.data) - int(message.Offset)
	if ack.HasGap = overlap < 0; !ack.HasGap && overlap < len(message.Entries) {
		stored.data = append(stored.data, message.Entries[overlap:]...)
		store.byteCount += len(message.Entries) - overlap
	}
	ack.Length = uint32(len(stored.data))
	from.Send(&ack)
}

func (h *Host) handleStandbyRelease(release *wire.StandbyRelease) {
	if stored := h.standbyStore.logs[release.UID]; stored != nil && stored.epoch <= release.Epoch {
		stored.expiresAt, stored.isReleased = h.getRunTime()+releasedLease, true
	}
}

// retainLog keeps the saved part of a large log as long as its blocks, after the node
// has lost its role. The next owner then needs no other standby.
func (h *Host) retainLog(previous *replica) {
	length := previous.getSavedLength()
	if length <= h.budget.tailSize {
		return
	}
	if stored := h.standbyStore.getLog(previous.uid); len(stored.data) < length {
		h.standbyStore.byteCount += length - len(stored.data)
		stored.data = previous.log.data[:length:length]
		stored.expiresAt = max(stored.expiresAt, h.getRunTime()+retentionDuration)
	}
}

// tickStandbyStore frees the expired logs. Those in use delay the end of a drain.
func (h *Host) tickStandbyStore() {
	store, runTime := &h.standbyStore, h.getRunTime()
	maps.DeleteFunc(store.logs, func(_ wire.UID, stored *standbyLog) bool {
		if runTime >= stored.expiresAt {
			store.byteCount -= len(stored.data) + standbyLogOverhead
			return true
		}
		if !stored.isReleased && !h.isLeaving() {
			h.usedAt = runTime
		}
		return false
	})
}

// findLogPrefix returns the bytes that precede prepare's, and whether the node has them.
func (h *Host) findLogPrefix(r *replica, prepare *wire.Prepare) ([]byte, bool) {
	var data []byte
	length := int(prepare.Offset)
	if r.log != nil {
		data = r.log.data
	}
	// A member's offset may lie beyond the saved bytes, where a later epoch can differ.
	if stored := h.standbyStore.logs[r.uid]; len(data) < length && stored != nil && !prepare.Base.HasMember(h.self) {
		data = stored.data
	}
	if len(data) < length {
		return nil, false
	}
	return data[:length:length], true
}
