package history

import (
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// TestPromptStall has a create whose first event takes 5 s, and one block of another
// session at 2 s. That session's first event is at otherEventTime.
func TestPromptStall(t *testing.T) {
	for name, c := range map[string]struct {
		to                                  wire.MemberID
		otherEventTime, faultTime, expected time.Duration
	}{
		"another prompt on the link":      {secondOwner, 4 * time.Second, time.Minute, 3 * time.Second},
		"another prompt after a fault":    {secondOwner, 4 * time.Second, time.Second, 5 * time.Second},
		"a prompt on another link":        {secondBuddy, 4 * time.Second, time.Minute, 5 * time.Second},
		"blocks of a stream that started": {secondOwner, time.Second, time.Minute, 5 * time.Second},
	} {
		newCreate := func(id string, eventTime time.Duration) *Exchange {
			return &Exchange{Operation: wire.OperationCreate, Request: Request{SessionID: id}, Events: []Event{{Time: eventTime}}}
		}
		h := &History{
			Exchanges: []*Exchange{newCreate(sessionID, 5*time.Second), newCreate("other", c.otherEventTime)},
			Faults:    []Fault{{Time: c.faultTime}},
			Blocks: []Block{
				{SessionID: sessionID, From: firstOwner, To: secondOwner},
				{SessionID: "other", From: firstOwner, To: c.to, Time: 2 * time.Second},
			},
		}
		if stall := (&checker{History: h}).measurePromptStall(h.Exchanges[0]); stall != c.expected {
			t.Errorf("%s: the stall is %v, expected %v", name, stall, c.expected)
		}
	}
}
