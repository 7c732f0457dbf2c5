package router

import (
	"fmt"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

func TestRecordCacheKeepsOnlyRecentSessions(t *testing.T) {
	const lastMinute = 60
	var cache recordCache
	for minute := range lastMinute + 1 {
		cache.putRecord(clock.Running(time.Duration(minute)*time.Minute), fmt.Sprint(minute), wire.Record{UID: 1})
	}
	for minute := range lastMinute + 1 {
		age := time.Duration(lastMinute-minute) * time.Minute
		isCached := cache.takeRecord(fmt.Sprint(minute)).UID != 0
		if isCached != (age <= cacheGenerationDuration) {
			t.Errorf("isCached is %t for a record of age %v", isCached, age)
		}
	}
}
