package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/caldera-inference/tandem/internal/operations/bench/report"
)

func newBenchMergeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "merge REPORT.json...",
		Short: "Combine the JSON reports of generators and watchers that ran at the same time",
		Args:  cobra.MinimumNArgs(1),
	}
	output := addReportFlags(command.Flags())
	faultsPath := command.Flags().String("fault-log", "", "`file` with a line UNIX_TIME KIND MEMBER... for each fault that you injected, and with the KIND return for its end")
	command.RunE = func(command *cobra.Command, paths []string) error {
		merged := report.New()
		for _, path := range paths {
			content, err := os.ReadFile(path)
			if err != nil {
				return err
			}
			part, err := report.Parse(content)
			if err != nil {
				return fmt.Errorf("%s is not a report of tandem bench: %w", path, err)
			}
			merged.Merge(part)
		}
		if *faultsPath != "" {
			if err := addLoggedFaults(merged, *faultsPath); err != nil {
				return fmt.Errorf("fault-log %s: %w", *faultsPath, err)
			}
		}
		merged.Summarize()
		return output.writeReport(merged, command.OutOrStdout())
	}
	return command
}

func addLoggedFaults(merged *report.Report, path string) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	faults, err := report.ParseFaults(string(content))
	if err != nil {
		return err
	}
	return merged.AddExternalFaults(faults)
}

// reportOutput holds the flags that select a report's formats.
type reportOutput struct {
	isJSON   bool
	jsonPath string
	plotPath string
}

func addReportFlags(set *pflag.FlagSet) *reportOutput {
	o := new(reportOutput)
	set.BoolVar(&o.isJSON, "json", false, "print the report as JSON instead of text")
	set.StringVar(&o.jsonPath, "output", "", "also write the report as JSON to `file`")
	set.StringVar(&o.plotPath, "plot", "", "write an SVG plot of token gaps over time to `file`")
	return o
}

// checkPaths finds a missing directory before a long run rather than after it.
func (o *reportOutput) checkPaths() error {
	for _, path := range []string{o.jsonPath, o.plotPath} {
		if _, err := os.Stat(filepath.Dir(path)); err != nil {
			return fmt.Errorf("cannot write %s: %w", path, err)
		}
	}
	return nil
}

// writeReport also returns an error if the report has failures.
func (o *reportOutput) writeReport(result *report.Report, stdout io.Writer) error {
	encoded, err := json.MarshalIndent(result, "", "  ")
	if err != nil {
		return err
	}
	encoded = append(encoded, '\n')
	if o.isJSON {
		_, err = stdout.Write(encoded)
	} else {
		err = result.WriteText(stdout)
	}
	if o.jsonPath != "" {
		err = errors.Join(err, os.WriteFile(o.jsonPath, encoded, 0o644))
	}
	if o.plotPath != "" {
		err = errors.Join(err, os.WriteFile(o.plotPath, result.RenderPlot(), 0o644))
	}
	if !result.Summary.Passed {
		err = errors.Join(err, errors.New("the benchmark failed"))
	}
	return err
}
