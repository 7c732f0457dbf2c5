package knownissue

import "testing"

type failureRecorder struct {
	testing.TB
	hasFailed bool
}

func (r *failureRecorder) Errorf(string, ...any) { r.hasFailed = true }

func TestOnlyTheKnownViolationIsTolerated(t *testing.T) {
	for _, test := range []struct {
		violations     []string
		expectsFailure bool
	}{
		{violations: []string{"pause of 4 s"}},
		{expectsFailure: true},
		{violations: []string{"pause of 4 s", "wrong token"}, expectsFailure: true},
	} {
		recorder := &failureRecorder{TB: t}
		Issue{Violation: "^pause"}.CheckViolations(recorder, test.violations...)
		if recorder.hasFailed != test.expectsFailure {
			t.Errorf("hasFailed is %t for %+v", recorder.hasFailed, test)
		}
	}
}
