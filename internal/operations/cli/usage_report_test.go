package cli

import (
	"errors"
	"fmt"
	"os"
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

// TestUsageReadsLogsOfUpgrade has the records of a real cluster. Until upgradeTime it ran 369a5d5, with
// crashes, drains and retries that left each kind of that release's lines. Then its nodes and one gateway were
// upgraded, during a turn with a running record. A retry on that gateway got a turn that another had retracted.
func TestUsageReadsLogsOfUpgrade(t *testing.T) {
	const directory, upgradeTime = "testdata/upgrade-usage", "2027-01-10T05:41:55Z"
	releaseOutput, err := os.ReadFile(directory + "/release-output.jsonl")
	requireNoError(t, err)
	if output, err := runUsageCommand("", directory, "--json", "--until", upgradeTime); err != nil || output != string(releaseOutput) {
		t.Errorf("the output is %s with error %v, expected that of the release: %s", output, err, releaseOutput)
	}
	// The clients received 8 turns of 10 tokens, one of 3,200, one of 400, and 10 tokens of a deleted one.
	output, err := runUsageCommand("", directory, "--since", upgradeTime)
	requireNoError(t, err)
	requireContains(t, strings.Join(strings.Fields(output), " "), "OUTPUT - fake 11 36 0 3690")
}

func TestCopiesOfRecordCountInFirstPeriod(t *testing.T) {
	const format = `{"time":"2027-01-%02dT12:00:00Z","msg":"usage","id":"a","model":"fake","input_tokens":9,"output_tokens":30,"committed":true}` + "\n"
	for flag, expectedCount := range map[string]int{"--since=2027-01-01": 1, "--until=2027-01-02": 1, "--since=2027-01-02": 0} {
		output, err := runUsageCommand(fmt.Sprintf(format+format+format, 2, 1, 3), "-", "--json", flag)
		if err != nil || strings.Count(output, "\n") != expectedCount || strings.Count(output, "2027-01-01") != expectedCount {
			t.Errorf("the output with %s is %q with error %v, expected %d lines of the first day", flag, output, err, expectedCount)
		}
	}
}
