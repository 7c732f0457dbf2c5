package cli

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/caldera-inference/tandem/internal/member/usage"
	"github.com/caldera-inference/tandem/internal/operations/cli/flags"
	"github.com/caldera-inference/tandem/internal/store/objectstore/backend"
)

func newUsageCommand() *cobra.Command {
	var (
		period        usage.Period
		printsRecords bool
		store         flags.Location
	)
	command := &cobra.Command{
		Use:   "usage [LOG...]",
		Short: "Sum the usage records in the members' logs or in the store",
		Long: `Sum the tokens of each tenant and model, counting each turn once.

Give it the cluster's --store, the logs of all nodes and gateways together, or both.
LOG is a file, a directory with *.log* files, or - for standard input. It may be
compressed with gzip, zstd, xz or bzip2. For a local cluster's directory, it also reads DIR/store.

Several nodes log each turn, which belongs to the period of its first record. Include the
logs of the day before the period, or a late copy counts again.

For a period in which release 369a5d5 ran, include all logs from the start of each turn.`,
		Example: `  tandem usage .tandem
  journalctl -o cat -u 'tandem-*' | tandem usage - --since 2027-01-01 --until 2027-02-01`,
		RunE: func(command *cobra.Command, paths []string) error {
			if store == "" && len(paths) == 0 {
				return errors.New("expected at least one LOG, or --store")
			}
			if store != "" {
				if err := readUsageArchive(command.Context(), &period, string(store)); err != nil {
					return fmt.Errorf("--store %s: %w", store, err)
				}
			}
			for _, path := range paths {
				if err := readUsagePath(command, &period, path); err != nil {
					return err
				}
			}
			if !period.HasRecords() {
				return errors.New(`the logs have no usage record; expected the members' JSON lines with "msg":"usage"`)
			}
			if printsRecords {
				return writeUsageRecords(command.OutOrStdout(), period.ListLines())
			}
			return writeUsageTotals(command.OutOrStdout(), &period)
		},
	}
	command.Flags().Var(&store, "store", "the cluster's object store, to which members write their records every 10 s")
	timeFormats := []string{time.RFC3339, time.DateTime, time.DateOnly}
	command.Flags().TimeVar(&period.Since, "since", time.Time{}, timeFormats, "start of the period: a date in UTC, or an RFC 3339 time")
	command.Flags().TimeVar(&period.Until, "until", time.Time{}, timeFormats, "end of the period, which is excluded")
	command.Flags().BoolVar(&printsRecords, "json", false, "print each turn's record as a line of JSON, instead of the sums")
	return command
}

func readUsageArchive(ctx context.Context, period *usage.Period, location string) error {
	bucket, err := backend.OpenExisting(ctx, location)
	if err != nil {
		return err
	}
	defer bucket.Close()
	return period.ReadArchive(ctx, bucket)
}

func readUsagePath(command *cobra.Command, period *usage.Period, path string) error {
	entries, err := os.ReadDir(path)
	if err != nil {
		return readUsageFile(command, period, path)
	}
	if _, err := os.Stat(filepath.Join(path, localStoreName, usage.ArchivePrefix)); err == nil { // It is the directory of a local cluster.
		if err := readUsageArchive(command.Context(), period, filepath.Join(path, localStoreName)); err != nil {
			return err
		}
	}
	for _, entry := range entries {
		if !strings.Contains(entry.Name(), ".log") {
			continue
		}
		if err := readUsageFile(command, period, filepath.Join(path, entry.Name())); err != nil {
			return err
		}
	}
	return nil
}

func readUsageFile(command *cobra.Command, period *usage.Period, path string) (err error) {
	log := command.InOrStdin()
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		log = file
	}
	if log, err = decompressLog(log); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	damagedLines, err := period.ReadLog(log)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	for _, lineNumber := range damagedLines {
		command.PrintErrf("%s:%d: skipped a usage record that is not valid JSON\n", path, lineNumber)
	}
	return nil
}

func writeUsageRecords(output io.Writer, lines []usage.Line) error {
	buffered := bufio.NewWriter(output)
	encoder := json.NewEncoder(buffered)
	for _, line := range lines {
		if err := encoder.Encode(line); err != nil {
			return err
		}
	}
	return buffered.Flush()
}

func writeUsageTotals(output io.Writer, period *usage.Period) error {
	type total struct{ turnCount, inputTokens, cachedTokens, outputTokens int }
	totals := map[string]total{}
	for _, line := range period.ListLines() {
		label := cmp.Or(line.Tenant, "-") + "\t" + line.Model
		sum := totals[label]
		if !period.IsContinued(line.ID) {
			sum.turnCount++
		}
		totals[label] = total{sum.turnCount, sum.inputTokens + line.InputTokens, sum.cachedTokens + line.CachedTokens, sum.outputTokens + line.OutputTokens}
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "TENANT\tMODEL\tTURNS\tINPUT\tCACHED\tOUTPUT")
	for _, label := range slices.Sorted(maps.Keys(totals)) {
		sum := totals[label]
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%d\n", label, sum.turnCount, sum.inputTokens, sum.cachedTokens, sum.outputTokens)
	}
	return table.Flush()
}
