package coordinator_test

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/directory"
	"github.com/caldera-inference/tandem/internal/directory/coordinator"
	"github.com/caldera-inference/tandem/internal/directory/coordinator/coordinatortest"
	"github.com/caldera-inference/tandem/internal/operations/cluster"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

// TestMain makes the test binary run a coordinator when startProcess starts it.
func TestMain(m *testing.M) {
	if len(os.Args) != 3 || os.Args[1] != "coordinator" {
		m.Run()
		return
	}
	var config coordinator.Config
	if err := json.Unmarshal([]byte(os.Args[2]), &config); err != nil {
		log.Fatal(err)
	}
	member, err := coordinator.New(config)
	if err != nil {
		log.Fatal(err)
	}
	log.Fatal(member.Run(context.Background()))
}

func startProcess(t *testing.T, member *coordinatortest.Member) *cluster.Process {
	config, err := json.Marshal(member.Config)
	assertNoError(t, err)
	process, err := cluster.StartProcess([]string{os.Args[0], "coordinator", string(config)}, filepath.Join(t.TempDir(), "log"))
	assertNoError(t, err)
	t.Cleanup(process.Kill)
	return process
}

// registerNodes keeps nodeCount nodes registered, and counts the registrations that end.
func registerNodes(t *testing.T, endpoints []string, nodeCount int) (endCount *atomic.Int64) {
	endCount = new(atomic.Int64)
	var running, unregistered sync.WaitGroup
	t.Cleanup(running.Wait)
	for index := range nodeCount {
		client, err := directory.Open(directory.Config{Endpoints: endpoints})
		assertNoError(t, err)
		unregistered.Add(1)
		markRegistered := sync.OnceFunc(unregistered.Done)
		running.Go(func() {
			defer client.Close()
			self := wire.Member{ID: wire.MemberID(index + 1), Kind: wire.KindNode, Name: fmt.Sprint(index)}
			client.Register(t.Context(), self, func(registration wire.Registration, _ time.Time) {
				markRegistered()
				if registration == 0 {
					endCount.Add(1)
				}
			})
		})
	}
	unregistered.Wait()
	return endCount
}

func TestResumedLeaderEndsNoRegistration(t *testing.T) { assertRegistrationsSurviveFreeze(t, 3) }

func TestResumedOnlyMemberEndsNoRegistration(t *testing.T) { assertRegistrationsSurviveFreeze(t, 1) }

func assertRegistrationsSurviveFreeze(t *testing.T, memberCount int) {
	longtest.SkipUnlessEnabled(t)
	// Both exceed the TTL of a registration and the timeout of a lost proposal.
	const freezeDuration, recoveryDuration = 7 * time.Second, 8 * time.Second
	members := coordinatortest.NewCluster(t, memberCount)
	var processes []*cluster.Process
	for _, member := range members {
		processes = append(processes, startProcess(t, member))
	}
	t.Parallel() // not earlier: until its exec, a child keeps other tests' closed listeners open
	endCount := registerNodes(t, members.ListEndpoints(), 40)
	var leader *cluster.Process
	for index := 0; leader == nil; index = (index + 1) % memberCount {
		status, err := openClient(t, members[index]).Status(t.Context(), members[index].Config.Listen)
		assertNoError(t, err)
		if status.Leader == status.Header.MemberId {
			leader = processes[index]
		}
	}

	assertNoError(t, leader.Signal(syscall.SIGSTOP))
	time.Sleep(freezeDuration)
	assertNoError(t, leader.Signal(syscall.SIGCONT))
	time.Sleep(recoveryDuration)
	if endCount.Load() > 0 {
		t.Errorf("%d registrations ended, expected 0", endCount.Load())
	}
}
