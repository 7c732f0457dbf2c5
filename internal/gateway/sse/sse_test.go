package sse

import (
	"bytes"
	"testing"
)

func TestParseEvent(t *testing.T) {
	for _, test := range []struct{ name, input, id, eventName, data, rest string }{
		{"token", "id: 1\nevent: token\ndata: {}\n\nid: 2", "1", "token", "{}", "id: 2"},
		{"CRLF", "id: 1\r\ndata:a\r\n\r\n", "1", "", "a", ""},
		{"incomplete", "id: 1\ndata: a\n", "", "", "", "id: 1\ndata: a\n"},
		{"leading comment", ": keep-alive\nid: 1", "", "", "", "id: 1"},
		{"inner comment", "id: 1\n: note\ndata: a\n\n", "1", "", "a", ""},
		{"multi-line data", "id: 7\ndata: a\nevent: name\ndata\ndata:  b\n\n", "7", "name", "a\n\n b", ""},
	} {
		t.Run(test.name, func(t *testing.T) {
			event, size := ParseEvent([]byte(test.input))
			actual := [...]string{string(event.ID), string(event.Name), string(event.Data), test.input[size:]}
			if expected := [...]string{test.id, test.eventName, test.data, test.rest}; actual != expected {
				t.Errorf("parsed %q, expected %q", actual, expected)
			}
		})
	}
}

func TestParseEventDoesNotAllocate(t *testing.T) {
	input := []byte("id: 1\nevent: token\ndata: {\"token\":1,\"text\":\" a\"}\n\n")
	if count := testing.AllocsPerRun(10, func() { ParseEvent(input) }); count != 0 {
		t.Errorf("%v allocations, expected 0", count)
	}
}

func FuzzParseEvent(f *testing.F) {
	f.Add([]byte("id: 1\r\ndata: a\ndata: b\n\n: comment\n"))
	f.Fuzz(func(t *testing.T, input []byte) {
		original := bytes.Clone(input)
		_, size := ParseEvent(input)
		if !bytes.Equal(input, original) {
			t.Fatal("ParseEvent modified its input")
		}
		if size > 0 {
			if _, prefixSize := ParseEvent(input[:size-1]); prefixSize != 0 {
				t.Fatalf("a prefix of an event of %d bytes parsed as %d bytes", size, prefixSize)
			}
		}
	})
}
