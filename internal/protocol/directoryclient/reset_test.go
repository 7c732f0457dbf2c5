package directoryclient

import (
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// lastMessageSender keeps the last message.
type lastMessageSender struct {
	wire.Sender
	message wire.Message
}

func (s *lastMessageSender) Send(_ wire.MemberID, message wire.Message) { s.message = message }

func TestForwardedReadTellsResetFromDeletion(t *testing.T) {
	var sender lastMessageSender
	var performed wire.DirectoryRequest
	origin, relay := New(nil, &sender), New(directoryFunc(func(request wire.DirectoryRequest) { performed = request }), &sender)
	origin.StartCall(1, wire.DirectoryRequest{Key: "t/s", Known: wire.KnownSession{UID: 7, Age: time.Minute}}, Call{}, 2)
	relay.HandleForward(1, sender.message.(*wire.DirectoryForward))
	if performed.Known.UID != 7 || performed.Known.Age != time.Minute {
		t.Errorf("the relay performs %+v, expected Known.UID 7 and Known.Age 1m", performed)
	}
	relay.HandleResult(1, &wire.DirectoryResult{ID: performed.ID, ResetAge: time.Second})
	result, _ := origin.HandleAnswer(2, sender.message.(*wire.DirectoryAnswer))
	if cause := result.GetAbsenceCause(time.Minute); cause != wire.CodeSessionLost {
		t.Errorf("the absent record means %s, expected %s", cause, wire.CodeSessionLost)
	}
}
