package api

import (
	"testing"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// An owner cancels the unclaimed turn whose trace a gateway reports as abandoned.
func TestTurnsOfOneRequestHaveDifferentTraces(t *testing.T) {
	request := &Request{ID: "compacting"}
	var summary, answer wire.Request
	for _, operation := range []*wire.Request{&summary, &answer} {
		request.startAdmission(operation)(nil, errDisconnected)
	}
	if summary.Trace == answer.Trace {
		t.Errorf("the summary and the answer both have the trace %+v", answer.Trace)
	}
}
