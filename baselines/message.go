package main

// assignment is a gateway's message to a node: it starts or continues a turn, or
// deletes a sequence.
type assignment struct {
	SequenceID uint64
	Delete     bool

	Model string
	Seed  uint64
	// Context and State end at the last token that the gateway received. They are
	// sent only to a node that does not hold the sequence.
	Context []uint32
	State   []byte
	// Input follows Context, and MaxTokens tokens follow Input.
	Input     []uint32
	MaxTokens int
}

// token is one element of the message that a node sends to a gateway for each step.
type token struct {
	SequenceID uint64
	Value      uint32
	Text       []byte
	// State is the sampler state with which another node continues the same stream. Only a
	// sequence's last token of the step has it.
	State []byte
}
