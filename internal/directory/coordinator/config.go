package coordinator

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"path/filepath"
	"strings"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/client/pkg/v3/types"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.uber.org/zap"

	"github.com/caldera-inference/tandem/internal/member/address"
	"github.com/caldera-inference/tandem/internal/member/certs"
)

// DefaultPeerPort completes an entry of Config.InitialCluster that has no port.
const DefaultPeerPort = "2380"

const (
	// A failover that coincides with the loss of the leader waits for an
	// election, which starts after one to two election timeouts.
	heartbeatIntervalMs = 30
	electionTimeoutMs   = 300
	// compactionInterval is how often history is discarded, and its minimum age.
	compactionInterval = 3 * time.Minute
	// compactionStepDelay separates the steps of a compaction, which visits every
	// stored key, 1,000 at a time, and blocks all writes during each step.
	compactionStepDelay = 50 * time.Millisecond
	quotaBytes          = 8 << 30
)

// peerWriteTimeout replaces the 5 s of etcd's --raft-write-timeout. After a partition, a
// leader whose send buffer is full ignores the follower's new connection for twice that
// time. See journal/relays.md.
const peerWriteTimeout = 500 * time.Millisecond

func init() { rafthttp.ConnWriteTimeout = peerWriteTimeout }

// Config configures one coordinator. Addresses have the form host:port.
type Config struct {
	Name          string
	DataDirectory string
	// Listen serves clients, and PeerListen the other coordinators. Advertise and
	// PeerAdvertise are the addresses that others dial, if they differ.
	Listen, Advertise         string
	PeerListen, PeerAdvertise string
	// InitialCluster has a name=address entry with the PeerAdvertise of every
	// coordinator. Empty means that this is the only one.
	InitialCluster []string
	// PortOffset is added to the port of every address above.
	PortOffset uint16
	// TLSDirectory, if set, holds the files of package certs. Without it, all
	// addresses must be loopback.
	TLSDirectory string
	// LeaderIndex, if not nil, selects the member that should lead, in the order of their names
	// and modulo their number.
	LeaderIndex *int
	// Logger may be nil.
	Logger *slog.Logger
}

// New validates config and returns a Coordinator that is not running.
func New(config Config) (*Coordinator, error) {
	if config.Name == "" || url.QueryEscape(config.Name) != config.Name {
		return nil, fmt.Errorf("--name %q must consist of ASCII letters, digits, '-', '_' and '.'", config.Name)
	}
	if config.DataDirectory == "" {
		return nil, errors.New("--data-dir is required")
	}
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	identity, err := certs.LoadIdentity(config.TLSDirectory, config.Logger)
	if err != nil {
		return nil, err
	}
	c := &Coordinator{config: config, identity: identity}
	c.suspensionLogLimiter.Interval = comparisonInterval
	c.draining, c.startDrain = context.WithCancel(context.Background())
	if err := c.normalizeListener("", &c.config.Listen, &c.config.Advertise); err != nil {
		return nil, err
	}
	if err := c.normalizeListener("peer-", &c.config.PeerListen, &c.config.PeerAdvertise); err != nil {
		return nil, err
	}
	if err := c.parsePeers(); err != nil {
		return nil, err
	}
	return c, nil
}

func (c *Coordinator) normalizeListener(flagPrefix string, listen, advertise *string) error {
	withoutOffset, err := address.Normalize(*listen, "")
	if err != nil {
		return fmt.Errorf("--%slisten: %w", flagPrefix, err)
	}
	if *listen, err = c.parseAddress(flagPrefix+"listen", withoutOffset, ""); err != nil {
		return err
	}
	_, port, _ := net.SplitHostPort(withoutOffset) // validated above
	if *advertise, err = c.parseAddress(flagPrefix+"advertise", cmp.Or(*advertise, withoutOffset), port); err != nil {
		return err
	}
	if address.IsUnspecified(*advertise) {
		return fmt.Errorf("other members cannot dial %s; set --%sadvertise to this machine's address", *advertise, flagPrefix)
	}
	return nil
}

func (c *Coordinator) parseAddress(flagName, text, defaultPort string) (string, error) {
	hostPort, err := address.Normalize(text, defaultPort)
	if err != nil {
		return "", fmt.Errorf("--%s: %w", flagName, err)
	}
	if strings.HasSuffix(hostPort, ":0") {
		return "", fmt.Errorf("--%s %s: a coordinator needs a fixed port", flagName, hostPort)
	}
	if hostPort, err = address.AddToPort(hostPort, c.config.PortOffset); err != nil {
		return "", fmt.Errorf("--%s: %w", flagName, err)
	}
	return hostPort, certs.CheckEncryption(flagName, hostPort, c.identity)
}

func (c *Coordinator) parsePeers() error {
	c.peers = types.URLsMap{}
	for _, entry := range c.config.InitialCluster {
		if strings.TrimSpace(entry) == "" {
			continue
		}
		name, text, found := strings.Cut(entry, "=")
		if name = strings.TrimSpace(name); !found || name == "" || c.peers[name] != nil {
			return fmt.Errorf("--initial-cluster entry %q: expected name=host:port with a unique name", entry)
		}
		hostPort, err := c.parseAddress("initial-cluster", text, DefaultPeerPort)
		if err != nil {
			return err
		}
		c.peers[name] = types.URLs{c.formatURL(hostPort)}
	}
	own := types.URLs{c.formatURL(c.config.PeerAdvertise)}
	if len(c.peers) == 0 {
		c.peers[c.config.Name] = own
	}
	if c.peers[c.config.Name].String() != own.String() {
		return fmt.Errorf("--initial-cluster must contain %s=%s, from --name and --peer-advertise", c.config.Name, c.config.PeerAdvertise)
	}
	return nil
}

func (c *Coordinator) formatURL(hostPort string) url.URL {
	if c.identity == nil {
		return url.URL{Scheme: "http", Host: hostPort}
	}
	return url.URL{Scheme: "https", Host: hostPort}
}

func (c *Coordinator) getPeerURL() string { return c.peers[c.config.Name].String() }

func (c *Coordinator) newEtcdConfig(ctx context.Context) *embed.Config {
	config := embed.NewConfig()
	config.Name, config.Dir = c.config.Name, c.config.DataDirectory
	config.InitialCluster, config.InitialClusterToken = c.peers.String(), rand.Text()
	config.ListenPeerUrls, config.AdvertisePeerUrls = []url.URL{c.formatURL(c.config.PeerListen)}, c.peers[c.config.Name]
	// serveClients listens for clients.
	config.ListenClientUrls, config.AdvertiseClientUrls = nil, []url.URL{c.formatURL(c.config.Advertise)}
	config.TickMs, config.ElectionMs = heartbeatIntervalMs, electionTimeoutMs
	config.AutoCompactionMode, config.AutoCompactionRetention = embed.CompactorModePeriodic, compactionInterval.String()
	config.CompactionSleepInterval = compactionStepDelay
	config.QuotaBackendBytes = quotaBytes
	config.MaxTxnOps += uint(highPriorityRounds.operationCount)
	config.MaxRequestBytes += uint(highPriorityRounds.operationCount * maxOperationBytes)
	if !c.config.Logger.Enabled(ctx, slog.LevelDebug) {
		// etcd formats each slow request even if the logger discards the message.
		config.WarningUnaryRequestDuration = time.Hour
	}
	config.ZapLoggerBuilder = embed.NewZapLoggerBuilder(c.newEtcdLogger())
	if c.identity != nil {
		config.PeerTLSInfo = transport.TLSInfo{
			CertFile:         filepath.Join(c.config.TLSDirectory, certs.MemberFile),
			KeyFile:          filepath.Join(c.config.TLSDirectory, certs.MemberKeyFile),
			TrustedCAFile:    filepath.Join(c.config.TLSDirectory, certs.CAFile),
			ClientCertAuth:   true,
			ServerName:       certs.MemberName,
			AllowedHostnames: []string{certs.MemberName},
			// A member is identified by MemberName, not by its IP address.
			SkipClientSANVerify: true,
		}
	}
	return config
}

// newClientConfig configures an etcd client. identity may be nil.
func newClientConfig(identity *certs.Identity, endpoints ...string) clientv3.Config {
	return clientv3.Config{Endpoints: endpoints, TLS: identity.NewClientConfig(), Logger: zap.NewNop()}
}
