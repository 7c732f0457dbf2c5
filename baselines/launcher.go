package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/gofrs/flock"
	"github.com/google/renameio/v2"

	"github.com/caldera-inference/tandem/internal/operations/admin"
	"github.com/caldera-inference/tandem/internal/operations/cli/flags"
	"github.com/caldera-inference/tandem/internal/operations/cluster"
)

const (
	// nodesPerShard keeps Valkey's single thread below half a core at 150 streams a node.
	nodesPerShard = 4
	startTimeout  = time.Minute
)

// launcher starts members one after another and records them in a manifest.
type launcher struct {
	*settings
	lock      *flock.Flock
	ports     cluster.PortSet
	manifest  cluster.Manifest
	processes []*cluster.Process
}

// runCluster runs a cluster until SIGINT or SIGTERM.
func runCluster(ctx context.Context, s *settings, usesValkey bool) (err error) {
	if s.nodeCount < 1 || s.gatewayCount < 1 || s.shardCount < 0 {
		return errors.New("nodes, gateways and shards must be positive")
	}
	ctx, stop := signal.NotifyContext(ctx, os.Interrupt, syscall.SIGTERM)
	defer stop()
	if s.directory, err = filepath.Abs(s.directory); err != nil {
		return err
	}
	if err := os.MkdirAll(s.directory, 0o700); err != nil {
		return err
	}
	l := &launcher{settings: s, lock: flock.New(filepath.Join(s.directory, "cluster.lock"))}
	if isLocked, err := l.lock.TryLock(); !isLocked {
		return cmp.Or(err, fmt.Errorf("another cluster is running in %s", s.directory))
	}
	defer l.stop()
	if err := l.startMembers(ctx, usesValkey); err != nil {
		return err
	}
	fmt.Printf("The cluster is ready: tandem bench --dir %s\n", s.directory)
	<-ctx.Done()
	return nil
}

func (l *launcher) stop() {
	os.Remove(filepath.Join(l.directory, cluster.ManifestFile))
	for _, process := range slices.Backward(l.processes) {
		process.Kill()
	}
	l.ports.ReleaseAll()
	l.lock.Close()
}

func (l *launcher) startMembers(ctx context.Context, usesValkey bool) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	primaries := make([]string, cmp.Or(l.shardCount, (l.nodeCount+nodesPerShard-1)/nodesPerShard))
	for index := 0; usesValkey && index < len(primaries); index++ {
		primary, replica := l.newMember("valkey-primary", index), l.newMember("valkey-replica", index)
		if err := l.startValkey(ctx, primary, ""); err != nil {
			return err
		}
		if err := l.startValkey(ctx, replica, primary.Address); err != nil {
			return err
		}
		primaries[index] = primary.Address
		// Valkey takes etcd's role in the manifest, so its CPU time is counted.
		l.manifest.Coordinators = append(l.manifest.Coordinators, primary, replica)
	}
	var nodeAddresses []string
	for index := range l.nodeCount {
		node := l.newMember("node", index)
		if err := l.startSubcommand(ctx, node, "node", map[string]any{
			"valkey": primaries[index%len(primaries)], "block-size": int64(l.blockSize), "memory": int64(l.memory),
			"token-rate": l.tokenRate, "tokens-per-step": l.engine.TokensPerStep, "prefill-rate": l.engine.PrefillRate, "instant-prompts": l.engine.InstantPrompts,
		}); err != nil {
			return err
		}
		l.manifest.Nodes, nodeAddresses = append(l.manifest.Nodes, node), append(nodeAddresses, node.Address)
	}
	for index := range l.gatewayCount {
		gateway := l.newMember("gateway", index)
		gateway.URL = "http://" + gateway.Address
		if err := l.startSubcommand(ctx, gateway, "gateway", map[string]any{"node-addresses": strings.Join(nodeAddresses, ",")}); err != nil {
			return err
		}
		l.manifest.Gateways = append(l.manifest.Gateways, gateway)
	}
	content, err := json.MarshalIndent(&l.manifest, "", "  ")
	if err != nil {
		return err
	}
	return renameio.WriteFile(filepath.Join(l.directory, cluster.ManifestFile), content, 0o644)
}

func (l *launcher) newMember(role string, index int) *cluster.Member {
	name := fmt.Sprintf("%s-%d", role, index)
	return &cluster.Member{
		Name:     name,
		Rack:     name,
		Address:  l.ports.ReserveAddress(),
		AdminURL: "http://" + l.ports.ReserveAddress(),
		LogPath:  filepath.Join(l.directory, name+".log"),
	}
}

func getAdminAddress(member *cluster.Member) string {
	return strings.TrimPrefix(member.AdminURL, "http://")
}

func (l *launcher) startSubcommand(ctx context.Context, member *cluster.Member, subcommand string, flagValues map[string]any) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	member.Command = []string{executable, subcommand}
	member.SetFlag("listen", member.Address)
	member.SetFlag("admin-listen", getAdminAddress(member))
	member.SetFlag(flags.LauncherLock, l.lock.Path())
	for name, value := range flagValues {
		member.SetFlag(name, fmt.Sprint(value))
	}
	client := admin.NewClient(nil)
	return l.startProcess(ctx, member, func() error { return client.Probe(ctx, member.AdminURL+"/readyz") })
}

// startProcess runs member.Command and waits until checkReadiness returns nil.
func (l *launcher) startProcess(ctx context.Context, member *cluster.Member, checkReadiness func() error) error {
	if err := l.ports.Err(); err != nil {
		return err
	}
	process, err := cluster.StartProcess(member.Command, member.LogPath)
	if err != nil {
		return err
	}
	member.PID, l.processes = process.GetPID(), append(l.processes, process)
	for {
		problem := checkReadiness()
		if problem == nil {
			return nil
		}
		select {
		case <-process.Exited():
			return fmt.Errorf("%s failed to start: %s", member.Name, cluster.ReadLogTail(member.LogPath))
		case <-ctx.Done():
			return fmt.Errorf("%s is not ready: %w", member.Name, problem)
		case <-time.After(10 * time.Millisecond):
		}
	}
}
