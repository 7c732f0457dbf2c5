package harness

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/caldera-inference/tandem/internal/node/telemetry"
	"github.com/caldera-inference/tandem/internal/operations/cluster"
	"github.com/caldera-inference/tandem/test/history"
)

var adminClient = &http.Client{Timeout: waitTimeout, Transport: &http.Transport{DisableKeepAlives: true}}

// FetchAdminPath returns the status and body of path on member's admin address.
func (s *Scenario) FetchAdminPath(member *cluster.Member, path string) (int, string) {
	s.T.Helper()
	response, err := adminClient.Get(member.AdminURL + path)
	s.Require(err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	s.Require(err)
	return response.StatusCode, string(body)
}

// FetchMetrics returns member's metrics, each summed over its labels.
func (s *Scenario) FetchMetrics(member *cluster.Member) map[string]float64 {
	s.T.Helper()
	metrics := map[string]float64{}
	_, body := s.FetchAdminPath(member, "/metrics")
	for line := range strings.SplitSeq(body, "\n") {
		if value, err := strconv.ParseFloat(line[strings.LastIndex(line, " ")+1:], 64); err == nil {
			metrics[line[:strings.IndexAny(line, "{ ")]] += value
		}
	}
	return metrics
}

// SumMetric returns the sum of the metric name over members.
func (s *Scenario) SumMetric(name string, members ...*cluster.Member) (sum int) {
	s.T.Helper()
	for _, member := range members {
		value, exists := s.FetchMetrics(member)[name]
		if !exists {
			s.T.Fatalf("%s has no metric %s", member.Name, name)
		}
		sum += int(value)
	}
	return sum
}

// WaitForZero waits until the metric name is 0 on all of members.
func (s *Scenario) WaitForZero(name string, members ...*cluster.Member) {
	s.T.Helper()
	for _, member := range members {
		s.WaitUntil(func(context.Context) error {
			if value := s.SumMetric(name, member); value != 0 {
				return fmt.Errorf("%s is %d on %s, expected 0", name, value, member.Name)
			}
			return nil
		})
	}
}

// WaitForRepair waits until every session has full protection, after which the
// next fault is a single one. All nodes must be running.
func (s *Scenario) WaitForRepair() {
	s.T.Helper()
	s.WaitUntil(func(context.Context) error {
		totals := map[string]int{}
		for _, node := range s.Nodes {
			for name, value := range s.FetchMetrics(node) {
				totals[strings.TrimPrefix(name, "tandem_node_sessions_")] += int(value)
			}
		}
		if totals["repairing"]+totals["sealed"] > 0 || totals["backed"] != totals["owned"]*s.Config.BuddyCount {
			return fmt.Errorf("of %d sessions with %d buddies, %d are repairing and %d sealed", totals["owned"], totals["backed"], totals["repairing"], totals["sealed"])
		}
		return nil
	})
}

// ListOtherNodes returns the nodes except excluded.
func (s *Scenario) ListOtherNodes(excluded ...*cluster.Member) []*cluster.Member {
	return slices.DeleteFunc(slices.Clone(s.Nodes), func(node *cluster.Member) bool { return slices.Contains(excluded, node) })
}

// ListFailovers returns the unplanned reconfigurations that the nodes have logged
// during the scenario.
func (s *Scenario) ListFailovers() (failovers []history.Failover) {
	s.T.Helper()
	causes := []telemetry.Cause{
		telemetry.CauseOwnerCrashed, telemetry.CauseOwnerSilent, telemetry.CauseBuddyCrashed, telemetry.CauseBuddySilent,
		telemetry.CauseStandbyCrashed, telemetry.CauseStandbySilent, telemetry.CauseEngineStuck,
	}
	for _, line := range s.listLogLines("session reconfigured") {
		if slices.Contains(causes, line.Cause) {
			failovers = append(failovers, history.Failover{
				SessionID: line.Session, Node: line.Member, Peer: line.Peer, Cause: string(line.Cause), Time: line.Time, FollowsStall: followsStall(line.Time),
			})
		}
	}
	return failovers
}

// ListRebuilds returns the rebuilds that the nodes have logged during the scenario.
func (s *Scenario) ListRebuilds() (rebuilds []history.Rebuild) {
	s.T.Helper()
	for _, line := range s.listLogLines("session rebuilding") {
		rebuilds = append(rebuilds, history.Rebuild{SessionID: line.Session, Node: line.Member, Epoch: line.Epoch})
	}
	return rebuilds
}

// CountSuspicions returns how often node has suspected peer during the scenario.
func (s *Scenario) CountSuspicions(node, peer *cluster.Member) (count int) {
	s.T.Helper()
	for _, line := range s.listLogLines("peer suspected") {
		if line.Member == node.Name && line.Peer == peer.Name {
			count++
		}
	}
	return count
}

// WaitForLog waits until the log of member contains text.
func (s *Scenario) WaitForLog(member *cluster.Member, text string) {
	s.T.Helper()
	s.WaitUntil(func(context.Context) error {
		content, err := os.ReadFile(member.LogPath)
		if err == nil && !bytes.Contains(content, []byte(text)) {
			err = fmt.Errorf("the log of %s lacks %q", member.Name, text)
		}
		return err
	})
}

// WaitUntilUnready waits until member fails its readiness check.
func (s *Scenario) WaitUntilUnready(member *cluster.Member) {
	s.T.Helper()
	s.WaitUntil(func(context.Context) error {
		if status, _ := s.FetchAdminPath(member, "/readyz"); status != http.StatusServiceUnavailable {
			return fmt.Errorf("/readyz of %s has status %d, expected 503", member.Name, status)
		}
		return nil
	})
}

type logLine struct {
	Time                       time.Time
	Msg, Member, Session, Peer string
	Cause                      telemetry.Cause
	Epoch                      uint64
	Duration                   string
}

// listLogLines returns the nodes' lines with message from during the scenario.
func (s *Scenario) listLogLines(message string) (lines []logLine) {
	s.T.Helper()
	for _, node := range s.Nodes {
		content, err := os.ReadFile(node.LogPath)
		s.Require(err)
		for text := range bytes.Lines(content) {
			var line logLine
			// Text that is no JSON leaves line empty. A field of another type must not hide a line.
			if err := json.Unmarshal(text, &line); line.Msg == message && line.Time.After(s.startedAt) {
				s.Require(err)
				lines = append(lines, line)
			}
		}
	}
	return lines
}
