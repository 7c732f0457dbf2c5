package nodeconfig_test

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/node/nodeconfig"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/nodetest"
)

func TestValidateNamesEveryInvalidSetting(t *testing.T) {
	config := nodetest.NewConfig(&wire.Member{})
	nodetest.RequireEqual(t, "error of the defaults", config.Validate(), nil)
	config.MemoryBytes = nodetest.BlockSize - 1
	config.LinkGbps = math.NaN()
	config.TokenRate = math.Inf(1)
	config.BuddyCount = 3
	config.SuspectTimeout = 3 * time.Second
	config.Engine.TokensPerBlock = 0
	config.PauseLimit = time.Second
	message := fmt.Sprint(config.Validate())
	for _, expected := range []string{"memory of 1023 bytes", "link-gbps NaN", "token-rate +Inf", "buddies 3", "suspect-timeout 3s", "TokensPerBlock 0", "pause-limit 1s"} {
		if !strings.Contains(message, expected) {
			t.Errorf("error %q lacks %q", message, expected)
		}
	}
}

func TestValidateRefusesTimeoutsThatOverflow(t *testing.T) {
	config := nodetest.NewConfig(&wire.Member{})
	for name, timeout := range map[string]*time.Duration{
		"idle-timeout": &config.IdleTimeout, "abandon-timeout": &config.AbandonTimeout, "cache-timeout": &config.CacheTimeout, "engine-timeout": &config.EngineTimeout,
	} {
		*timeout = 2562047 * time.Hour
		if message := fmt.Sprint(config.Validate()); !strings.Contains(message, name) {
			t.Errorf("error %q lacks %q", message, name)
		}
		*timeout = 1_000_000 * time.Hour
		nodetest.RequireEqual(t, "error of the longest "+name, config.Validate(), nil)
	}
}

func TestEngineLimitsOnlyLowerTheSettings(t *testing.T) {
	for limit, expected := range map[int][2]int{0: {192, 1 << 20}, 8: {8, 8}, 4096: {192, 4096}} {
		config := nodetest.NewConfig(&wire.Member{})
		config.Engine.MaxSequences = limit
		config.Engine.MaxContextTokens = limit
		settings := nodeconfig.NewSettings(config)
		nodetest.RequireEqual(t, "MaxStreams and MaxContextTokens", [2]int{settings.MaxStreams, settings.MaxContextTokens}, expected)
	}
}

func TestLinkStreamsUseMostOfTheBudget(t *testing.T) {
	config := nodetest.NewConfig(&wire.Member{})
	config.Engine.BlockSize = 64 << 10
	streamRate := config.TokenRate * float64(config.Engine.BlockSize/nodetest.TokensPerBlock)
	for _, config.LinkGbps = range []float64{1, 10, 100} {
		count := nodeconfig.NewSettings(config).CountLinkStreams(config.ScatterWidth, 0)
		if share := float64(count) * streamRate / config.GetLinkBudget(); share < 0.6 || share > 0.8 {
			t.Errorf("the blocks of %d streams take %.2f of the budget at %v Gbit/s, expected 0.6 to 0.8", count, share, config.LinkGbps)
		}
	}
	config.LinkGbps = 0.001
	nodetest.RequireEqual(t, "streams of a link too small for a block", nodeconfig.NewSettings(config).CountLinkStreams(1, 0), 0)
}
