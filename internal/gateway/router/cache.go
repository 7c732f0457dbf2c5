package router

import (
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// A generation ends at either limit. The routers of a gateway's cells share cacheGenerationSize. A record lasts until the end of the following one.
const (
	cacheGenerationSize     = 1 << 16
	cacheGenerationDuration = 5 * time.Minute
)

// recordCache remembers the records of recently used sessions, so that their
// next request needs no directory read. An outdated record costs a round trip,
// never a wrong answer, because the node checks it.
type recordCache struct {
	current, previous map[string]wire.Record
	// endsAt is the end of the current generation.
	endsAt clock.Running
	// otherCellCount is the number of the gateway's other routers.
	otherCellCount int
}

func (c *recordCache) putRecord(now clock.Running, key string, record wire.Record) {
	c.expireRecords(now)
	c.current[key] = record
}

// expireRecords ends the current generation if that has reached a limit.
func (c *recordCache) expireRecords(now clock.Running) {
	if now >= c.endsAt || len(c.current) >= cacheGenerationSize/(1+c.otherCellCount) {
		c.endsAt = now.Add(cacheGenerationDuration)
		c.current, c.previous = map[string]wire.Record{}, c.current
	}
}

// takeRecord removes and returns the record of key, which is absent if unknown.
func (c *recordCache) takeRecord(key string) wire.Record {
	record, found := c.current[key]
	if !found {
		record = c.previous[key]
	}
	delete(c.current, key)
	delete(c.previous, key)
	return record
}
