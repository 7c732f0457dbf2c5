package demo

import (
	"io"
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

func TestKeepAlivesAreNoDifference(t *testing.T) {
	if err := compareBodies(io.Discard, []byte(": keep-alive\nid: 1\ndata: :\n\n"), []byte("id: 1\ndata: :\n\n")); err != nil {
		t.Error(err)
	}
}
