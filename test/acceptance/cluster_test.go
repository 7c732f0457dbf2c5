package acceptance

import (
	"encoding/json"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"
)

// member is an entry of cluster.json.
type member struct {
	Name, URL, Address, Rack, Log string
	AdminURL                      string `json:"admin_url"`
	PID                           int
	Command                       []string

	stalls stallLog
	// process is a handle, because another process or thread can get the PID within seconds of the exit.
	process *os.Process
}

// cluster is a running `tandem cluster` and the record of its clients.
type cluster struct {
	Gateways, Nodes, Coordinators []*member

	record
	t         *testing.T
	directory string
	flags     []string
	launcher  *exec.Cmd
	client    *http.Client
	bridge    *bridge // nil on loopback.

	defaultAPIKey string
	// excusedTimes are those of the violations that only a host stall explains.
	excusedTimes []time.Time

	// queueTimeout adds to the wait for a status of each queued request. queuedCount is that of the gateways that have stopped.
	queueTimeout time.Duration
	queuedCount  int
	// largeInputTimeout is the longest wait for the status of a body of 64 KiB or more.
	largeInputTimeout time.Duration
	// gapLimit, unless 0, replaces pauseLimit between two tokens.
	gapLimit time.Duration
}

// newCluster creates the directory of a cluster. A failed test keeps it, with the
// members' logs and record.jsonl.
func newCluster(t *testing.T, flags string) *cluster {
	reserveCores(t)
	directory, err := os.MkdirTemp("", "tandem-acceptance-")
	requireNoError(t, err)
	c := &cluster{t: t, directory: directory, flags: strings.Fields(flags), largeInputTimeout: pauseLimit}
	// Without connection reuse, a transport error concerns only its own request.
	c.client = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	t.Cleanup(func() {
		c.checkStallExcuses()
		if t.Failed() {
			t.Logf("tandem cluster %s: logs and record are in %s", flags, directory)
			requireNoError(t, c.saveRecord(filepath.Join(directory, "record.jsonl")))
		} else {
			_ = os.RemoveAll(directory)
		}
	})
	return c
}

// startCluster starts a `tandem cluster` that ends with the test.
func startCluster(t *testing.T, flags string) *cluster {
	t.Helper()
	c := newCluster(t, flags)
	c.launcher = c.startProcess(slices.Concat([]string{*binaryPath, "cluster", "--dir", c.directory, "--port", "0"}, c.flags), filepath.Join(c.directory, "launcher.log"))
	t.Cleanup(func() {
		c.saveDiagnostics()
		_ = c.launcher.Process.Signal(syscall.SIGTERM)
		_ = c.launcher.Wait()
	})
	var err error
	var content []byte
	waitUntil(t, time.Minute, "cluster.json exists", func() bool {
		content, err = os.ReadFile(filepath.Join(c.directory, "cluster.json"))
		return err == nil
	})
	requireNoError(t, json.Unmarshal(content, c))
	for _, m := range c.listMembers() {
		m.process, err = os.FindProcess(m.PID)
		requireNoError(t, err)
	}
	return c
}

// saveDiagnostics saves each running member's state if the test has failed.
func (c *cluster) saveDiagnostics() {
	if !c.t.Failed() {
		return
	}
	for _, m := range slices.Concat(c.Nodes, c.Gateways) {
		for suffix, path := range map[string]string{".readyz": "/readyz", ".metrics": "/metrics", ".goroutines": "/debug/pprof/goroutine?debug=1"} {
			_, body := fetchURL(m.AdminURL + path)
			requireNoError(c.t, os.WriteFile(filepath.Join(c.directory, m.Name+suffix), []byte(body), 0o600))
		}
	}
}

func (c *cluster) startProcess(arguments []string, logPath string) *exec.Cmd {
	logFile, err := os.OpenFile(logPath, os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600)
	requireNoError(c.t, err)
	defer logFile.Close()
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Stdout, command.Stderr = logFile, logFile
	requireNoError(c.t, command.Start())
	return command
}

func (c *cluster) getNumericFlag(name string, defaultValue float64) float64 {
	index := slices.Index(c.flags, name)
	if index < 0 {
		return defaultValue
	}
	value, err := strconv.ParseFloat(c.flags[index+1], 64)
	if err != nil {
		c.t.Errorf("flag %s: %v", name, err)
	}
	return value
}

// sendSignal signals the members and records the start or end of their outage.
func (c *cluster) sendSignal(signal syscall.Signal, members ...*member) {
	c.t.Helper()
	for _, m := range members {
		if c.queueTimeout > 0 && slices.Contains(c.Gateways, m) && (signal == syscall.SIGKILL || signal == syscall.SIGTERM) {
			c.queuedCount += countQueuedRequests(m)
		}
		if signal == syscall.SIGCONT {
			c.endOutage(m.Name)
		} else {
			c.beginOutage(m.Name, signal.String())
		}
		if err := m.process.Signal(signal); err != nil {
			c.t.Errorf("signal %q to %s: %v", signal, m.Name, err)
		}
	}
}

func (c *cluster) waitForExit(timeout time.Duration, members ...*member) {
	c.t.Helper()
	for _, m := range members {
		waitUntil(c.t, timeout, m.Name+" exits", func() bool { return m.process.Signal(syscall.Signal(0)) != nil })
	}
}

// restartMembers waits for the members to exit and runs their commands again.
func (c *cluster) restartMembers(members ...*member) {
	c.t.Helper()
	start := time.Now()
	c.waitForExit(2*time.Minute, members...)
	if duration := time.Since(start); duration > 10*time.Second {
		c.t.Logf("%s exited after %v", members[0].Name, duration.Round(time.Second))
	}
	for _, m := range members {
		c.startMember(m)
	}
	c.waitForReadiness(members...)
}

func (c *cluster) startMember(m *member) {
	command := c.startProcess(m.Command, m.Log)
	c.mutex.Lock()
	m.PID = command.Process.Pid
	m.process = command.Process
	c.mutex.Unlock()
	go func() { _ = command.Wait() }()
}

func (c *cluster) listMembers() []*member { return slices.Concat(c.Coordinators, c.Nodes, c.Gateways) }

// waitForReadiness ends each member's outage once it is ready. A node that has
// found itself unhealthy stays unready for 30 s.
func (c *cluster) waitForReadiness(members ...*member) {
	c.t.Helper()
	for _, m := range members {
		waitUntil(c.t, time.Minute, m.Name+" is ready", func() bool {
			status, _ := fetchURL(m.AdminURL + "/readyz")
			return status == http.StatusOK
		})
		c.endOutage(m.Name)
	}
}

// getPID is for goroutines that run concurrently with restartMembers.
func (c *cluster) getPID(m *member) int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return m.PID
}

// undoSignal resumes members after SIGSTOP, and otherwise restarts them.
func (c *cluster) undoSignal(signal syscall.Signal, members ...*member) {
	c.t.Helper()
	if signal == syscall.SIGSTOP {
		c.sendSignal(syscall.SIGCONT, members...)
	} else {
		c.restartMembers(members...)
	}
}

// findNodes returns the nodes whose name or rack is among names.
func (c *cluster) findNodes(names ...string) []*member {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(node *member) bool {
		return !slices.Contains(names, node.Name) && !slices.Contains(names, node.Rack)
	})
}

var adminClient = &http.Client{Timeout: 5 * time.Second}

// fetchURL returns the status and body of a GET, or status 0 if it fails.
func fetchURL(url string) (int, string) {
	response, err := adminClient.Get(url)
	if err != nil {
		return 0, ""
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, ""
	}
	return response.StatusCode, string(body)
}

// sumSeries adds the series of the node metric name that contain label.
func sumSeries(exposition, name, label string) (sum float64) {
	for line := range strings.Lines(exposition) {
		if rest, found := strings.CutPrefix(line, "tandem_node_"+name); found && (rest[0] == ' ' || rest[0] == '{') && strings.Contains(rest, label) {
			value, _ := strconv.ParseFloat(strings.TrimSpace(rest[strings.LastIndexByte(rest, ' '):]), 64)
			sum += value
		}
	}
	return sum
}

// scrapeNodes concatenates the metrics of all running nodes.
func (c *cluster) scrapeNodes() string {
	var exposition strings.Builder
	for _, node := range c.Nodes {
		_, body := fetchURL(node.AdminURL + "/metrics")
		exposition.WriteString(body)
	}
	return exposition.String()
}

func (c *cluster) waitForZeroMetrics(timeout time.Duration, names ...string) {
	c.t.Helper()
	for _, name := range names {
		waitUntil(c.t, timeout, name+" is 0 on all nodes", func() bool {
			time.Sleep(100 * time.Millisecond)
			exposition := c.scrapeNodes()
			return strings.Contains(exposition, name) && sumSeries(exposition, name, "") == 0
		})
	}
}

// waitForAbandonedSessions waits for the sessions of unstored requests whose gateway
// was lost. They remain for --abandon-timeout and --cache-timeout.
func (c *cluster) waitForAbandonedSessions() {
	c.t.Helper()
	c.waitForZeroMetrics(90*time.Second, "sessions_owned")
}

func (c *cluster) waitForEmptyNodes() {
	c.t.Helper()
	c.waitForZeroMetrics(40*time.Second, "sessions_owned", "sessions_backed", "sessions_standing", "sessions_transient", "held_bytes", "reserved_bytes", "log_bytes")
}

func TestExitIsNoticedAfterReuseOfPID(t *testing.T) {
	c := &cluster{t: t}
	m := &member{Name: "node-0", Command: []string{"true"}, Log: filepath.Join(t.TempDir(), "node-0.log")}
	c.startMember(m)
	m.PID = os.Getpid()
	c.waitForExit(time.Minute, m)
}
