//go:build !long

package longtest

// IsEnabled reports whether the build has the tag "long".
const IsEnabled = false
