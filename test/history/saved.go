package history

import (
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// content identifies an event: a token, or doneContent.
type content int64

const doneContent content = -1

func getContent(entry *wire.Entry) content {
	if entry.Kind == wire.EntryDone {
		return doneContent
	}
	return content(entry.Token)
}

// listContents returns the events among the encoded entries.
func listContents(entries []byte) (contents []content) {
	for _, entry := range DecodeEntries(entries) {
		if entry.IsEvent() {
			contents = append(contents, getContent(&entry))
		}
	}
	return contents
}

// buddyLog is what one recorded buddy was sent in one epoch.
type buddyLog struct {
	data   []byte // in bytes
	events []content
	// checkedBlocks counts the blocks that precede the epoch or have been compared
	// with the forwarded blocks.
	blockCount, checkedBlocks int
	preparedEvents            int
	appends                   map[uint64]appendEnd
	acknowledgedEvents        int
}

// appendEnd is what the acknowledgement of one append covers.
type appendEnd struct{ eventCount, requiredBlocks int }

// extend applies entries that start at offset, unless they follow a gap.
func (l *buddyLog) extend(offset int, entries []byte) {
	if offset > len(l.data) || offset+len(entries) <= len(l.data) {
		return
	}
	for _, entry := range DecodeEntries(entries[len(l.data)-offset:]) {
		if entry.IsEvent() {
			l.events = append(l.events, getContent(&entry))
		} else if entry.Kind == wire.EntryBlock {
			l.blockCount++
		}
	}
	l.data = append(l.data, entries[len(l.data)-offset:]...)
}

type buddyKey struct {
	epochKey
	buddy wire.MemberID
}

type attemptKey struct {
	uid      wire.UID
	proposer wire.MemberID
	attempt  uint64
}

type blockKey struct {
	uid    wire.UID
	holder wire.MemberID
	index  int
}

// logReplay reconstructs the buddies' logs from the messages.
type logReplay struct {
	*checker
	attempts   map[attemptKey]*Record
	logs       map[buddyKey]*buddyLog
	blockTimes map[blockKey]time.Duration
	// releasedCounts is the highest event ID that each epoch sent to a gateway.
	releasedCounts map[epochKey]int
}

// checkSavedBeforeDelivery checks promise 1: an event leaves its owner only after
// every recorded buddy has acknowledged it, and every later epoch starts with it.
func (c *checker) checkSavedBeforeDelivery() {
	r := logReplay{c, map[attemptKey]*Record{}, map[buddyKey]*buddyLog{}, map[blockKey]time.Duration{}, map[epochKey]int{}}
	for _, record := range c.records {
		r.attempts[attemptKey{record.UID, record.Proposer, record.Attempt}] = record
	}
	for _, block := range slices.Backward(c.Blocks) {
		if !block.Corrupted {
			r.blockTimes[blockKey{block.Header.UID, block.To, int(block.Header.Index)}] = block.Time
		}
	}
	for index := range c.Messages {
		r.applyMessage(&c.Messages[index])
	}
	for key, log := range r.logs {
		for epoch := range key.epoch {
			if count := r.releasedCounts[epochKey{key.uid, epoch}]; count > log.preparedEvents {
				c.reportf(c.records[key.epochKey].SessionID, "epoch %d released %d events, but epoch %d starts with %d", epoch, count, key.epoch, log.preparedEvents)
			}
		}
	}
	c.checkEventSources("any node", func(*Message) bool { return true })
}

func (r *logReplay) applyMessage(message *Message) {
	switch body := message.Body.(type) {
	case *wire.Prepare:
		if record := r.attempts[attemptKey{message.UID, message.From, body.Next.Attempt}]; record != nil && !body.Learner {
			r.applyPrepare(record, body)
		}
	case *wire.PrepareReply:
		if record := r.attempts[attemptKey{body.UID, message.To, body.Attempt}]; record != nil && body.Accepted {
			if log := r.logs[buddyKey{epochKey{body.UID, record.Epoch}, message.From}]; log != nil {
				log.acknowledgedEvents = max(log.acknowledgedEvents, log.preparedEvents)
			}
		}
	case *wire.Append:
		if log := r.logs[buddyKey{epochKey{body.UID, body.Epoch}, message.To}]; log != nil {
			log.extend(body.Offset, body.Entries)
			log.appends[body.Index] = appendEnd{len(log.events), body.RequiredBlocks}
		}
	case *wire.Ack:
		if log := r.logs[buddyKey{epochKey{body.UID, body.Epoch}, message.From}]; log != nil {
			log.acknowledgedEvents = max(log.acknowledgedEvents, log.appends[body.Index].eventCount)
			r.checkAcknowledgedBlocks(message, body, log)
		}
	case *wire.Events:
		r.checkRelease(message, body)
	}
}

func (r *logReplay) applyPrepare(record *Record, prepare *wire.Prepare) {
	for _, buddy := range record.Buddies {
		key := buddyKey{epochKey{record.UID, record.Epoch}, buddy}
		if r.logs[key] != nil {
			continue
		}
		log := &buddyLog{appends: map[uint64]appendEnd{}}
		for _, previous := range prepare.Base.Buddies {
			if base := r.logs[buddyKey{epochKey{record.UID, prepare.Base.Epoch}, previous}]; base != nil {
				log.extend(0, base.data[:min(int(prepare.Offset), len(base.data))])
			}
		}
		log.extend(int(prepare.Offset), prepare.Entries)
		log.preparedEvents, log.checkedBlocks = len(log.events), log.blockCount
		if buddy == record.Proposer {
			log.acknowledgedEvents = log.preparedEvents
		}
		r.logs[key] = log
	}
}

// checkAcknowledgedBlocks checks that the buddy had received the blocks that the
// epoch made before the acknowledged tokens.
func (r *logReplay) checkAcknowledgedBlocks(message *Message, ack *wire.Ack, log *buddyLog) {
	for ; log.checkedBlocks < log.appends[ack.Index].requiredBlocks; log.checkedBlocks++ {
		forwardedAt, wasForwarded := r.blockTimes[blockKey{ack.UID, message.From, log.checkedBlocks}]
		if (!wasForwarded || forwardedAt > message.Time) && !r.wasOwner(message.From, ack.UID, ack.Epoch) {
			r.reportf(message.SessionID, "%s acknowledged append %d of epoch %d at %v without block %d",
				r.getName(message.From), ack.Index, ack.Epoch, message.Time, log.checkedBlocks)
		}
	}
}

// wasOwner reports whether member owned an epoch before epoch, in which it may
// have computed blocks that no proxy saw.
func (r *logReplay) wasOwner(member wire.MemberID, uid wire.UID, epoch uint64) bool {
	for earlier := range epoch {
		if record := r.records[epochKey{uid, earlier}]; record != nil && record.Owner == member {
			return true
		}
	}
	return false
}

func (r *logReplay) checkRelease(message *Message, events *wire.Events) {
	key, contents := epochKey{message.UID, events.Epoch}, listContents(events.Entries)
	if r.records[key] == nil || len(contents) == 0 {
		return // checkSingleOwner reports an epoch without a record.
	}
	first := int(events.FirstID) - 1
	end := first + len(contents)
	r.releasedCounts[key] = max(r.releasedCounts[key], end)
	for _, buddy := range r.records[key].Buddies {
		if log := r.logs[buddyKey{key, buddy}]; log == nil || log.acknowledgedEvents < end || !slices.Equal(log.events[first:end], contents) {
			r.reportf(message.SessionID, "%s released events %d to %d of epoch %d at %v, which %s had not acknowledged",
				r.getName(message.From), events.FirstID, end, events.Epoch, message.Time, r.getName(buddy))
		}
	}
}

// checkEventSources checks that every event of a client had reached its gateway in
// a message for which isValid, which sees all messages in order, returned true.
func (c *checker) checkEventSources(description string, isValid func(*Message) bool) {
	if len(c.Messages) == 0 {
		return
	}
	type eventKey struct {
		gateway, sessionID string
		id                 uint64
		content            content
	}
	arrivalTimes := map[eventKey]time.Duration{}
	for index := range c.Messages {
		message := &c.Messages[index]
		if events, isEvents := message.Body.(*wire.Events); isValid(message) && isEvents {
			for offset, content := range listContents(events.Entries) {
				key := eventKey{c.getName(message.To), message.SessionID, events.FirstID + uint64(offset), content}
				if _, hasArrived := arrivalTimes[key]; !hasArrived {
					arrivalTimes[key] = message.Time
				}
			}
		}
	}
	for _, exchange := range c.Exchanges {
		for _, event := range exchange.Events {
			fields := event.parseFields()
			key := eventKey{exchange.Gateway, exchange.Request.SessionID, fields.id, content(fields.Token)}
			if fields.kind == kindDone {
				key.content = doneContent
			}
			if arrivedAt, hasArrived := arrivalTimes[key]; fields.kind != kindError && (!hasArrived || arrivedAt > event.Time) {
				c.reportf(key.sessionID, "%s delivered event %d at %v without having it from %s", key.gateway, key.id, event.Time, description)
				break
			}
		}
	}
}
