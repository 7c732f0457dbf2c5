package harness

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/caldera-inference/tandem/internal/operations/cluster"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/test/history"
	"github.com/caldera-inference/tandem/test/proxy"
)

// EngineFault is a fault of the engine of a node under Config.FaultyEngine.
type EngineFault syscall.Signal

// The engine faults; see command faultynode.
const (
	StuckSteps      = EngineFault(syscall.SIGUSR1)
	SlowSteps       = EngineFault(syscall.SIGUSR2)
	FailingSteps    = EngineFault(syscall.SIGALRM)
	InexactRebuilds = EngineFault(syscall.SIGWINCH)
)

// The methods that inject a fault do not wait, so an interceptor may call them.

// Kill sends SIGKILL to member.
func (s *Scenario) Kill(member *cluster.Member) {
	_ = s.network.setRunning(member, false) // Fails only for a start.
	s.injectSignal(history.FaultKill, member, syscall.SIGKILL, s.exiting)
}

// Drain sends SIGTERM to member.
func (s *Scenario) Drain(member *cluster.Member) {
	s.injectSignal(history.FaultDrain, member, syscall.SIGTERM, s.exiting)
}

// Pause sends SIGSTOP to member.
func (s *Scenario) Pause(member *cluster.Member) {
	s.injectSignal(history.FaultPause, member, syscall.SIGSTOP, s.signalled)
}

// BreakEngine starts fault in the engine of node.
func (s *Scenario) BreakEngine(node *cluster.Member, fault EngineFault) {
	s.injectSignal(history.FaultEngine, node, syscall.Signal(fault), s.signalled)
}

// Poison makes the next input of session fail on every engine of Config.FaultyEngine.
func (s *Scenario) Poison(session *Session) {
	session.Prefix = "POISON-PROMPT"
	s.Recorder.AddFault(history.FaultPoison, session.ID)
}

func (s *Scenario) injectSignal(kind history.FaultKind, member *cluster.Member, signal syscall.Signal, affected map[*cluster.Member]bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	affected[member] = true
	s.Recorder.AddFault(kind, member.Name)
	if err := s.Signal(member, signal); err != nil {
		s.T.Error(err)
	}
}

// CutOff cuts all paths from and to member, without resetting a connection.
func (s *Scenario) CutOff(member *cluster.Member) {
	s.Cut(proxy.Path{From: member.Name}, proxy.Path{To: member.Name})
}

// RefuseConnections cuts members off and closes their ports while they keep running, as a
// firewall can. It needs the topology Proxied.
func (s *Scenario) RefuseConnections(members ...*cluster.Member) (acceptConnections func()) {
	for _, member := range members {
		s.CutOff(member)
	}
	setListening := func(isListening bool) {
		for _, member := range members {
			s.Require(s.network.setRunning(member, isListening))
		}
	}
	setListening(false)
	for _, member := range members {
		for _, listener := range s.network.(*loopbackNetwork).listeners[member] {
			listener.CloseConnections()
		}
		s.network.(*loopbackNetwork).CloseConnectionsFrom(member.Name)
	}
	return func() { setListening(true) }
}

// Cut interrupts the traffic on paths.
func (s *Scenario) Cut(paths ...proxy.Path) {
	if s.Config.Topology == Direct {
		s.T.Error("the topology Direct permits no partition")
	}
	for _, path := range paths {
		for _, name := range []string{path.From, path.To} {
			if name != proxy.Any {
				s.Recorder.AddFault(history.FaultPartition, name)
			}
		}
	}
	s.network.Cut(paths...)
}

// DelayBlocks makes each block take delay until the end of the scenario, so that a copy
// lasts as long as that of a larger context. It needs the topology Proxied.
func (s *Scenario) DelayBlocks(delay time.Duration) {
	proxies := s.network.(*loopbackNetwork)
	proxies.SetBlockDelay(delay)
	s.T.Cleanup(func() { proxies.SetBlockDelay(0) })
}

// WithholdBlock keeps the block id from every receiver until the end of the scenario. It needs
// the topology Proxied.
func (s *Scenario) WithholdBlock(id proxy.BlockID) {
	s.T.Cleanup(s.network.(*loopbackNetwork).WithholdBlock(id))
}

// Heal ends all partitions, pauses and engine faults.
func (s *Scenario) Heal() {
	s.network.Heal()
	for _, member := range s.takeMembers(s.signalled) {
		s.Resume(member)
	}
}

// Resume ends the pause or engine fault of member.
func (s *Scenario) Resume(member *cluster.Member) {
	_ = s.Signal(member, syscall.SIGCONT) // Fails if the member was killed too.
}

func (s *Scenario) takeMembers(set map[*cluster.Member]bool) []*cluster.Member {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer clear(set)
	return slices.Collect(maps.Keys(set))
}

// WaitForExitCode returns the exit code of a member that was killed or drained.
func (s *Scenario) WaitForExitCode(member *cluster.Member) int {
	s.T.Helper()
	s.WaitUntil(func(context.Context) error {
		if s.getExitState(member) == nil {
			return fmt.Errorf("%s still runs", member.Name)
		}
		return nil
	})
	return s.getExitState(member).ExitCode()
}

// RestartMembers starts the killed and drained members again, under their names
// and addresses.
func (s *Scenario) RestartMembers() {
	s.T.Helper()
	for _, member := range s.takeMembers(s.exiting) {
		s.WaitForExitCode(member)
		s.exitStates.Delete(member)
		s.Require(s.network.setRunning(member, true))
		s.Require(s.Restart(s.ctx, member))
	}
}

// Recover ends all faults, and waits until all members are ready and the load
// makes progress.
func (s *Scenario) Recover() {
	s.T.Helper()
	s.Heal()
	s.RestartMembers()
	s.Require(s.WaitUntilReady(s.ctx, s.ListMembers()...))
	s.WaitForProgress()
}

// Intercept passes packets to interceptor until it returns true; the result waits
// for that. It needs the topology Proxied.
func (s *Scenario) Intercept(interceptor proxy.Interceptor) (waitUntilRemoved func()) {
	var isRemoved atomic.Bool
	proxies := s.network.(*loopbackNetwork)
	proxies.SetInterceptor(func(packet proxy.Packet) bool {
		isRemoved.Store(interceptor(packet))
		return isRemoved.Load()
	})
	s.T.Cleanup(func() { proxies.SetInterceptor(nil) })
	return func() {
		s.T.Helper()
		s.WaitUntil(func(context.Context) error {
			if !isRemoved.Load() {
				return errors.New("no packet has satisfied the interceptor")
			}
			return nil
		})
	}
}

// GetMember returns the member called name.
func (s *Scenario) GetMember(name string) *cluster.Member {
	member, err := s.FindMember(name)
	if err != nil {
		panic(err)
	}
	return member
}

// GetMemberByID returns the member that has or had the incarnation id.
func (s *Scenario) GetMemberByID(id wire.MemberID) *cluster.Member {
	return s.GetMember(s.Recorder.GetName(id))
}

// FindEtcdLeader returns the coordinator that leads etcd.
func (s *Scenario) FindEtcdLeader() (leader *cluster.Member) {
	s.T.Helper()
	s.WaitUntil(func(context.Context) error {
		for _, leader = range s.Coordinators {
			if s.SumMetric("etcd_server_is_leader", leader) == 1 {
				return nil
			}
		}
		return errors.New("etcd has no leader")
	})
	return leader
}
