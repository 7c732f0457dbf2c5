package wire

import (
	"reflect"
	"testing"
)

func TestFetchedPayloadRestoresRequest(t *testing.T) {
	expected := Request{Input: []byte("input"), Parameters: []byte("{}"), Source: []byte("source")}
	for fetchSize := 1; fetchSize <= expected.GetPayloadSize()+1; fetchSize++ {
		actual := expected
		actual.DetachPayload()
		payload := make([]byte, actual.GetPayloadSize())
		for offset := 0; offset < len(payload); offset += fetchSize {
			for _, chunk := range expected.ListPayloadChunks(&PayloadFetch{Offset: offset, Size: fetchSize}) {
				copy(payload[chunk.Offset:], chunk.Data)
			}
		}
		actual.AttachPayload(payload)
		if !reflect.DeepEqual(actual, expected) {
			t.Fatalf("fetchSize %d: got %+v, expected %+v", fetchSize, actual, expected)
		}
	}
}
