package wire

import "fmt"

// Fragment is a part of an encoded Prepare or Append that is too large to pass the
// link budget at once. A node sends a peer one such message at a time. A Fragment
// with Offset 0 discards what has arrived of the previous one.
type Fragment struct {
	Offset int
	IsLast bool
	Data   []byte
}

func (m *Fragment) encode(buffer []byte) []byte {
	return appendBytes(appendBool(appendInt(buffer, m.Offset), m.IsLast), m.Data)
}

func (m *Fragment) decode(d *decoder) { *m = Fragment{d.readInt(), d.readBool(), d.readBytes()} }

// Assembler joins the fragments from one peer. Reset it to its zero value after a
// loss of frames.
type Assembler struct{ data []byte }

// AddFragment returns the message that fragment completes, or nil.
func (a *Assembler) AddFragment(fragment *Fragment) (Message, error) {
	if fragment.Offset == 0 {
		a.data = nil
	}
	if fragment.Offset != len(a.data) {
		return nil, nil // an earlier one was lost, and the sender starts again
	}
	if size := len(a.data) + len(fragment.Data); size > MaxFrameSize {
		return nil, fmt.Errorf("fragments of %d bytes exceed the limit of %d: %w", size, MaxFrameSize, ErrMalformed)
	}
	if a.data = append(a.data, fragment.Data...); !fragment.IsLast {
		return nil, nil
	}
	reader := FrameReader{decoder: decoder{data: a.data}}
	a.data = nil
	message, err := reader.readFullMessage(kind(reader.decoder.readByte()))
	if err != nil {
		return nil, err
	}
	switch message.(type) {
	case *Prepare, *Append:
		return message, nil
	}
	return nil, fmt.Errorf("%T sent in fragments: %w", message, ErrMalformed)
}
