package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/docker/go-units"

	"github.com/caldera-inference/tandem/internal/member/history"
	"github.com/caldera-inference/tandem/internal/operations/overview"
)

const (
	// With several cells and more than maxPrintedNodeCount nodes, ready members are omitted.
	maxPrintedNodeCount = 64
	// maxAbridgedRowCount limits the tenants, and the members of such a cluster.
	maxAbridgedRowCount = 10

	loadHeadings = "STREAMS\tHEADROOM\tOWNED\tBACKED\tREPAIRING\tMEMORY"
)

// clusterView selects the rows of a snapshot's tables. Its JSON form is the whole snapshot.
type clusterView struct {
	*overview.Snapshot
	// cellName, if set, selects the nodes and coordinators.
	cellName string
	showsAll bool
}

func printClusterStatus(table io.Writer, view clusterView) {
	if len(view.Cells) > 1 {
		printCells(table, view.Snapshot)
	}
	printNodes(table, view)

	fmt.Fprintln(table, "\nGATEWAY\tSTATE\tSTREAMS\tQUEUED\tDASHBOARD")
	gateways := view.selectMembers(view.Gateways)
	for _, gateway := range gateways {
		counts := "-\t-"
		if gateway.Load != nil {
			counts = fmt.Sprintf("%d\t%d", gateway.Load.Streams, gateway.Load.Queue.Count)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", gateway.Name, gateway.State, counts, gateway.AdminURL)
	}
	printOmittedCount(table, len(view.Gateways)-len(gateways))

	fmt.Fprintln(table, "\nCOORDINATOR\tSTATE\tADDRESS")
	coordinators := view.selectMembers(view.Coordinators)
	for _, coordinator := range coordinators {
		fmt.Fprintf(table, "%s\t%s\t%s\n", view.formatName(coordinator), coordinator.State, strings.TrimSpace(coordinator.Address+"  "+coordinator.Error))
	}
	printOmittedCount(table, len(view.Coordinators)-len(coordinators))

	if store := view.Store; store != nil {
		state := map[bool]string{true: "available", false: "unavailable"}[store.IsAvailable]
		fmt.Fprintf(table, "\nSTORE\tSTATE\tOBJECTS\tSIZE\n%s\t%s\t%d\t%s\n", store.Name, state, store.ObjectCount, units.BytesSize(float64(store.Bytes)))
	}
	printTenants(table, view)
	printEventsAndWarnings(table, view.Digest, view.Warnings)
	fmt.Fprintln(table)
	for _, note := range view.Notes {
		fmt.Fprintln(table, "Note:", note)
	}
	fmt.Fprintln(table, "Health:", view.Health)
}

func (v clusterView) selectMembers(members []overview.Member) []overview.Member {
	members = slices.Clone(members)
	switch {
	case v.cellName != "":
		return slices.DeleteFunc(members, func(member overview.Member) bool { return member.Cell != "" && member.Cell != v.cellName })
	case v.showsAll || len(v.Cells) == 1 || len(v.Nodes) <= maxPrintedNodeCount:
		return members
	}
	members = slices.DeleteFunc(members, func(member overview.Member) bool { return member.State == overview.StateReady })
	return members[:min(len(members), maxAbridgedRowCount)]
}

func (v clusterView) formatName(member overview.Member) string {
	if len(v.Cells) == 1 {
		return member.Name
	}
	return fmt.Sprintf("%s (%s)", member.Name, member.Cell)
}

func printOmittedCount(table io.Writer, count int) {
	if count > 0 {
		fmt.Fprintf(table, "(%d more in 'tandem status --all')\n", count)
	}
}

func printCells(table io.Writer, snapshot *overview.Snapshot) {
	fmt.Fprintln(table, "CELL\tSTATE\tREADY NODES\t"+loadHeadings)
	for _, cell := range snapshot.Cells {
		state := string(cell.State)
		if !cell.HasQuorum {
			state = "no_quorum"
		}
		if slices.Contains(snapshot.OmittedCells, cell.Name) {
			fmt.Fprintf(table, "%s\t%s\t-\t%s\n", cell.Name, state, formatLoadColumns(nil))
			continue
		}
		fmt.Fprintf(table, "%s\t%s\t%d/%d\t%s\n", cell.Name, state, cell.ReadyNodeCount, cell.NodeCount, formatLoadColumns(&cell.Total))
	}
	fmt.Fprintf(table, "total\t\t\t%s\n\n", formatLoadColumns(&snapshot.Total))
}

func printNodes(table io.Writer, view clusterView) {
	fmt.Fprintln(table, "NODE\tRACK\tSTATE\t"+loadHeadings+"\tMODELS")
	nodes := view.selectMembers(view.Nodes)
	for _, node := range nodes {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", view.formatName(node), cmp.Or(node.Rack, "-"), node.State, formatLoadColumns(node.Load),
			cmp.Or(strings.Join(node.Models, ","), "-"))
	}
	printOmittedCount(table, len(view.Nodes)-len(nodes))
	if len(view.Cells) == 1 {
		fmt.Fprintf(table, "total\t\t\t%s\n", formatLoadColumns(&view.Total))
	}
}

func printTenants(table io.Writer, view clusterView) {
	tenants := view.Tenants
	if !view.showsAll {
		tenants = tenants[:min(len(tenants), maxAbridgedRowCount)]
	}
	if len(tenants) > 0 {
		fmt.Fprintln(table, "\nTENANT\tSTREAMS\tMEMORY\tREFUSED 429\tREFUSED 503\tFAILED\tINTERRUPTED")
	}
	for _, tenant := range tenants {
		counts := tenant.Errors
		fmt.Fprintf(table, "%s\t%d\t%s\t%d\t%d\t%d\t%d\n", tenant.Name, tenant.Streams, units.BytesSize(float64(tenant.ContextBytes)),
			counts[history.Throttle], counts[history.Refusal], counts[history.Failure], counts[history.Interruption])
	}
	printOmittedCount(table, len(view.Tenants)-len(tenants))
}

func formatLoadColumns(load *overview.Load) string {
	if load == nil {
		return "-\t-\t-\t-\t-\t-"
	}
	return fmt.Sprintf("%d/%d\t%d\t%d\t%d\t%d\t%s", load.Streams, load.MaxStreams, load.Headroom, load.Owned, load.Backed, load.Repairing, formatMemoryUse(load))
}

func formatMemoryUse(load *overview.Load) string {
	return units.BytesSize(float64(load.HeldBytes+load.LogBytes)) + "/" + units.BytesSize(float64(load.MemoryBytes))
}
