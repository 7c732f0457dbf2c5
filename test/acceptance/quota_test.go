package acceptance

import (
	"bytes"
	"io"
	"net/http"
	"syscall"
	"testing"
	"time"
)

// Values of etcd's AlarmRequest.action.
const (
	activateAlarm   = 1
	deactivateAlarm = 2
)

// setQuotaAlarm sets etcd's NOSPACE alarm, the state that a full quota causes,
// through the gRPC method that `etcdctl alarm disarm` calls.
func (c *cluster) setQuotaAlarm(action byte) {
	// One uncompressed gRPC message: the action, member 1 and the alarm NOSPACE.
	message := []byte{0, 0, 0, 0, 6, 0x08, action, 0x10, 1, 0x18, 1}
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	defer transport.CloseIdleConnections()
	client := &http.Client{Transport: transport, Timeout: 5 * time.Second}
	response, err := client.Post("http://"+c.Coordinators[0].Address+"/etcdserverpb.Maintenance/Alarm", "application/grpc", bytes.NewReader(message))
	requireNoError(c.t, err)
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	requireNoError(c.t, err)
	if response.Trailer.Get("Grpc-Status") != "0" {
		c.t.Fatalf("alarm action %d: header %v, trailer %v", action, response.Header, response.Trailer)
	}
}

// runFullQuota expects healthy sessions to be unaffected by a full quota, also
// after a false suspicion or a drain whose swaps etcd refuses.
func runFullQuota(t *testing.T) {
	c := startCheckedCluster(t, "--gateways 2 --block-size 1024", "directory_unavailable")
	turns, idleTurns := c.startConcurrentTurns(24, 100, 4000), c.startConcurrentTurns(8, 100, 1)
	c.setQuotaAlarm(activateAlarm)
	refused := c.newSession()
	c.expectResponse(c.sendRequest(refused.newTurn("", 1).request), 503, "directory_unavailable")
	for _, node := range c.Nodes[:2] {
		c.sendSignal(syscall.SIGSTOP, node)
		time.Sleep(600 * time.Millisecond)
		c.sendSignal(syscall.SIGCONT, node)
		time.Sleep(pauseLimit)
	}
	c.sendSignal(syscall.SIGTERM, c.Nodes[2])
	// Longer than a registration lasts without renewal.
	time.Sleep(6 * time.Second)
	for _, u := range idleTurns {
		u.expectOutcome("length")
		u.session.runTurn("next", 4)
		u.session.deleteSession()
	}
	c.setQuotaAlarm(deactivateAlarm)
	c.restartMembers(c.Nodes[2])
	c.expectResponse(refused.sendRequest("GET", ""), 404, "not_found")
	c.injectFaults(nodeFaults[:1])
	c.deleteSessions(append(turns, c.newSession().runTurn("", 1)))
}

// runCrashAtFullQuota expects a failover to wait for the alarm's end, for longer
// than protection_lost takes, and then to resume within pauseLimit.
func runCrashAtFullQuota(t *testing.T) {
	c := startCluster(t, "--coordinators 3 --block-size 1024")
	turns := c.startConcurrentTurns(24, 100, 4000)
	c.setQuotaAlarm(activateAlarm)
	c.sendSignal(syscall.SIGKILL, c.Nodes[0])
	time.Sleep(10 * time.Second)
	c.setQuotaAlarm(deactivateAlarm)
	var pausedEventIDs []int64
	for _, u := range turns {
		pausedEventIDs = append(pausedEventIDs, u.session.lastEventID.Load())
	}
	time.Sleep(pauseLimit)
	for index, u := range turns {
		expectEqual(t, "progress of "+u.session.id+" after the alarm", u.session.lastEventID.Load() > pausedEventIDs[index], true)
	}
	c.restartMembers(c.Nodes[0])
	c.deleteSessions(turns)
}

func TestEtcdQuota(t *testing.T) {
	runConcurrently(t, map[string]func(*testing.T){"healthy_nodes": runFullQuota, "crash": runCrashAtFullQuota})
}
