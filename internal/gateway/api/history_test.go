package api

import (
	"crypto/rand"
	"testing"

	"github.com/caldera-inference/tandem/internal/member/history"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

func TestStreamErrorIsRecordedUnlessAnotherMemberDoes(t *testing.T) {
	for _, test := range []struct {
		lifetime wire.Lifetime
		code     wire.Code
		expected history.Kind
	}{
		{wire.LifetimeDefault, wire.CodeSessionUnavailable, history.Interruption},
		{wire.LifetimeEphemeral, CodeGatewayDraining, history.Interruption},
		{wire.LifetimeDefault, wire.CodeSessionLost, ""},
		{wire.LifetimeEphemeral, wire.CodeSessionLost, history.Failure},
		{wire.LifetimeEphemeral, wire.CodeSessionDeleted, ""},
	} {
		var recorder history.Recorder
		recordStreamError(&recorder, "acme/"+test.lifetime.MarkSessionID(rand.Text()), test.code)
		var actual history.Kind
		for _, summary := range recorder.GetSummaries().TenantEvents {
			actual = summary.Kind
		}
		if actual != test.expected {
			t.Errorf("%s with lifetime %d is recorded as %q, expected %q", test.code, test.lifetime, actual, test.expected)
		}
	}
}
