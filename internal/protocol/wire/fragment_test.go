package wire

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
)

func splitIntoFragments(data []byte, size int) []Fragment {
	var fragments []Fragment
	for offset := 0; offset < len(data); offset += size {
		end := min(offset+size, len(data))
		fragments = append(fragments, Fragment{Offset: offset, IsLast: end == len(data), Data: data[offset:end]})
	}
	return fragments
}

// assembleMessages returns the messages that fragments complete. It overwrites each
// fragment's bytes after use, as a transport that reuses its buffer does.
func assembleMessages(fragments []Fragment) ([]Message, error) {
	var assembler Assembler
	var messages []Message
	for _, fragment := range fragments {
		fragment.Data = bytes.Clone(fragment.Data)
		message, err := assembler.AddFragment(&fragment)
		if clear(fragment.Data); err != nil {
			return messages, err
		}
		if message != nil {
			messages = append(messages, message)
		}
	}
	return messages, nil
}

func TestAssembler(t *testing.T) {
	first, second := &Append{UID: 1, Entries: bytes.Repeat([]byte{1}, 100)}, &Prepare{Key: "key", Entries: bytes.Repeat([]byte{2}, 100)}
	firstParts, secondParts := splitIntoFragments(EncodeMessage(nil, first), 30), splitIntoFragments(EncodeMessage(nil, second), 30)
	encoded := EncodeMessage(nil, second)
	for name, test := range map[string]struct {
		fragments     []Fragment
		expected      []Message
		expectedError error
	}{
		"two messages":       {slices.Concat(firstParts, secondParts), []Message{first, second}, nil},
		"preempted":          {slices.Concat(firstParts[:2], secondParts), []Message{second}, nil},
		"restarted":          {slices.Concat(firstParts[:2], firstParts), []Message{first}, nil},
		"cancelled":          {slices.Concat(firstParts[:2], []Fragment{{}}, firstParts[2:]), nil, nil},
		"first part lost":    {slices.Concat(firstParts[1:], secondParts), []Message{second}, nil},
		"middle part lost":   {slices.Concat(firstParts[:1], firstParts[2:], secondParts), []Message{second}, nil},
		"last part repeated": {slices.Concat(firstParts, firstParts[len(firstParts)-1:]), []Message{first}, nil},
		"empty":              {[]Fragment{{IsLast: true}}, nil, ErrMalformed},
		"truncated":          {splitIntoFragments(encoded[:len(encoded)-1], 30), nil, ErrMalformed},
		"nested":             {splitIntoFragments(EncodeMessage(nil, &firstParts[0]), 30), nil, ErrMalformed},
		"too large":          {[]Fragment{{Data: []byte{0}}, {Offset: 1, Data: make([]byte, MaxFrameSize)}}, nil, ErrMalformed},
	} {
		t.Run(name, func(t *testing.T) {
			actual, err := assembleMessages(test.fragments)
			if difference := cmp.Diff(test.expected, actual, cmpopts.EquateEmpty()); difference != "" || !errors.Is(err, test.expectedError) {
				t.Fatalf("error is %v, expected %v; messages differ by %s", err, test.expectedError, difference)
			}
		})
	}
}

// FuzzAssembler sends data in fragments after arbitrary others, which are three bytes
// of noise each. The result must be that of data in a single fragment.
func FuzzAssembler(f *testing.F) {
	for _, message := range generateMessages(1) {
		f.Add(EncodeMessage(nil, message), []byte{0, 0, 7, 1, 0, 8, 5, 1, 9}, uint8(6))
	}
	f.Fuzz(func(t *testing.T, data, noise []byte, size uint8) {
		expected, expectedError := new(Assembler).AddFragment(&Fragment{IsLast: true, Data: data})
		var assembler Assembler
		for ; len(noise) >= 3; noise = noise[3:] {
			message, err := assembler.AddFragment(&Fragment{Offset: int(noise[0]), IsLast: noise[1]%2 == 1, Data: noise[2:3]})
			if message != nil && err != nil {
				t.Fatalf("AddFragment returned %T and error %v", message, err)
			}
		}
		for _, fragment := range splitIntoFragments(data, int(size)+1) {
			actual, err := assembler.AddFragment(&fragment)
			if !fragment.IsLast && (actual != nil || err != nil) {
				t.Fatalf("fragment at offset %d of %d gave %T and error %v", fragment.Offset, len(data), actual, err)
			}
			if fragment.IsLast && (!cmp.Equal(expected, actual) || (err == nil) != (expectedError == nil) || assembler.data != nil) {
				t.Fatalf("got %+v and error %v with %d bytes retained, expected %+v and error %v", actual, err, len(assembler.data), expected, expectedError)
			}
		}
	})
}
