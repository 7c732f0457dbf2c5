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

func TestRecordCacheDoesNotGrowWithCells(t *testing.T) {
	const cellCount = 16
	cache := recordCache{otherCellCount: cellCount - 1}
	for index := range cacheGenerationSize {
		cache.putRecord(0, fmt.Sprint(index), wire.Record{UID: 1})
	}
	if count := cellCount * (len(cache.current) + len(cache.previous)); count != 2*cacheGenerationSize {
		t.Errorf("%d cells would cache %d records, expected %d", cellCount, count, 2*cacheGenerationSize)
	}
	cache.expireRecords(clock.Running(cacheGenerationDuration))
	cache.expireRecords(clock.Running(2 * cacheGenerationDuration))
	if count := len(cache.current) + len(cache.previous); count != 0 {
		t.Errorf("an idle router keeps %d records", count)
	}
}
