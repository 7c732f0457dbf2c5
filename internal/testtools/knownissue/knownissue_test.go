package knownissue

import "testing"

type failureRecorder struct {
	testing.TB
	hasFailed bool
}

func (r *failureRecorder) Errorf(string, ...any) { r.hasFailed = true }

func TestOnlyTheKnownViolationIsTolerated(t *testing.T) {
	for _, test := range []struct {
		violations                     []string
		isIntermittent, expectsFailure bool
	}{
		{violations: []string{"pause of 4 s"}},
		{isIntermittent: true},
		{expectsFailure: true},
		{violations: []string{"pause of 4 s", "wrong token"}, isIntermittent: true, expectsFailure: true},
	} {
		recorder := &failureRecorder{TB: t}
		Issue{Violation: "^pause", IsIntermittent: test.isIntermittent}.CheckViolations(recorder, test.violations...)
		if recorder.hasFailed != test.expectsFailure {
			t.Errorf("hasFailed is %t for %+v", recorder.hasFailed, test)
		}
	}
}
