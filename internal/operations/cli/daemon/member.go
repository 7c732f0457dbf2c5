package daemon

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"regexp"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/spf13/pflag"

	"github.com/caldera-inference/tandem/internal/directory"
	"github.com/caldera-inference/tandem/internal/member/address"
	"github.com/caldera-inference/tandem/internal/member/certs"
	"github.com/caldera-inference/tandem/internal/member/companion"
	"github.com/caldera-inference/tandem/internal/member/tracing"
	"github.com/caldera-inference/tandem/internal/node/nodeconfig"
	"github.com/caldera-inference/tandem/internal/operations/admin"
	"github.com/caldera-inference/tandem/internal/operations/cli/flags"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/store/objectstore"
)

const maxLabelSize = 253

var labelPattern = regexp.MustCompile(`^[^\pC\pZ]+$`)

// MemberOptions holds the flags of every node and gateway.
type MemberOptions struct {
	ProcessOptions
	StoreOptions
	// Load, if not nil, may take minutes, during which the admin address passes /healthz. It precedes
	// the binding of Listen, because refused connections tell peers that a predecessor has ended.
	Load               func() error
	Name               string
	Listen             string
	Advertise          string
	Endpoints          flags.Endpoints
	SeedEndpoints      flags.Endpoints // of a gateway
	Identity           directory.Identity
	DrainTimeout       time.Duration
	MaxProtocolVersion uint16
}

// AddFlags binds o to set. The current DrainTimeout becomes that flag's default.
func (o *MemberOptions) AddFlags(set *pflag.FlagSet) {
	set.StringVar(&o.Name, "name", "", "unique name; replaces an earlier member of that name (default: the advertised address)")
	set.StringVar(&o.Listen, "listen", anyLoopbackPort, "`address` for connections from other members")
	set.StringVar(&o.Advertise, "advertise", "", "`address` or host that other members dial (default: the listen address)")
	o.Endpoints = flags.Endpoints{"127.0.0.1:2379"}
	flags.AddEndpoints(set, &o.Endpoints)
	flags.AddIdentity(set, &o.Identity.Cell, &o.Identity.ClusterName)
	o.ProcessOptions.AddFlags(set)
	o.addStoreFlags(set)
	set.DurationVar(&o.DrainTimeout, "drain-timeout", o.DrainTimeout, "longest time between the start of a drain and the exit; without it, a node drains until no session has moved for 5 minutes")
	set.Uint16Var(&o.MaxProtocolVersion, "max-protocol-version", wire.MaxProtocolVersion, "highest `version` of the member protocol to use; the last release's holds back newer features")
}

// Member holds the resources of every node and gateway.
type Member struct {
	*Process
	Registry *prometheus.Registry
	Self     wire.Member
	// Listener accepts plain TCP connections from other members.
	Listener net.Listener
	// Directory is the one of Cells that the flags name.
	Directory *directory.Client
	Cells     *directory.CellSet
	// Store is nil without --store.
	Store objectstore.Bucket

	// admitted ends, with the cause, when Directory turns out to be that of another cell or cluster.
	admitted    context.Context
	stopTracing func()
	exitReport  exitReport
}

// OpenMember binds the listeners and opens the directory, which need not be up.
// The caller must call Close.
func OpenMember(kind wire.MemberKind, options *MemberOptions) (*Member, error) {
	if err := options.complete(); err != nil {
		return nil, err
	}
	if options.DrainTimeout < 0 || options.DrainTimeout == 0 && kind == wire.KindGateway {
		return nil, fmt.Errorf("drain-timeout %v must be positive", options.DrainTimeout)
	}
	if options.DrainTimeout > nodeconfig.MaxTimeout {
		return nil, fmt.Errorf("drain-timeout %v must be at most %v", options.DrainTimeout, nodeconfig.MaxTimeout)
	}
	if version := options.MaxProtocolVersion; version < wire.MinProtocolVersion || version > wire.MaxProtocolVersion {
		return nil, fmt.Errorf("max-protocol-version %d must be from %d to %d", version, wire.MinProtocolVersion, wire.MaxProtocolVersion)
	}
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	process, err := OpenProcess(&options.ProcessOptions, registry)
	if err != nil {
		return nil, err
	}
	m := &Member{Process: process, Registry: registry, Self: wire.Member{ID: wire.MemberID(1 + rand.Uint64N(math.MaxUint64)), Kind: kind}}
	m.Self.MaxProtocol = options.MaxProtocolVersion
	m.Self.Cell = options.Identity.Cell
	if err := m.open(options); err != nil {
		m.Close()
		return nil, err
	}
	return m, nil
}

func (m *Member) open(options *MemberOptions) error {
	listenAddress, err := m.ParseAddress("listen", options.Listen)
	if err != nil {
		return err
	}
	if options.Load != nil {
		m.Admin.Start()
		if err := options.Load(); err != nil {
			return err
		}
	}
	if m.Listener, err = options.OpenListener(listenAddress); err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	advertised := cmp.Or(options.Advertise, address.GetHost(listenAddress), "0.0.0.0")
	if m.Self.Address, err = address.Normalize(advertised, fmt.Sprint(m.Listener.Addr().(*net.TCPAddr).Port)); err != nil {
		return fmt.Errorf("--advertise: %w", err)
	}
	if address.IsUnspecified(m.Self.Address) {
		return fmt.Errorf("other members cannot dial %s; set --advertise to this machine's address", m.Self.Address)
	}
	if err := certs.CheckEncryption("advertise", m.Self.Address, m.Identity); err != nil {
		return err
	}
	m.Self.AdminURL = m.Admin.FormatURL(address.GetHost(m.Self.Address))
	m.Self.Name = cmp.Or(options.Name, m.Self.Address)
	if err := CheckLabel("name", m.Self.Name); err != nil {
		return err
	}
	m.Logger = m.Logger.With("member", m.Self.Name)
	if address.IsLoopback(m.Self.Address) && !address.IsLoopback(options.Endpoints[0]) && m.Identity != nil {
		m.Logger.Warn("etcd is remote, but members on other machines cannot dial this member; set --listen", "address", m.Self.Address)
	}
	m.stopTracing, err = tracing.StartExporter(fmt.Sprint("tandem-", m.Self.Kind), m.Self.Name, m.Logger)
	if err != nil {
		return err
	}
	config := directory.Config{Endpoints: options.Endpoints, Identity: options.Identity, FailedRecordTTL: options.getFailedRecordTTL(), Logger: m.Logger}
	m.admitted, config.OnRefusal = context.WithCancelCause(context.Background())
	if m.Cells, err = OpenCells(m.Identity, config, options.SeedEndpoints); err != nil {
		return err
	}
	m.Directory = m.Cells.GetFirstClient()
	m.exitReport = exitReport{Endpoints: options.Endpoints, TLSDirectory: options.TLSDirectory}
	if options.Store != "" {
		return m.openStore(string(options.Store))
	}
	return nil
}

// OpenCells opens the directories with the TLS settings of identity. If identity
// is nil, it accepts only endpoints on loopback.
func OpenCells(identity *certs.Identity, config directory.Config, seedEndpoints []string) (*directory.CellSet, error) {
	for _, endpoint := range slices.Concat(config.Endpoints, seedEndpoints) {
		if err := certs.CheckEncryption("etcd-endpoints", endpoint, identity); err != nil {
			return nil, err
		}
	}
	config.TLS = identity.NewClientConfig()
	return directory.OpenCellSet(config, seedEndpoints...)
}

// CheckLabel returns an error that names flagName unless value can be the name of
// a member or rack.
func CheckLabel(flagName, value string) error {
	if len(value) > maxLabelSize || !labelPattern.MatchString(value) {
		return fmt.Errorf("%s %q must have 1 to %d bytes, without spaces or control characters", flagName, value, maxLabelSize)
	}
	return nil
}

// drainChecker is a Service whose Run succeeds even if its drain had to end work, so that
// systemd does not start it again.
type drainChecker interface{ CheckDrainResult() error }

// Run is like Process.Run, and also serves POST /v1/drain, whose progress comes
// from describeRemaining.
func (m *Member) Run(ctx context.Context, service Service, describeRemaining func() string) error {
	var exitCommand []string
	if m.Self.Kind == wire.KindNode {
		m.exitReport.Node = m.Self
		exitCommand = m.exitReport.formatCommand()
	}
	stopCompanion := companion.Start(m.Logger, exitCommand)
	defer stopCompanion()
	drainHandler := admin.NewDrainHandler(m.Self.ID, service.Drain, describeRemaining)
	m.Admin.Handle("POST /v1/drain", drainHandler)
	m.Logger.Info("starting", "kind", m.Self.Kind, "address", m.Self.Address, "admin_url", m.Self.AdminURL)
	running, stop := context.WithCancel(ctx)
	defer stop()
	context.AfterFunc(m.admitted, stop)
	go m.Directory.LogUnsupportedVersions(running)
	err := m.Process.Run(running, service)
	err = cmp.Or(context.Cause(m.admitted), err)
	if err == nil {
		m.markDrained(ctx)
	} else if exitCommand != nil {
		_ = m.Directory.MarkExited(context.WithoutCancel(ctx), &m.Self) // Without it, the node counts as silent.
	}
	drainErr := err
	if checker, isChecker := service.(drainChecker); isChecker && err == nil {
		drainErr = checker.CheckDrainResult()
	}
	drainHandler.Finish(drainErr)
	return err
}

func (m *Member) markDrained(ctx context.Context) {
	var group sync.WaitGroup
	for _, cell := range m.Cells.List() {
		group.Go(func() {
			if err := cell.Client.MarkDrained(ctx, &m.Self); err != nil {
				m.Logger.Warn("cannot record the completed drain; tandem status will list this member as gone", "cell", cell.ID.String(), "error", err)
			}
		})
	}
	group.Wait()
}

// Close releases all resources.
func (m *Member) Close() {
	if m.Listener != nil {
		m.Listener.Close()
	}
	if m.Cells != nil {
		m.Cells.Close()
	}
	if m.Store != nil {
		m.Store.Close()
	}
	if m.stopTracing != nil {
		m.stopTracing()
	}
	m.Process.Close()
}
