package engine

import "testing"

func TestOnlyMeasuredLimitsMayChange(t *testing.T) {
	first := Info{MaxSequences: 40, CacheTokens: 1000}
	if !first.IsEquivalent(Info{MaxSequences: 41, CacheTokens: 1010}) || first.IsEquivalent(Info{MaxSequences: 8, CacheTokens: 1000}) {
		t.Error("MaxSequences must differ only together with CacheTokens")
	}
}
