package bench

import (
	"errors"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/client"
	"github.com/caldera-inference/tandem/internal/gateway/sse"
)

func TestErrorInChatCompletionIsNoWrongOutput(t *testing.T) {
	chat := &turn{session: &session{api: APIChat}}
	err := chat.handleEvent(sse.Event{Data: []byte(`{"error":{"message":"","type":"server_error","code":"session_lost"}}`)}, time.Now())
	if !errors.Is(err, client.ErrSessionFailed) || errors.Is(err, errWrongOutput) {
		t.Errorf("the error is %v, expected a failed session", err)
	}
}
