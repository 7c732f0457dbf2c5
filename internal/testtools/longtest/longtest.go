// Package longtest separates the long simulations and cluster tests, which need
// "go test -tags long". Unlike a flag of the test binary, a build tag is valid for every package.
package longtest

import "testing"

// SkipUnlessEnabled skips t without the build tag.
func SkipUnlessEnabled(t testing.TB) {
	t.Helper()
	if !IsEnabled {
		t.Skip("needs -tags long")
	}
}

// Choose returns longValue with the build tag, and defaultValue without it.
func Choose[T any](defaultValue, longValue T) T {
	if IsEnabled {
		return longValue
	}
	return defaultValue
}
