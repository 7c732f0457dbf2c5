package sizing

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/node/nodeconfig"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// newConfig has contexts of 13 GB, which import in 0.83 s.
func newConfig() *Config {
	config := &Config{
		Model: Model{TokenBytes: 128 << 10, BlockTokens: 64}, Node: nodeconfig.NewDefaultConfig(),
		PrefillRate: 12_500, NodeCount: 16, RackCount: 8, ContextTokens: 100_000, OutputTokens: 8192,
	}
	config.Node.LinkGbps = 400
	return config
}

func TestEachResourceLimitsTheStreams(t *testing.T) {
	for name, test := range map[string]struct {
		modify  func(*Config)
		streams int
		limit   wire.Resource
	}{
		"one turn of each other rack": {func(*Config) {}, 7, wire.ResourceRestore},
		"a longer pause":              {func(c *Config) { c.Node.PauseLimit = 4500 * time.Millisecond }, 21, wire.ResourceRestore},
		"two buddies":                 {func(c *Config) { c.Node.BuddyCount = 2 }, 3, wire.ResourceRestore},
		"a cache of five turns":       {func(c *Config) { c.CacheTokens = 550_000 }, 4, wire.ResourceEngineCache},
		"memory":                      {func(c *Config) { c.Node.MemoryBytes = 110e9 }, 3, wire.ResourceMemory},
		"a prompt of two minutes":     {func(c *Config) { c.Node.LinkGbps = 10 }, 0, wire.ResourceLink},
		"which the log does not copy": {func(c *Config) { c.Node.LinkGbps, c.IsLogOnly = 10, true }, 168, wire.ResourceSlots},
		"short contexts":              {func(c *Config) { c.ContextTokens, c.OutputTokens = 1000, 100 }, 168, wire.ResourceSlots},
	} {
		config := newConfig()
		test.modify(config)
		if plan, err := ComputePlan(config); err != nil || plan.Streams != test.streams || plan.Limit != test.limit {
			t.Errorf("%s: the plan is %+v with the error %v, expected %d streams by %s", name, plan, err, test.streams, test.limit)
		}
	}
}

func TestTimes(t *testing.T) {
	config := newConfig()
	config.Node.LinkGbps = 100
	plan, _ := ComputePlan(config)
	if summary := fmt.Sprintf("%.0f %.0f %.1f %.1f", plan.PrefillSeconds, plan.FirstTokenSeconds, plan.RestoreSeconds, plan.MaxPauseSeconds); summary != "8 12 0.8 2.7" {
		t.Errorf("prefill, first token, restore and longest pause are %s seconds", summary)
	}
}

func TestSnapshotsFollowTheLag(t *testing.T) {
	config := newConfig()
	config.Model, config.PrefillRate = Model{TokenBytes: 19_000, BlockTokens: 1152, StateBytes: 450e6}, 20_000
	config.Node.MaxStreams = 2
	few, _ := ComputePlan(config)
	config.Node.MaxStreams = 192
	many, _ := ComputePlan(config)
	if few.SnapshotTokens < 8000 || many.SnapshotTokens != 1152 || many.MaxPauseSeconds > 3 || many.LinkBytesPerSecond > many.LinkBudgetBytesPerSecond {
		t.Errorf("the plans are %+v and %+v", few, many)
	}
}

func TestErrorNamesTheFlag(t *testing.T) {
	for expected, modify := range map[string]func(*Config){
		"prefill-rate 0":        func(c *Config) { c.PrefillRate = 0 },
		"racks 17":              func(c *Config) { c.RackCount = 17 },
		"nodes 1":               func(c *Config) { c.NodeCount = 1 },
		"window-token-size":     func(c *Config) { c.Model.WindowTokens = 1024 },
		"engine-cache-tokens 9": func(c *Config) { c.CacheTokens = 9 },
		"pause-limit 1s":        func(c *Config) { c.Node.PauseLimit = time.Second },
	} {
		config := newConfig()
		modify(config)
		if _, err := ComputePlan(config); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("the error %v lacks %q", err, expected)
		}
	}
}
