package sdk

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/openai/openai-go/v3/option"
)

// The configurations take the listen address and the upstream. All that affects a
// request has its default.
const (
	nginxConfig = `
daemon off; master_process off; pid nginx.pid;
events {}
http {
	access_log off; error_log stderr crit;
	client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; uwsgi_temp_path .; scgi_temp_path .;
	server { listen %s; location / { proxy_pass %s; } }
}
`
	haproxyConfig = `
global
	maxconn 500
listen tandem
	bind %s
	server gateway %s
	mode %s
	timeout connect 1m
	timeout client 1m
	timeout server 1m
`
)

// writeProxyConfig returns the path of a configuration file, and its listen address.
func writeProxyConfig(t *testing.T, format string, arguments ...any) (path, address string) {
	path, address = filepath.Join(t.TempDir(), "proxy.conf"), findFreeAddress(t)
	checkError(t, os.WriteFile(path, fmt.Appendf(nil, format, append([]any{address}, arguments...)...), 0o600))
	return path, address
}

// findFreeAddress leaves the port in TIME_WAIT, in which the kernel assigns it to no other listener.
func findFreeAddress(t *testing.T) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	checkError(t, err)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	checkError(t, err)
	defer client.Close()
	server, err := listener.Accept()
	checkError(t, err)
	checkError(t, server.Close())
	return listener.Addr().String()
}

func startNginx(t *testing.T, upstreamURL string) (url string) {
	path, address := writeProxyConfig(t, nginxConfig, upstreamURL)
	startProcess(t, []string{"nginx", "-p", filepath.Dir(path), "-c", path, "-e", "stderr"})
	return "http://" + address
}

// startHAProxy takes the mode http or tcp.
func startHAProxy(t *testing.T, upstreamURL, mode string) (url string) {
	scheme, upstream, _ := strings.Cut(upstreamURL, "://")
	if scheme == "https" {
		upstream += " ssl verify none"
	}
	path, address := writeProxyConfig(t, haproxyConfig, upstream, mode)
	startProcess(t, []string{"haproxy", "-f", path})
	return "http://" + address
}

// startTruncationScript returns once the script has opened all its streams.
func startTruncationScript(t *testing.T, interpreter, script string, urls []string) *exec.Cmd {
	command := exec.CommandContext(t.Context(), interpreter, append([]string{script}, urls...)...)
	command.Stderr = t.Output()
	output, err := command.StdoutPipe()
	checkError(t, err)
	checkError(t, command.Start())
	_, err = bufio.NewReader(output).ReadString('\n')
	checkError(t, err)
	return command
}

func TestLoadBalancersReportGatewayCrash(t *testing.T) {
	if *pythonPath == "" {
		t.Skip("needs -python, nginx and haproxy; see .ci/checks/agents")
	}
	t.Parallel()
	directory := t.TempDir()
	checkError(t, exec.Command(filepath.Join(binaryDirectory, "tandem"), "certs", "--dir", directory).Run())
	t.Run("HTTP", func(t *testing.T) { checkGatewayCrash(t) })
	t.Run("HTTPS", func(t *testing.T) {
		checkGatewayCrash(t, "--https-cert="+directory+"/https.pem", "--https-key="+directory+"/https-key.pem")
	})
}

func checkGatewayCrash(t *testing.T, arguments ...string) {
	t.Parallel()
	cluster := startCluster(t, append(arguments, "--token-rate=5")...)
	gateway := cluster.Gateways[0]
	routes := map[string]string{
		"nginx":   startNginx(t, gateway.URL),
		"HAProxy": startHAProxy(t, gateway.URL, "http"),
		// A TCP proxy turns the reset of a connection into an ordinary close.
		"nginx and a TCP proxy": startNginx(t, startHAProxy(t, gateway.URL, "tcp")),
		"nginx and HAProxy":     startNginx(t, startHAProxy(t, gateway.URL, "http")),
	}
	var urls []string
	readToEnd := map[string]func() ([]string, error){}
	for name, url := range routes {
		t.Log(url, "is", name)
		urls = append(urls, url)
		baseURL := option.WithBaseURL(url + "/v1")
		waitUntil(t, name+" is ready", func() bool {
			return cluster.client.Execute(t.Context(), http.MethodGet, "models", nil, nil, baseURL) == nil
		})
		events, err := readEvents(cluster.client.Chat.Completions.NewStreaming(t.Context(), newChatRequest(2), baseURL), nil)
		checkError(t, err)
		expectEqual(t, "a complete stream has a finish_reason", strings.Contains(strings.Join(events, ""), `"length"`), true)
		stream := cluster.client.Chat.Completions.NewStreaming(t.Context(), newChatRequest(10_000), baseURL)
		expectEqual(t, "the stream has an event", stream.Next(), true)
		readToEnd[name] = func() ([]string, error) { return readEvents(stream, nil) }
	}
	scripts := []*exec.Cmd{
		startTruncationScript(t, *pythonPath, "python/truncation.py", urls),
		startTruncationScript(t, "node", "javascript/truncation.ts", urls),
	}

	checkError(t, syscall.Kill(gateway.PID, syscall.SIGKILL))
	for name, read := range readToEnd {
		if events, err := read(); err == nil {
			t.Errorf("through %s, the Go SDK took %d events for a complete stream", name, len(events))
		}
	}
	for _, script := range scripts {
		if err := script.Wait(); err != nil {
			t.Errorf("%s: %v", script.Args[1], err)
		}
	}
}
