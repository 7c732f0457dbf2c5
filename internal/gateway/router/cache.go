package router

import "github.com/caldera-inference/tandem/internal/protocol/wire"

const cacheGenerationSize = 1 << 16

// recordCache remembers the records of recently used sessions, so that their
// next request needs no directory read. An outdated record costs a round trip,
// never a wrong answer, because the node checks it.
type recordCache struct {
	current, previous map[string]wire.Record
}

func (c *recordCache) putRecord(key string, record wire.Record) {
	if c.current == nil || len(c.current) >= cacheGenerationSize {
		c.current, c.previous = map[string]wire.Record{}, c.current
	}
	c.current[key] = record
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
