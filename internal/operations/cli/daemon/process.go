// Package daemon assembles a long-running member from its flags: logger,
// certificates, listeners, admin server, directory client and signal handling.
package daemon

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"runtime"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/pflag"

	"github.com/caldera-inference/tandem/internal/member/address"
	"github.com/caldera-inference/tandem/internal/member/certs"
	"github.com/caldera-inference/tandem/internal/member/logging"
	"github.com/caldera-inference/tandem/internal/member/processors"
	"github.com/caldera-inference/tandem/internal/operations/admin"
	"github.com/caldera-inference/tandem/internal/operations/cli/flags"
)

// anyLoopbackPort lets several members run on one machine without any flags.
const anyLoopbackPort = "127.0.0.1:0"

// logTimeout is how long a log line may delay its caller, far below any timeout of the protocol.
const logTimeout = 20 * time.Millisecond

// ProcessOptions holds the flags of every node, gateway and coordinator.
type ProcessOptions struct {
	AdminListen  string
	TLSDirectory string
	LogLevel     slog.Level
	MaxProcs     uint16
	// OpenListener binds the process's addresses. AddFlags sets its default.
	OpenListener func(hostPort string) (net.Listener, error)
}

// AddFlags binds o to set.
func (o *ProcessOptions) AddFlags(set *pflag.FlagSet) {
	o.OpenListener = address.Listen
	set.StringVar(&o.AdminListen, "admin-listen", anyLoopbackPort, "`address` for health checks, metrics and operator endpoints")
	flags.AddTLSDirectory(set, &o.TLSDirectory)
	flags.AddLogLevel(set, &o.LogLevel)
	set.Uint16Var(&o.MaxProcs, "max-procs", 0, "`number` of cores that a member uses at once, as GOMAXPROCS (default: follows the load)")
}

// Process holds the resources of every node, gateway and coordinator.
type Process struct {
	Logger             *slog.Logger
	Identity           *certs.Identity // nil without --tls-dir
	Admin              *admin.Server
	hasFixedProcessors bool
	log                *logging.Writer
}

// OpenProcess loads the certificates and binds the admin address, which serves the
// metrics of gatherer. The caller must call Close.
func OpenProcess(options *ProcessOptions, gatherer prometheus.Gatherer) (_ *Process, err error) {
	runtime.GOMAXPROCS(int(options.MaxProcs)) // 0 changes nothing.
	log := logging.NewWriter(os.Stderr, logTimeout)
	p := &Process{
		log:                log,
		hasFixedProcessors: options.MaxProcs > 0,
		Logger:             slog.New(logging.NewHandler(log, &slog.HandlerOptions{Level: options.LogLevel, ReplaceAttr: formatDuration})),
	}
	if p.Identity, err = certs.LoadIdentity(options.TLSDirectory, p.Logger); err != nil {
		return nil, fmt.Errorf("--tls-dir: %w", err)
	}
	adminAddress, err := p.ParseAddress("admin-listen", options.AdminListen)
	if err != nil {
		return nil, err
	}
	p.Admin, err = admin.Listen(admin.Config{Address: adminAddress, OpenListener: options.OpenListener, Identity: p.Identity, Gatherer: gatherer, Logger: p.Logger})
	if err != nil {
		return nil, fmt.Errorf("--admin-listen: %w", err)
	}
	return p, nil
}

// formatDuration logs a duration with its unit instead of as nanoseconds.
func formatDuration(_ []string, attribute slog.Attr) slog.Attr {
	if attribute.Value.Kind() == slog.KindDuration {
		return slog.String(attribute.Key, attribute.Value.String())
	}
	return attribute
}

// ParseAddress returns the value of the flag flagName as host:port. Without
// --tls-dir it accepts only loopback.
func (p *Process) ParseAddress(flagName, value string) (string, error) {
	hostPort, err := address.Normalize(value, "")
	if err != nil {
		return "", fmt.Errorf("--%s: %w", flagName, err)
	}
	return hostPort, certs.CheckEncryption(flagName, hostPort, p.Identity)
}

// Service is the work of a process.
type Service interface {
	// Run blocks until the service has drained or failed, or ctx has ended.
	Run(ctx context.Context) error
	// Drain starts a graceful stop and returns at once. It is idempotent.
	Drain()
	// IsReady answers /readyz.
	IsReady() bool
}

// Run runs service and the admin server. The first SIGINT or SIGTERM drains the
// service; the second exits the process at once. SIGHUP only drains, because a closed
// terminal can send it twice.
func (p *Process) Run(ctx context.Context, service Service) error {
	signals := make(chan os.Signal, 2)
	signal.Notify(signals, os.Interrupt, syscall.SIGTERM)
	defer signal.Stop(signals)
	hangups := make(chan os.Signal, 1)
	if !signal.Ignored(syscall.SIGHUP) { // as under nohup
		signal.Notify(hangups, syscall.SIGHUP)
	}
	// The same signal may end the reader of the log, as in "tandem node 2>&1 | tee".
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)

	if !p.hasFixedProcessors {
		scaling, stopScaling := context.WithCancel(ctx)
		defer stopScaling()
		go processors.Scale(scaling)
	}

	results := make(chan error, 2)
	go func() { results <- p.Admin.Serve(service.IsReady) }()
	go func() { results <- service.Run(ctx) }()
	for signalled := false; ; {
		select {
		case err := <-results:
			return err
		case <-hangups:
			p.Logger.Info("draining on SIGHUP")
			go service.Drain()
		case received := <-signals:
			if signalled {
				p.Logger.Warn("exiting on a second signal before the drain has finished", "signal", received.String())
				os.Exit(1) //nolint:gocritic // Cleanup could block behind a stuck service.
			}
			signalled = true
			p.Logger.Info("draining on a signal; a second one exits at once", "signal", received.String())
			go service.Drain()
		}
	}
}

// Close stops the admin server, and flushes the log.
func (p *Process) Close() {
	p.Admin.Close()
	p.log.Flush(logging.ExitTimeout)
}
