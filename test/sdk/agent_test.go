package sdk

import (
	"bufio"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// runAgent returns the text that examples/agent prints. It calls onResponse when a
// response starts.
func runAgent(t *testing.T, cluster *testCluster, onResponse func(stepIndex int, responseID string)) string {
	command := exec.CommandContext(t.Context(), filepath.Join(binaryDirectory, "agent"), "-base-url", cluster.Gateways[0].URL+"/v1")
	var text strings.Builder
	command.Stdout = &text
	messages, err := command.StderrPipe()
	checkError(t, err)
	checkError(t, command.Start())
	stepIndex := 0
	for lines := bufio.NewScanner(messages); lines.Scan(); {
		t.Log(lines.Text())
		if strings.HasPrefix(lines.Text(), "resp_") {
			onResponse(stepIndex, lines.Text())
			stepIndex++
		}
	}
	checkError(t, command.Wait())
	expectEqual(t, "step count", stepIndex, 2)
	return text.String()
}

func TestAgentSurvivesNodeAndGatewayKills(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, slowTokenRate)
	expected := runAgent(t, cluster, func(int, string) {})
	actual := runAgent(t, cluster, func(stepIndex int, responseID string) {
		if stepIndex == 0 {
			cluster.killOwner(getSessionID(responseID))
		} else {
			cluster.restartGateway()
		}
	})
	expectEqual(t, "text", actual, expected)
}
