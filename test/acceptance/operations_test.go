package acceptance

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

func TestHTTPSAndRenewal(t *testing.T) {
	requireLongRun(t)
	directory := t.TempDir()
	runCommand(t, 0, "certs", "--dir", directory)
	c := startCluster(t, fmt.Sprintf("--tls --api-keys %s --https-cert %[2]s/https.pem --https-key %[2]s/https-key.pem", writeKeyFile(t), directory))
	authority, err := os.ReadFile(filepath.Join(directory, "ca.pem"))
	requireNoError(t, err)
	config := &tls.Config{RootCAs: x509.NewCertPool()}
	config.RootCAs.AppendCertsFromPEM(authority)
	c.client.Transport.(*http.Transport).TLSClientConfig = config
	getSerialNumber := func() string {
		connection, err := tls.Dial("tcp", strings.TrimPrefix(c.Gateways[0].URL, "https://"), config)
		requireNoError(t, err)
		defer connection.Close()
		return connection.ConnectionState().PeerCertificates[0].SerialNumber.String()
	}
	s := (&worker{cluster: c, apiKey: minorKey}).newSession()
	u, serialNumber := s.startTurn("prompt", 400), getSerialNumber()

	requireNoError(t, os.WriteFile(filepath.Join(directory, "https-key.pem"), []byte("invalid"), 0o600))
	time.Sleep(1500 * time.Millisecond)
	expectEqual(t, "serial number while the key is invalid", getSerialNumber(), serialNumber)
	runCommand(t, 0, "certs", "--dir", directory)
	runCommand(t, 0, "certs", "--dir", filepath.Join(c.directory, "tls"))
	time.Sleep(1500 * time.Millisecond)
	expectEqual(t, "change of the serial number", getSerialNumber() != serialNumber, true)

	owners := c.findNodes(s.getStatus().Owner)
	c.sendSignal(syscall.SIGKILL, owners...)
	c.restartMembers(owners...)
	u.expectOutcome("length")
	c.checkRecord()
}

// getFlagValue returns the value of the flag name in the member's command.
func (m *member) getFlagValue(name string) string {
	index := slices.IndexFunc(m.Command, func(argument string) bool { return strings.HasPrefix(argument, name+"=") })
	return strings.TrimPrefix(m.Command[index], name+"=")
}

func TestSnapshotRestore(t *testing.T) {
	requireLongRun(t)
	c := startCluster(t, "--nodes 3")
	coordinator, snapshotPath := c.Coordinators[0], filepath.Join(t.TempDir(), "backup.db")
	earlier := c.startStreams(1, 4000)[0]
	runCommand(t, 0, "coordinator", "snapshot", snapshotPath, "--etcd-endpoints", coordinator.Address)
	later, idle := c.startStreams(1, 4000)[0], c.newSession()
	idle.runTurn("first", 5)
	c.sendSignal(syscall.SIGKILL, coordinator)
	c.waitForExit(pauseLimit, coordinator)
	requireNoError(t, os.RemoveAll(coordinator.getFlagValue("--data-dir")))
	runCommand(t, 0, slices.Concat([]string{"coordinator", "restore", snapshotPath}, coordinator.Command[2:])...)
	c.restartMembers(coordinator)

	earlier.expectOutcome("session_lost")
	later.expectOutcome("session_lost", "session_deleted")
	c.expectResponse(earlier.session.sendRequest("GET", "/events"), 410, "session_lost")
	c.expectResponse(later.session.sendRequest("GET", "/events"), 410, "session_lost") // The store knows it.
	c.waitForEmptyNodes()
	idle.runTurn("second", 5)
	c.newSession().runTurn("", 1)
}

// TestEmptyCoordinatorDisks empties each coordinator's disk in turn, under load.
func TestEmptyCoordinatorDisks(t *testing.T) {
	requireLongRun(t)
	c := startCluster(t, "--queue-timeout 0 --coordinators 3 --block-size 1024")
	defer c.checkRecord("no_capacity", "directory_unavailable", "not_found", "session_deleted")
	stopLoad := c.startLoad(12, mixedWorkloads[:6])
	defer stopLoad()
	for index, coordinator := range c.Coordinators {
		c.waitForFullProtection()
		c.sendSignal(syscall.SIGKILL, coordinator, c.Nodes[index])
		c.waitForExit(pauseLimit, coordinator)
		requireNoError(t, os.RemoveAll(coordinator.getFlagValue("--data-dir")))
		c.restartMembers(coordinator, c.Nodes[index])
	}
	stopLoad()
	c.waitForEmptyNodes()
}

func TestDashboard(t *testing.T) {
	requireLongRun(t)
	c := startCluster(t, "--nodes 3")
	s, gateway := c.newSession(), c.Gateways[0]
	s.runTurn("secret-prompt", 1)
	owners := c.findNodes(s.getStatus().Owner)
	c.sendSignal(syscall.SIGKILL, owners...)
	s.runTurn("", 1)
	_, page := fetchURL(gateway.AdminURL + "/")
	expectEqual(t, "presence of a page", strings.Contains(page, "<html"), true)
	var overview string
	waitUntil(t, 10*time.Second, "the overview names the killed node", func() bool {
		_, overview = fetchURL(gateway.AdminURL + "/v1/overview")
		return strings.Contains(overview, owners[0].Name) && strings.Contains(overview, "owner_crashed")
	})
	expectEqual(t, "presence of an ID or prompt in the overview", strings.Contains(overview, s.id) || strings.Contains(overview, "secret-"), false)
	for _, path := range []string{"/v1/overview", "/v1/gateway", "/debug/pprof/"} {
		c.expectResponse(c.sendRequest(request{method: "GET", path: path}), 404, "not_found")
		httpRequest, err := http.NewRequestWithContext(t.Context(), "GET", gateway.AdminURL+path, nil)
		requireNoError(t, err)
		httpRequest.Header.Set("Origin", "https://example.com")
		httpResponse, err := c.client.Do(httpRequest)
		requireNoError(t, err)
		httpResponse.Body.Close()
		expectEqual(t, "status of "+path+" for another origin", httpResponse.StatusCode, 403)
	}
}

// TestBench expects exit code 1 when a wrong block size makes every token differ.
func TestBench(t *testing.T) {
	requireLongRun(t)
	c := startCluster(t, "--block-size 1024")
	for blockSize, exitCode := range map[string]int{"1024": 0, "2048": 1} {
		runCommand(t, exitCode, "bench", "--gateways", c.Gateways[0].URL, "--block-size", blockSize, "--streams", "8", "--duration", "2s")
	}
	c.waitForEmptyNodes()
}
