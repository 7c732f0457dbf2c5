package nodecmd

import (
	"context"
	"fmt"

	"github.com/docker/go-units"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/member/garbage"
	"github.com/caldera-inference/tandem/internal/node"
	"github.com/caldera-inference/tandem/internal/node/nodeconfig"
	"github.com/caldera-inference/tandem/internal/operations/admin"
	"github.com/caldera-inference/tandem/internal/operations/cli/daemon"
	"github.com/caldera-inference/tandem/internal/operations/overview"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

func runNode(ctx context.Context, options *options, newEngine func(context.Context) (engine.Engine, error)) error {
	if err := options.applyMachineDefaults(); err != nil {
		return err
	}
	if err := daemon.CheckLabel("rack", options.rack); err != nil {
		return err
	}
	var modelEngine engine.Engine
	options.member.Load = func() (err error) {
		modelEngine, err = newEngine(ctx)
		return err
	}
	member, err := daemon.OpenMember(wire.KindNode, &options.member)
	if err != nil {
		return err
	}
	defer member.Close()

	config := options.session
	config.Self, config.MemoryBytes = member.Self, int64(options.memory)
	config.Self.Rack, config.IdleTimeout = options.rack, options.member.IdleTimeout
	config.ResidentTimeout = options.member.ResidentTimeout
	if defaultRate := nodeconfig.NewDefaultConfig().TokenRate; config.TokenRate != defaultRate && !modelEngine.Info().NeedsPacing {
		member.Logger.Warn("--token-rate is ignored, because it paces only the fake engine")
		config.TokenRate = defaultRate
	}
	config.DiskBytes = int64(options.cacheSize)
	service, err := node.New(node.Config{
		Session:        config,
		Engine:         modelEngine,
		Directory:      member.Directory,
		Store:          member.Store,
		CacheDirectory: options.cacheDirectory,
		Listener:       member.Listener,
		ServerTLS:      member.Identity.NewServerConfig(),
		ClientTLS:      member.Identity.NewClientConfig(),
		DrainTimeout:   options.member.DrainTimeout,
		Logger:         member.Logger,
		Registerer:     member.Registry,
	})
	if err != nil {
		return err
	}
	member.Self = service.GetConfig().Self
	go garbage.AdjustPercent(ctx, func(heap garbage.Sample) int { return computeGCPercent(heap, config.MemoryBytes) })

	member.Admin.HandleJSON("GET "+admin.EnginePath, func() any { return describeEngine(modelEngine) })
	member.Admin.HandleJSON("GET /v1/node", func() any {
		return map[string]any{"member": member.Self, "config": service.GetConfig(), "stats": service.GetStats(), "events": service.ListRecentEvents()}
	})
	overview.MountNode(member.Admin, service)
	return member.Run(ctx, service, func() string {
		stats := service.GetStats()
		remaining := fmt.Sprintf("owner of %d sessions, buddy of %d, %s of blocks", stats.Owned, stats.BuddyCount, units.BytesSize(float64(stats.HeldBytes)))
		if err := service.CheckDrainProgress(); err != nil {
			return fmt.Sprintf("%s; warning: %v", remaining, err)
		}
		return remaining
	})
}
