package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/caldera-inference/tandem/internal/member/certs"
	"github.com/caldera-inference/tandem/internal/operations/cluster"
)

const (
	coordinatorCount = 3
	readyTimeout     = 2 * time.Minute
)

// etcdCluster is a set of coordinator processes with a temporary directory.
type etcdCluster struct {
	directory    string
	ports        cluster.PortSet
	endpoints    []string
	tlsConfig    *tls.Config
	coordinators []*coordinatorProcess
	client       *clientv3.Client
}

type coordinatorProcess struct {
	command []string
	logPath string
	process *cluster.Process
	status  *clientv3.StatusResponse // as of the latest waitForLeader
}

func (e *etcdCluster) start(ctx context.Context, coordinatorFlags []string) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	if e.directory, err = os.MkdirTemp("", "fleetbench"); err != nil {
		return err
	}
	tlsDirectory := filepath.Join(e.directory, "tls")
	if err := certs.Issue(tlsDirectory, nil); err != nil {
		return err
	}
	identity, err := certs.LoadIdentity(tlsDirectory, slog.Default())
	if err != nil {
		return err
	}
	e.tlsConfig = identity.NewClientConfig()
	var peers []string
	for index := range coordinatorCount {
		e.endpoints = append(e.endpoints, e.ports.ReserveAddress())
		peers = append(peers, fmt.Sprintf("coordinator-%d=%s", index, e.ports.ReserveAddress()))
	}
	if err := e.ports.Err(); err != nil {
		return err
	}
	for index, peer := range peers {
		name, peerAddress, _ := strings.Cut(peer, "=")
		coordinator := &coordinatorProcess{logPath: filepath.Join(e.directory, name+".log"), command: []string{
			executable, "coordinator", "--name", name, "--data-dir", filepath.Join(e.directory, name), "--tls-dir", tlsDirectory,
			"--listen", e.endpoints[index], "--peer-listen", peerAddress, "--initial-cluster", strings.Join(peers, ","),
		}}
		coordinator.command = append(coordinator.command, coordinatorFlags...)
		if err := coordinator.restart(); err != nil {
			return err
		}
		e.coordinators = append(e.coordinators, coordinator)
	}
	if e.client, err = clientv3.New(clientv3.Config{Endpoints: e.endpoints, TLS: e.tlsConfig, Logger: zap.NewNop()}); err != nil {
		return err
	}
	_, err = e.waitForLeader(ctx)
	return err
}

func (e *etcdCluster) stop() {
	if e.client != nil {
		e.client.Close()
	}
	for _, coordinator := range e.coordinators {
		coordinator.process.Kill()
	}
	e.ports.ReleaseAll()
	os.RemoveAll(e.directory)
}

// waitForLeader returns the leader once all coordinators respond.
func (e *etcdCluster) waitForLeader(ctx context.Context) (leader *coordinatorProcess, err error) {
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	for leader == nil {
		for index, coordinator := range e.coordinators {
			if coordinator.status, err = e.client.Status(ctx, e.endpoints[index]); err != nil {
				return nil, fmt.Errorf("get the status of %s: %w\n%s", e.endpoints[index], err, cluster.ReadLogTail(coordinator.logPath))
			}
			if coordinator.status.Leader == coordinator.status.Header.MemberId {
				leader = coordinator
			}
		}
	}
	return leader, nil
}

func (c *coordinatorProcess) restart() error {
	if c.process != nil {
		c.process.Kill()
	}
	process, err := cluster.StartProcess(c.command, c.logPath)
	if err == nil {
		c.process = process
	}
	return err
}

// starveUntilDone lets the process run for a third of the time, as a busy hypervisor does, until ctx ends.
func (c *coordinatorProcess) starveUntilDone(ctx context.Context) (err error) {
	const timeSlice = 8 * time.Millisecond
	for err == nil && ctx.Err() == nil {
		err = c.process.Signal(syscall.SIGSTOP)
		time.Sleep(2 * timeSlice)
		err = errors.Join(err, c.process.Signal(syscall.SIGCONT))
		time.Sleep(timeSlice)
	}
	return err
}

// compactHistory returns when one coordinator has finished the compaction.
func (e *etcdCluster) compactHistory(ctx context.Context, revision int64) error {
	_, err := e.client.Compact(ctx, revision, clientv3.WithCompactPhysical())
	return err
}

// readCPUTimes returns the CPU seconds of this process, which runs all members, and
// then of each coordinator.
func (e *etcdCluster) readCPUTimes() []float64 {
	times := []float64{readCPUTime(os.Getpid())}
	for _, coordinator := range e.coordinators {
		times = append(times, readCPUTime(coordinator.process.GetPID()))
	}
	return times
}

// readCPUTime returns 0 for a process that has been killed.
func readCPUTime(pid int) (seconds float64) {
	process, _ := procfs.NewProc(pid)
	status, _ := process.Stat()
	return status.CPUTime()
}
