package history

import "github.com/caldera-inference/tandem/internal/protocol/wire"

type memberKey struct {
	uid    wire.UID
	member wire.MemberID
}

// checkSingleOwner checks promise 4: each epoch has one recorded owner, only that
// owner acts in it, and a gateway that has acknowledged an epoch delivers nothing
// that an earlier epoch sends afterwards.
func (c *checker) checkSingleOwner() {
	lastEpochs := map[wire.UID]uint64{}
	for _, record := range c.Records {
		if previous := lastEpochs[record.UID]; record.Failure == "" && record.Epoch != previous+1 {
			c.reportf(record.SessionID, "the directory stored epoch %d after epoch %d", record.Epoch, previous)
		}
		lastEpochs[record.UID] = record.Epoch
	}

	for _, message := range c.Messages {
		var epoch uint64
		switch body := message.Body.(type) {
		case *wire.Append:
			epoch = body.Epoch
		case *wire.Events:
			epoch = body.Epoch
		}
		// A session without records belongs to an earlier History.
		if record := c.records[epochKey{message.UID, epoch}]; epoch != 0 && lastEpochs[message.UID] != 0 && (record == nil || record.Owner != message.From) {
			c.reportf(message.SessionID, "%s sent %T at %v without being the owner of epoch %d", c.getName(message.From), message.Body, message.Time, epoch)
		}
	}

	fencedEpochs := map[memberKey]uint64{}
	c.checkEventSources("an owner that it had not fenced", func(message *Message) bool {
		switch body := message.Body.(type) {
		case *wire.FenceAck:
			key := memberKey{body.UID, message.From}
			fencedEpochs[key] = max(fencedEpochs[key], body.Epoch)
		case *wire.Events:
			return body.Epoch >= fencedEpochs[memberKey{message.UID, message.To}]
		}
		return false
	})
}
