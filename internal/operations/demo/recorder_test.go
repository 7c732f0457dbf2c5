package demo

import (
	"strings"
	"testing"
)

// TestDemo in package cli runs the whole demo.

func TestDifferentBodiesFail(t *testing.T) {
	var output strings.Builder
	if err := compareBodies(&output, []byte("id: 1"), []byte("id: 2")); err == nil || strings.Contains(output.String(), "identical") {
		t.Errorf("compareBodies returned %v and printed %q", err, output.String())
	}
}
