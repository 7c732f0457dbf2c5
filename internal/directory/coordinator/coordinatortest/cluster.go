// Package coordinatortest runs real coordinators inside a test's process.
package coordinatortest

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/directory/coordinator"
	"github.com/caldera-inference/tandem/internal/operations/cluster"
)

const readyTimeout = time.Minute

// Start runs one coordinator until the test ends and returns its endpoints.
func Start(t testing.TB) []string {
	t.Helper()
	members := NewCluster(t, 1)
	members.Start()
	return members.ListEndpoints()
}

// Cluster is the members of one etcd cluster.
type Cluster []*Member

// Member is a coordinator that a test can stop and start. It stops when the
// test ends.
type Member struct {
	// Config may be modified while the member is stopped.
	Config coordinator.Config

	t       testing.TB
	running *coordinator.Coordinator
	stopped chan struct{}
}

// NewCluster returns memberCount members that are not started.
func NewCluster(t testing.TB, memberCount int) Cluster {
	t.Helper()
	var ports cluster.PortSet
	t.Cleanup(ports.ReleaseAll)
	members := make(Cluster, memberCount)
	initialCluster := make([]string, memberCount)
	for index := range members {
		name := fmt.Sprintf("coordinator-%d", index)
		member := &Member{t: t, Config: coordinator.Config{
			Name:           name,
			DataDirectory:  t.TempDir(),
			Listen:         ports.ReserveAddress(),
			PeerListen:     ports.ReserveAddress(),
			InitialCluster: initialCluster,
		}}
		t.Cleanup(member.Stop)
		members[index], initialCluster[index] = member, name+"="+member.Config.PeerListen
	}
	if err := ports.Err(); err != nil {
		t.Fatal(err)
	}
	return members
}

// Start starts the members and waits until they are ready.
func (c Cluster) Start() {
	for _, member := range c {
		member.Start()
	}
	for _, member := range c {
		member.WaitUntilReady()
	}
}

// ListEndpoints returns the members' client addresses.
func (c Cluster) ListEndpoints() []string {
	var endpoints []string
	for _, member := range c {
		endpoints = append(endpoints, member.Config.Listen)
	}
	return endpoints
}

// Start starts the member without waiting for it.
func (m *Member) Start() {
	m.t.Helper()
	running, err := coordinator.New(m.Config)
	if err != nil {
		m.t.Fatal(err)
	}
	m.running, m.stopped = running, make(chan struct{})
	go func() {
		defer close(m.stopped)
		if err := running.Run(context.Background()); err != nil {
			m.t.Errorf("%s: %v", m.Config.Name, err)
		}
	}()
}

// Stop stops the member, if it runs, and waits for that.
func (m *Member) Stop() {
	if m.running != nil {
		m.running.Drain()
		<-m.stopped
	}
}

// IsReady reports whether the started member accepts clients and knows a leader.
func (m *Member) IsReady() bool { return m.running.IsReady() }

// WaitUntilReady fails the test unless the member becomes ready.
func (m *Member) WaitUntilReady() {
	m.t.Helper()
	for timeout := time.After(readyTimeout); !m.IsReady(); {
		select {
		case <-m.stopped:
			m.t.Fatalf("%s stopped before it was ready", m.Config.Name)
		case <-timeout:
			m.t.Fatalf("%s is not ready after %v", m.Config.Name, readyTimeout)
		case <-time.After(10 * time.Millisecond):
		}
	}
}
