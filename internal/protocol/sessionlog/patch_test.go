package sessionlog

import "testing"

func TestCommonPrefixEndsAtFirstDifference(t *testing.T) {
	const length = 1000
	original := make([]byte, length)
	parts := [][]byte{original[:10], nil, original[10:600], original[600:]}
	for expected := range length {
		changed := make([]byte, length)
		changed[expected] = 1
		for _, value := range [][]byte{changed, original[:expected]} {
			if whole, split := CountCommonPrefix(original, value), countSharedBytes(value, parts); whole != expected || split != expected {
				t.Fatalf("common prefix of %d bytes has %d bytes, and %d with parts, expected %d", len(value), whole, split, expected)
			}
		}
	}
}
