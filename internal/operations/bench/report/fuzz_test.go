package report

import (
	"encoding/json"
	"io"
	"testing"
	"time"
)

func FuzzParse(f *testing.F) {
	seed := New()
	seed.GeneratorCount, seed.Faults, seed.Timeline = 1, make([]Fault, 1), make([]Second, 1)
	seed.Gap.Record(time.Millisecond)
	content, err := json.Marshal(seed)
	if err != nil {
		f.Fatal(err)
	}
	f.Add(content)
	f.Add([]byte(`{"generators":1,"gap":{"hdr":""}}`))
	f.Add([]byte(`{"generators":1,"gap":{"hdr":"HISTFP////8="}}`))
	f.Fuzz(func(t *testing.T, content []byte) {
		parsed, err := Parse(content)
		if err != nil {
			return
		}
		merged := New()
		merged.Merge(parsed)
		merged.Summarize()
		if err := merged.WriteText(io.Discard); err != nil || max(merged.GeneratorCount, merged.WatcherCount) <= 0 {
			t.Fatalf("the report has %d generators, and writing it returned %v", merged.GeneratorCount, err)
		}
	})
}
