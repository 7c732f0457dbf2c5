package history

import (
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// followerKey names a node that an owner sends appends to in one epoch.
type followerKey struct {
	epochKey
	follower wire.MemberID
}

// followerState is what one follower was sent, and has acknowledged, in one epoch.
type followerState struct {
	// receivedLength is the length of the follower's log in the epoch, without pendingWrites.
	receivedLength int
	pendingWrites  []logWrite
	// appendLengths maps the index of each append to the length of the log.
	appendLengths      map[uint64]int
	acknowledgedLength int
	// hasReportedAbsence is set once the follower has said that it lacks older blocks.
	hasReportedAbsence bool
	// lagTokens is its highest wire.Ack.LagTokens.
	lagTokens int
	// checkedBlocks counts the blocks that checkBlockLag need not look at again.
	checkedBlocks int
}

// logReplay reconstructs the nodes' logs from the messages.
type logReplay struct {
	*checker
	logs       map[memberKey]*replicaLog
	followers  map[followerKey]*followerState
	blockTimes map[blockKey]time.Duration
	// prepares holds the Prepare that started each epoch, and startLengths the length of
	// the log at its first append.
	prepares     map[epochKey]*wire.Prepare
	startLengths map[epochKey]int
	// released holds the events that any epoch sent to a gateway, and releasedLengths the
	// end in the log of the last one that each epoch sent.
	released        map[wire.UID][]content
	releasedLengths map[epochKey]int
}

// checkSavedBeforeDelivery checks promise 1: an event leaves its owner only after
// every recorded voter has acknowledged it, and every later epoch starts with it.
func (c *checker) checkSavedBeforeDelivery() {
	r := logReplay{
		checker: c, logs: map[memberKey]*replicaLog{}, followers: map[followerKey]*followerState{}, blockTimes: c.indexBlockTimes(),
		prepares: map[epochKey]*wire.Prepare{}, startLengths: map[epochKey]int{},
		released: map[wire.UID][]content{}, releasedLengths: map[epochKey]int{},
	}
	for index := range c.Messages {
		r.applyMessage(&c.Messages[index])
	}
	for key, prepare := range r.prepares {
		r.checkEpochStart(key, prepare)
	}
	c.checkEventSources("any node", func(*Message) bool { return true })
}

func (r *logReplay) getLog(uid wire.UID, node wire.MemberID) *replicaLog {
	key := memberKey{uid, node}
	if r.logs[key] == nil {
		r.logs[key] = new(replicaLog)
	}
	return r.logs[key]
}

func (r *logReplay) getFollower(epoch epochKey, node wire.MemberID) *followerState {
	key := followerKey{epoch, node}
	if r.followers[key] == nil {
		r.followers[key] = &followerState{appendLengths: map[uint64]int{}}
	}
	return r.followers[key]
}

// copyBytes notes that both ends of message have data at offset in the log of epoch.
func (r *logReplay) copyBytes(message *Message, epoch uint64, offset int, data []byte) {
	for _, node := range []wire.MemberID{message.From, message.To} {
		r.getLog(message.UID, node).writeAt(epoch, offset, data)
		follower := r.getFollower(epochKey{message.UID, epoch}, node)
		follower.pendingWrites = append(follower.pendingWrites, logWrite{epoch, offset, data})
	}
}

// countReceivedBytes returns the length of the prefix of the log of key that node has sent or received.
// Bytes of a later epoch do not count, nor those that the start of an epoch has truncated.
func (r *logReplay) countReceivedBytes(key epochKey, node wire.MemberID) (length int) {
	for epoch := range key.epoch + 1 {
		if prepare := r.prepares[epochKey{key.uid, epoch}]; prepare != nil && !prepare.IsJoint {
			length = min(length, prepare.Checkpoint.Length)
		}
		follower := r.getFollower(epochKey{key.uid, epoch}, node)
		length = max(length, follower.receivedLength)
		writes := follower.pendingWrites
		slices.SortFunc(writes, func(a, b logWrite) int { return a.offset - b.offset })
		for ; len(writes) > 0 && writes[0].offset <= length; writes = writes[1:] {
			length = max(length, writes[0].offset+len(writes[0].data))
		}
		follower.receivedLength, follower.pendingWrites = length, writes
	}
	return length
}

func (r *logReplay) applyMessage(message *Message) {
	switch body := message.Body.(type) {
	case *wire.Prepare:
		r.copyBytes(message, body.Base.Epoch, body.Checkpoint.Length-len(body.Entries), body.Entries)
		key := epochKey{message.UID, body.Next.Epoch}
		if record := r.records[key]; record != nil && record.Proposer == message.From && record.Attempt == body.Next.Attempt {
			r.prepares[key] = body
		}
	case *wire.Chunk:
		r.copyBytes(message, body.Epoch, body.Offset, body.Data)
	case *wire.Append:
		r.applyAppend(message, body)
	case *wire.Ack:
		r.applyAck(message, body)
	case *wire.Events:
		r.checkRelease(message, body)
	}
}

func (r *logReplay) applyAppend(message *Message, body *wire.Append) {
	key, length := epochKey{body.UID, body.Epoch}, body.Checkpoint.Length
	r.copyBytes(message, body.Epoch, length-len(body.Entries), body.Entries)
	if body.Index == 0 {
		return // a batch for a standby
	}
	r.getFollower(key, message.To).appendLengths[body.Index] = length
	if r.startLengths[key] == 0 {
		r.startLengths[key] = length
	}
}

func (r *logReplay) applyAck(message *Message, ack *wire.Ack) {
	key := epochKey{ack.UID, ack.Epoch}
	follower := r.getFollower(key, message.From)
	follower.hasReportedAbsence = follower.hasReportedAbsence || ack.Blocks.Missing > 0 || ack.Blocks.IsEvicted
	follower.lagTokens = max(follower.lagTokens, ack.LagTokens)
	length := follower.appendLengths[ack.Index]
	heldLength := r.countReceivedBytes(key, message.From)
	if length > heldLength && r.records[key] != nil {
		r.reportf(message.SessionID, "%s acknowledged %d bytes of epoch %d at %v, but had received %d", r.getName(message.From), length, ack.Epoch, message.Time, heldLength)
	}
	follower.acknowledgedLength = max(follower.acknowledgedLength, length)
}

func (r *logReplay) checkRelease(message *Message, events *wire.Events) {
	key, contents := epochKey{message.UID, events.Epoch}, listContents(events.Entries)
	if r.records[key] == nil || len(contents) == 0 {
		return // checkSingleOwner reports an epoch without a record.
	}
	first := int(events.FirstID) - 1
	end := first + len(contents)
	hasContent := func(event loggedEvent, expected content) bool { return event.content == expected }
	for _, buddy := range r.records[key].Buddies {
		log := r.getLog(key.uid, buddy)
		isAcknowledged := end <= len(log.events) && log.events[end-1].end <= r.getFollower(key, buddy).acknowledgedLength
		if !isAcknowledged || !slices.EqualFunc(log.events[first:end], contents, hasContent) {
			r.reportf(message.SessionID, "%s released events %d to %d of epoch %d at %v, which %s had not acknowledged",
				r.getName(message.From), events.FirstID, end, events.Epoch, message.Time, r.getName(buddy))
			continue
		}
		r.releasedLengths[key] = max(r.releasedLengths[key], log.events[end-1].end)
		r.checkEarlierEvents(message, buddy, end)
		if !slices.Contains(r.listBuddies(r.records[key]), buddy) {
			continue
		}
		for _, event := range log.events[first:end] {
			r.checkBlockLag(message, followerKey{key, buddy}, event)
		}
	}
}

// checkEarlierEvents checks the first eventCount events of buddy against all earlier releases.
func (r *logReplay) checkEarlierEvents(release *Message, buddy wire.MemberID, eventCount int) {
	log := r.getLog(release.UID, buddy)
	for ; log.verifiedEvents < eventCount; log.verifiedEvents++ {
		index, released := log.verifiedEvents, r.released[release.UID]
		if index == len(released) {
			r.released[release.UID] = append(released, log.events[index].content)
		} else if released[index] != log.events[index].content {
			r.reportf(release.SessionID, "at %v, event %d on %s differs from the released one", release.Time, index+1, r.getName(buddy))
		}
	}
}

// checkEpochStart checks that the epoch which prepare started has all that earlier epochs
// released. A joint one starts from what its members acknowledged in the previous epoch.
func (r *logReplay) checkEpochStart(key epochKey, prepare *wire.Prepare) {
	lengths := []int{prepare.Checkpoint.Length}
	if prepare.IsJoint {
		lengths = nil
		for _, member := range wire.RemoveMember(prepare.Next.ListMembers(), prepare.Base.Owner) {
			lengths = append(lengths, r.getFollower(epochKey{key.uid, key.epoch - 1}, member).acknowledgedLength)
		}
	}
	if length, hasAppend := r.startLengths[key]; hasAppend {
		lengths = append(lengths, length)
	}
	for epoch := range key.epoch {
		if released := r.releasedLengths[epochKey{key.uid, epoch}]; released > slices.Min(lengths) {
			r.reportf(r.records[key].SessionID, "epoch %d released %d bytes of the log, but epoch %d starts with %d", epoch, released, key.epoch, slices.Min(lengths))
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
