// Package knownissue marks a test as expected to fail. README.md lists the tests of losses and
// wrong answers, and docs/known-issues.md the others.
package knownissue

import (
	"regexp"
	"testing"
)

// Issue is an open bug.
type Issue struct {
	// Violation is a regular expression for the message of the bug's own violation.
	Violation string
}

// CheckViolations takes all violations that a test has found. It fails t for each one that is not
// the issue's, and for the issue's absence.
func (i Issue) CheckViolations(t testing.TB, violations ...string) {
	t.Helper()
	if len(violations) == 0 {
		t.Errorf("no violation matches %q; if the bug is fixed, require that in this test, and remove it from README.md or docs/known-issues.md", i.Violation)
	}
	pattern := regexp.MustCompile(i.Violation)
	for _, violation := range violations {
		if pattern.MatchString(violation) {
			t.Logf("expected failure: %s", violation)
		} else {
			t.Errorf("violation %q does not match the known issue %q", violation, i.Violation)
		}
	}
}
