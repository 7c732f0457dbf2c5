package wire

import (
	"bytes"
	"strings"
	"testing"
)

func TestFrameWithEncodedPayloadHasTheSameRequest(t *testing.T) {
	input := bytes.Repeat([]byte("input"), minPayloadSize)
	for _, request := range []Request{
		{Input: input},
		{ // Its map has a head of two bytes.
			Input: input, Parameters: []byte("{}"), Source: []byte("source"), UID: 1, Epoch: 1, Permit: Permit{Number: 1}, Operation: 1,
			Key: "key", After: 1, HasAfter: true, Model: "model", Seed: 1, HasSeed: true, State: []byte{1}, Nonce: 1, Related: 1,
			DonorBytes: 1, IsConversation: true, MaxTokens: 1, Stop: []string{"stop"}, Metadata: make([]byte, MaxMetadataSize), Lifetime: 1,
			NeedsSource: true, SourceKeep: 1, QuotaBytes: 1, Trace: Trace{RequestID: "request"},
		},
	} {
		request.EncodePayload()
		request.CallID = 7
		var reader FrameReader
		if _, err := reader.ReadHeader(append(new(Header).Encode(nil), TakeFrame(&request)[MaxHeaderSize:]...)); err != nil {
			t.Fatal(err)
		}
		decoded, err := reader.ReadMessage()
		if err != nil || !bytes.Equal(EncodeMessage(nil, decoded), EncodeMessage(nil, &request)) {
			t.Errorf("the request with key %q has changed (error %v)", request.Key, err)
		}
		if TakeFrame(&request) != nil {
			t.Error("a second frame uses the memory of the first")
		}
	}
}

func TestNoFrameIsTakenIfOtherFieldsAreLarge(t *testing.T) {
	request := Request{Input: make([]byte, minPayloadSize), Stop: []string{strings.Repeat("s", MaxStopCount*MaxStopSize)}}
	request.EncodePayload()
	if frame := TakeFrame(&request); frame != nil {
		t.Errorf("the frame has %d bytes, expected nil", len(frame))
	}
}
