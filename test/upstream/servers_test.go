package upstream

import (
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/llama/llamatest"
	"github.com/caldera-inference/tandem/internal/operations/cluster"
	"github.com/caldera-inference/tandem/internal/upstream/mockserver"
)

// server is an inference server that a test can break.
type server interface {
	getURL() string
	Kill()
	Freeze()
	// Restore ends Kill or Freeze.
	Restore()
}

type mockServer struct{ *mockserver.Server }

func (s mockServer) getURL() string { return s.URL }

func startMockServers(t testing.TB, count int) (servers []server) {
	getAnswer := func(prompt string) string {
		switch {
		case strings.Contains(prompt, toolName):
			return fmt.Sprintf("<tool_call>\n{\"name\": %q, \"arguments\": {\"text\":%q}}\n</tool_call>", toolName, constantText)
		case strings.Contains(prompt, jsonQuestion):
			return fmt.Sprintf(`{"text":%q}`, constantText)
		default:
			return strings.Repeat(constantText, 2)
		}
	}
	for range count {
		servers = append(servers, mockServer{mockserver.Start(t, mockserver.Config{GetAnswer: getAnswer, TokenInterval: 200 * time.Microsecond})})
	}
	return servers
}

// process is a real server, with its own process group.
type process struct {
	t                testing.TB
	arguments        []string
	address, logPath string
	child            *cluster.Process
}

// startProcesses starts count servers, each with arguments and a --port of its own.
func startProcesses(t testing.TB, count int, arguments ...string) (servers []server) {
	var ports cluster.PortSet
	t.Cleanup(ports.ReleaseAll)
	for range count {
		address := ports.ReserveAddress()
		mustSucceed(t, ports.Err())
		_, port, _ := strings.Cut(address, ":")
		p := &process{t: t, address: address, logPath: filepath.Join(t.ArtifactDir(), "server-"+port+".log")}
		p.arguments = append(append(p.arguments, arguments...), "--port", port)
		p.start()
		t.Cleanup(p.Kill)
		servers = append(servers, p)
	}
	for _, server := range servers {
		server.Restore()
	}
	return servers
}

func startLlamaServers(t testing.TB, count int, model string, arguments ...string) []server {
	return startProcesses(t, count, append([]string{llamatest.GetInstalledPath(t, "bin/llama-server"), "--model", llamatest.GetModelPath(t, model), "--threads", "1"}, arguments...)...)
}

func (p *process) start() {
	var err error
	p.child, err = cluster.StartProcess(p.arguments, p.logPath)
	mustSucceed(p.t, err)
}

func (p *process) getURL() string { return "http://" + p.address }

func (p *process) Kill() {
	if p.child != nil {
		mustSucceed(p.t, syscall.Kill(-p.child.GetPID(), syscall.SIGKILL))
		<-p.child.Exited()
		p.child = nil
	}
}

func (p *process) Freeze() { mustSucceed(p.t, syscall.Kill(-p.child.GetPID(), syscall.SIGSTOP)) }

func (p *process) Restore() {
	if p.child == nil {
		p.start()
	}
	mustSucceed(p.t, syscall.Kill(-p.child.GetPID(), syscall.SIGCONT))
	waitUntil(p.t, "the server with the log "+p.logPath+" is ready", func() bool {
		response, err := http.Get(p.getURL() + "/health")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	})
}
