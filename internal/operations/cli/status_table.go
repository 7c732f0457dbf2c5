package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/docker/go-units"

	"github.com/caldera-inference/tandem/internal/member/history"
	"github.com/caldera-inference/tandem/internal/operations/overview"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	maxPrintedEventCount = 10
	eventTimeLayout      = "2006-01-02 15:04:05.000 MST"
)

// printStatus prints a result of collectStatus as tables.
func printStatus(output io.Writer, status any) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	switch status := status.(type) {
	case clusterView:
		printClusterStatus(table, status)
	case *overview.MemberDetail:
		printMemberStatus(table, &status.Member)
		printEventsAndWarnings(table, overview.DigestEvents(status.Events), status.Warnings)
	case *overview.Session:
		printSessionStatus(table, status)
	}
	return table.Flush()
}

func printMemberStatus(table io.Writer, member *overview.Member) {
	printField(table, "Name", member.Name)
	printField(table, "Kind", member.Kind)
	printField(table, "State", member.State)
	printField(table, "Error", member.Error)
	printField(table, "Cell", member.Cell)
	printField(table, "Rack", member.Rack)
	printField(table, "Address", member.Address)
	printField(table, "Admin URL", member.AdminURL)
	printField(table, "Fingerprint", member.Fingerprint)
	load := member.Load
	if load == nil {
		return
	}
	printField(table, "Streams", load.Streams)
	if member.Kind == wire.KindNode {
		printField(table, "Max streams", load.MaxStreams)
		printField(table, "Headroom", load.Headroom)
		printField(table, "Limited by", load.HeadroomResource)
		printField(table, "Owned sessions", load.Owned)
		printField(table, "Backed sessions", load.Backed)
		printField(table, "Standby sessions", load.Standing)
		printField(table, "Repairing", load.Repairing)
		printField(table, "Repair backlog", units.BytesSize(float64(load.RepairBacklogBytes)))
		printField(table, "Same rack", load.SameRack)
		printField(table, "Memory", formatMemoryUse(load))
		printField(table, "Log memory", units.BytesSize(float64(load.LogBytes)))
		printField(table, "Reserved memory", units.BytesSize(float64(load.ReservedBytes)))
		printField(table, "Exhausted", strings.Join(member.Exhausted, ", "))
	}
}

func printSessionStatus(table io.Writer, session *overview.Session) {
	printField(table, "Session", session.ID)
	printField(table, "Tenant", session.Tenant)
	printField(table, "Cell", session.Cell)
	printField(table, "State", session.State)
	if request := session.Request; request != nil {
		printField(table, "Request", request.ID+" at "+request.Time.Local().Format(eventTimeLayout))
		printField(table, "Refusal", request.Refusal)
	}
	printField(table, "Failure", session.Failure)
	if session.Epoch > 0 {
		printField(table, "Epoch", session.Epoch)
	}
	if session.Protection != "" {
		printField(table, "Protection", session.Protection)
		printField(table, "Same rack", session.SameRack)
		printField(table, "Complete copies", session.CompleteCopies)
		printField(table, "Standby", session.Standby)
	}
	if len(session.Replicas) > 0 {
		fmt.Fprintln(table, "\nROLE\tNODE\tRACK\tLAST EVENT\tCONTEXT TOKENS")
	}
	for _, replica := range session.Replicas {
		cells := fmt.Sprintf("%d\t%d", replica.LastEventID, replica.ContextTokens)
		if replica.Error != "" {
			cells = "-\t- (" + replica.Error + ")"
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", replica.Role, cmp.Or(replica.Node, "-"), cmp.Or(replica.Rack, "-"), cells)
	}
	printSessionEvents(table, session.Events)
}

func printSessionEvents(table io.Writer, events []history.Event) {
	if len(events) == 0 {
		fmt.Fprintln(table, "\nNo pause or failover is recorded.")
		return
	}
	fmt.Fprintln(table, "\nENDED\tEVENT\tCAUSE\tREPLACED\tDURATION")
	for _, event := range events {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", event.Time.Local().Format(eventTimeLayout), event.Kind, cmp.Or(event.Cause, "-"),
			cmp.Or(event.Peer, "-"), formatEventDuration(event.Seconds))
	}
}

func formatEventDuration(seconds float64) string {
	if seconds == 0 {
		return "-"
	}
	return time.Duration(seconds * float64(time.Second)).Round(time.Millisecond).String()
}

// printField prints nothing if value is an empty string.
func printField(table io.Writer, label string, value any) {
	if text := fmt.Sprint(value); text != "" {
		fmt.Fprintf(table, "%s:\t%s\n", label, text)
	}
}

func printEventsAndWarnings(table io.Writer, events []history.Summary, warnings []string) {
	if len(events) > 0 {
		fmt.Fprintln(table, "\nLATEST\tEVENT\tCAUSE\tNODE OR CELL\tCOUNT\tLONGEST")
	}
	mostSevere := slices.Values(events[:min(len(events), maxPrintedEventCount)])
	for _, event := range slices.SortedStableFunc(mostSevere, func(a, b history.Summary) int { return b.Time.Compare(a.Time) }) {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%d\t%v\n", event.Time.Local().Format(eventTimeLayout), event.Kind, cmp.Or(event.Cause, "-"),
			cmp.Or(event.Peer, "-"), event.Count, formatEventDuration(event.MaxSeconds))
	}
	if len(warnings) > 0 {
		fmt.Fprintln(table)
	}
	for _, warning := range warnings {
		fmt.Fprintln(table, "Warning:", warning)
	}
}
