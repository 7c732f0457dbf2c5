package wire

import "testing"

// A router encodes each request while it holds its lock. This one has 100,000 stored tokens.
func BenchmarkEncodeLargeRequest(b *testing.B) {
	request := &Request{Input: make([]byte, 400_000), Source: make([]byte, 420_000), Trace: Trace{RequestID: "request"}}
	b.ReportAllocs()
	for b.Loop() {
		EncodeMessage(nil, request)
	}
}
