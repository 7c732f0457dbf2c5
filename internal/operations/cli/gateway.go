package cli

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/caldera-inference/tandem/internal/gateway"
	"github.com/caldera-inference/tandem/internal/gateway/handover"
	"github.com/caldera-inference/tandem/internal/gateway/imagefile"
	"github.com/caldera-inference/tandem/internal/gateway/queue"
	"github.com/caldera-inference/tandem/internal/member/address"
	"github.com/caldera-inference/tandem/internal/member/certs"
	"github.com/caldera-inference/tandem/internal/member/garbage"
	"github.com/caldera-inference/tandem/internal/operations/admin"
	"github.com/caldera-inference/tandem/internal/operations/cli/daemon"
	"github.com/caldera-inference/tandem/internal/operations/cli/flags"
	"github.com/caldera-inference/tandem/internal/operations/dashboard"
	"github.com/caldera-inference/tandem/internal/operations/overview"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

type gatewayOptions struct {
	daemon.MemberOptions
	httpListen       string
	apiKeys          flags.Path
	allowedOrigins   flags.List
	imageHosts       flags.List
	httpsCertificate flags.Path
	httpsKey         flags.Path
	protection       wire.Protection
	queueTimeout     time.Duration
	queueMemory      flags.Size
}

func newGatewayCommand() *cobra.Command {
	options := gatewayOptions{protection: wire.ProtectionFull, queueMemory: queue.DefaultMaxBytes}
	options.DrainTimeout = gateway.DefaultDrainTimeout
	command := &cobra.Command{
		Use:   "gateway",
		Short: "Run a gateway, which serves the HTTP API",
		Long: `Run a gateway, which serves the session API and OpenAI's and Anthropic's APIs.

SIGTERM drains it: it fails readiness, lets its streams finish, and after
--drain-timeout tells the remaining clients to resume on another gateway.

To restart it, run the same command again. A gateway with the same --name and
--http-listen takes over the ports, and the previous one finishes its streams.`,
		Example: `  tandem gateway

  tandem gateway --listen 10.0.0.8:7000 --tls-dir tls --etcd-endpoints 10.0.0.1,10.0.1.1,10.0.2.1 \
    --http-listen :8443 --api-keys keys.txt --https-cert tls/https.pem --https-key tls/https-key.pem`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return runGateway(command.Context(), &options) },
	}
	set := command.Flags()
	set.SortFlags = false
	set.StringVar(&options.httpListen, "http-listen", "127.0.0.1:8080", "`address` for clients")
	set.Var(&options.apiKeys, "api-keys", "file with a KEY TENANT pair on each line; required unless clients connect on loopback")
	set.Var(&options.protection, "protection", "what other nodes keep of new sessions, unless a key's line says otherwise; with log, a failover prefills the context again")
	set.DurationVar(&options.queueTimeout, "queue-timeout", queue.DefaultTimeout, "how long a turn waits for capacity before it gets 503; an attempt in progress gets 2s more, and 10s in all; 0 refuses at once")
	set.Var(&options.queueMemory, "queue-memory", "memory for the requests that wait for capacity")
	set.Var(&options.httpsCertificate, "https-cert", "PEM certificate chain; with --https-key, clients are served over HTTPS")
	set.Var(&options.httpsKey, "https-key", "PEM private key of --https-cert")
	set.Var(&options.allowedOrigins, "allow-origins", "comma-separated `origins` of web pages that may call the API, such as https://*.example.com")
	set.Var(&options.imageHosts, "image-hosts", "comma-separated `hosts` from which image URLs are fetched, such as *.example.com or 10.0.0.5:9000 (default: none)")
	options.AddFlags(set)
	flags.AddSeedEndpoints(set, &options.SeedEndpoints)
	return command
}

func runGateway(ctx context.Context, options *gatewayOptions) error {
	if err := imagefile.Hosts(options.imageHosts).Validate(); err != nil {
		return fmt.Errorf("--image-hosts: %w", err)
	}
	httpAddress, err := parseClientAddress(options)
	if err != nil {
		return err
	}
	listeners, err := handover.OpenSet(httpAddress, handover.Identity{Name: options.Name, EtcdEndpoints: options.Endpoints})
	if err != nil {
		return fmt.Errorf("--http-listen: %w", err)
	}
	options.OpenListener = listeners.Listen
	httpListener, err := listeners.Listen(httpAddress)
	if err != nil {
		return fmt.Errorf("--http-listen: %w", err)
	}
	defer httpListener.Close()
	member, err := daemon.OpenMember(wire.KindGateway, &options.MemberOptions)
	if err != nil {
		return err
	}
	defer member.Close()

	config := gateway.Config{
		Self:            member.Self,
		Cells:           member.Cells,
		Listener:        member.Listener,
		ServerTLS:       member.Identity.NewServerConfig(),
		ClientTLS:       member.Identity.NewClientConfig(),
		HTTPListener:    httpListener,
		APIKeysPath:     string(options.apiKeys),
		Protection:      options.protection,
		QueueTimeout:    options.queueTimeout,
		QueueBytes:      int64(options.queueMemory),
		AllowedOrigins:  options.allowedOrigins,
		ImageHosts:      imagefile.Hosts(options.imageHosts),
		Store:           member.Store,
		IdleTimeout:     options.IdleTimeout,
		ResidentTimeout: options.ResidentTimeout,
		DrainTimeout:    options.DrainTimeout,
		Logger:          member.Logger,
		Registerer:      member.Registry,
	}
	if options.httpsKey != "" {
		if config.HTTPS, err = certs.LoadHTTPSConfig(string(options.httpsCertificate), string(options.httpsKey), member.Logger); err != nil {
			return err
		}
	} else if !address.IsLoopback(httpListener.Addr().String()) {
		member.Logger.Warn("API keys and prompts arrive unencrypted; set --https-cert unless a proxy terminates TLS")
	}
	service, err := gateway.New(config)
	if err != nil {
		return err
	}
	member.Admin.HandleJSON("GET /v1/gateway", func() any {
		return map[string]any{"member": member.Self, "stats": service.GetStats()}
	})
	overview.MountGateway(member.Admin, member.Self.ID, service)
	dashboard.Mount(member.Admin, overview.NewCellSource(member.Cells), admin.NewClient(member.Identity).WithKeepAlive())
	member.Logger.Info("listening for clients", "address", httpListener.Addr().String(), "https", config.HTTPS != nil)
	go garbage.AdjustPercent(ctx, gateway.ComputeGCPercent)
	stopFunctions := make(chan func(), 1)
	go waitForSuccessor(ctx, listeners, member, service, stopFunctions)
	defer func() {
		if len(stopFunctions) > 0 {
			(<-stopFunctions)()
		}
	}()
	return member.Run(ctx, service, func() string { return fmt.Sprintf("%d open streams", service.GetStats().Streams) })
}

// waitForSuccessor drains service, under another name and on the ports to which its
// listeners have moved, once a successor has taken over. It then forwards the metrics to the
// successor, and sends the function that ends this to stopFunctions.
func waitForSuccessor(ctx context.Context, listeners *handover.Set, member *daemon.Member, service *gateway.Gateway, stopFunctions chan<- func()) {
	isReplaced, err := listeners.Run(ctx, service, member.Logger)
	if err != nil {
		member.Logger.Error("the handover of the listeners to a successor is not working", "error", err)
	}
	if !isReplaced {
		return
	}
	self := member.Self
	host := address.GetHost(self.Address)
	self.Name = fmt.Sprintf("%s-draining-%d", self.Name, os.Getpid())
	self.Address = net.JoinHostPort(host, fmt.Sprint(member.Listener.Addr().(*net.TCPAddr).Port))
	self.AdminURL = member.Admin.FormatURL(host)
	if self.AdminURL != member.Self.AdminURL { // Only a fixed port passes to the successor.
		stopFunctions <- admin.NewClient(member.Identity).ForwardMetrics(member.Registry, member.Self.AdminURL)
	}
	member.Logger.Info("a successor has taken over", "new_name", self.Name, "address", self.Address, "admin_url", self.AdminURL)
	service.HandOver(self)
}

func parseClientAddress(options *gatewayOptions) (string, error) {
	hostPort, err := address.Normalize(options.httpListen, "")
	switch {
	case err != nil:
		return "", fmt.Errorf("--http-listen: %w", err)
	case options.apiKeys == "" && !address.IsLoopback(hostPort):
		return "", fmt.Errorf("--http-listen %s is not a loopback address, so --api-keys is required", hostPort)
	case (options.httpsCertificate == "") != (options.httpsKey == ""):
		return "", errors.New("--https-cert and --https-key must be set together")
	}
	return hostPort, nil
}
