package flags

import (
	"io"
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

func TestSize(t *testing.T) {
	for text, expected := range map[string]Size{
		"4G": 4 << 30, "4gb": 4 << 30, "4GiB": 4 << 30, "4Gi": 4 << 30, " 4 GB\r": 4 << 30, "1.5k": 1536, "65536": 65536,
		"": 0, "0": 0, "-1G": 0, "G": 0, "4X": 0, "1e30": 0, "NaN ": 0, "inf G": 0,
	} {
		var actual Size
		if err := actual.Set(text); actual != expected || (err != nil) != (expected == 0) {
			t.Errorf("Set(%q) stored %d and returned %v, expected %d", text, actual, err, expected)
		}
	}
}

func TestEndpoints(t *testing.T) {
	endpoints := Endpoints{"previous:1"}
	if err := endpoints.Set("http://a:1/, b\r\nhttps://[::1],"); err != nil || endpoints.String() != "a:1,b:2379,[::1]:2379" {
		t.Errorf("Set stored %v and returned %v", endpoints, err)
	}
	for _, text := range []string{"", ",", "a:b"} {
		if endpoints.Set(text) == nil {
			t.Errorf("Set(%q) succeeded", text)
		}
	}
}

func TestEnvironment(t *testing.T) {
	parseMaxStreams := func(arguments ...string) (int, error) {
		command := &cobra.Command{Version: "1", Run: func(*cobra.Command, []string) {}}
		maxStreams := command.Flags().Int("max-streams", 1, "")
		ConfigureRoot(command)
		command.SetArgs(append([]string{}, arguments...))
		command.SetErr(io.Discard)
		err := command.Execute()
		return *maxStreams, err
	}

	t.Setenv("TANDEM_VERSION", "1.2.3")
	t.Setenv("TANDEM_MAX_STREAMS", "2\r")
	if actual, err := parseMaxStreams(); actual != 2 || err != nil {
		t.Errorf("environment variable alone: %d, %v; expected 2", actual, err)
	}
	if actual, err := parseMaxStreams("--max-streams=3"); actual != 3 || err != nil {
		t.Errorf("flag and environment variable: %d, %v; expected 3", actual, err)
	}
	t.Setenv("TANDEM_MAX_STREAMS", "many")
	if _, err := parseMaxStreams(); err == nil || !strings.Contains(err.Error(), "TANDEM_MAX_STREAMS") {
		t.Errorf("error %v does not name the invalid variable", err)
	}
}
