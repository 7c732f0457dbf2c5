package cli

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
)

func runUsageCommand(input string, arguments ...string) (string, error) {
	var output strings.Builder
	command := newUsageCommand()
	command.SetArgs(arguments)
	command.SetIn(strings.NewReader(input))
	command.SetOut(&output)
	command.SetErr(&output)
	err := command.Execute()
	return output.String(), err
}

func TestUsageCountsEachTurnOnce(t *testing.T) {
	formatLine := func(day int, id, outcome string, cachedTokens, outputTokens int) string {
		return fmt.Sprintf(`{"time":"2027-01-%02dT12:00:00Z","msg":"usage","id":%q,"tenant":%[2]q,"model":"fake","outcome":%q,"input_tokens":9,"cached_tokens":%d,"output_tokens":%d}`,
			day, id, outcome, cachedTokens, outputTokens)
	}
	lines := []string{
		formatLine(1, "finished", "length", 4, 30), formatLine(2, "finished", "length", 4, 30), formatLine(2, "finished", "session_lost", 0, 17),
		"[pod/node-1] " + formatLine(1, "lost", "running", 8, 2200), formatLine(2, "lost", "session_lost", 0, 2300),
		`{"time":"2027-` + formatLine(1, "outage", "running", 0, 2200), "", "panic: text", formatLine(1, "damaged", "stop", 0, 1)[:70],
	}
	for range 2 {
		for flag, expected := range map[string]string{
			"--until=2027-01-02": "OUTPUT finished fake 1 9 4 30 lost fake 1 9 8 2200 outage fake 1 9 0 2200",
			"--since=2027-01-02": "OUTPUT lost fake 0 0 0 100",
		} {
			output, err := runUsageCommand(strings.Join(lines, "\r\n"), "-", flag)
			requireNoError(t, err)
			requireContains(t, output, "not valid JSON")
			if !strings.HasSuffix(strings.Join(strings.Fields(output), " "), expected) {
				t.Errorf("the output with %s is %q, expected it to end with %q", flag, output, expected)
			}
		}
		slices.Reverse(lines)
	}
	if _, err := runUsageCommand("text", "-"); err == nil {
		t.Error("a log without records is accepted")
	}
}

// TestUsageReadsCompressedLogs has one record in each file. The files were made by the tools themselves.
func TestUsageReadsCompressedLogs(t *testing.T) {
	output, err := runUsageCommand("", "testdata/usage")
	requireNoError(t, err)
	requireContains(t, output, "plain", "gzip", "zstd", "xz", "bzip2")

	output, err = runUsageCommand("", "testdata/usage", "testdata/usage/node.lz4")
	if !errors.Is(err, errBinaryLog) {
		t.Errorf("with an lz4 file, the error is %v and the output %q, expected errBinaryLog", err, output)
	}
}
