package overview

import (
	"fmt"
	"maps"
	"slices"
)

// The largest cell whose recovery was measured. deploy/prometheus/alerts.yml and
// docs/runbook.md repeat these values.
const (
	maxCellNodeCount    = 250
	maxRackNodeCount    = 40 // of one cell
	maxCellSessionCount = 1_250_000
)

// listSizeWarnings returns one warning for each limit, with the cells or racks that exceed it.
func listSizeWarnings(cells []Cell) (warnings []string) {
	var largeCells, largeRacks, fullCells []string
	for _, current := range cells {
		if current.NodeCount > maxCellNodeCount {
			largeCells = append(largeCells, fmt.Sprintf("%s (%d)", current.Name, current.NodeCount))
		}
		if count := current.Total.Owned + current.Total.Cached; count > maxCellSessionCount {
			fullCells = append(fullCells, fmt.Sprintf("%s (%d)", current.Name, count))
		}
		for _, rack := range slices.SortedFunc(maps.Keys(current.rackNodeCounts), compareNames) {
			if count := current.rackNodeCounts[rack]; count > maxRackNodeCount {
				largeRacks = append(largeRacks, fmt.Sprintf("%s in %s (%d)", current.Name, rack, count))
			}
		}
	}
	const format = "over the measured limit of %d %s, so recovery may be slow"
	warnings = appendWarning(warnings, fmt.Sprintf(format, maxCellNodeCount, "nodes in a cell"), largeCells)
	warnings = appendWarning(warnings, fmt.Sprintf(format, maxRackNodeCount, "nodes of a cell in one rack"), largeRacks)
	return appendWarning(warnings, fmt.Sprintf(format, maxCellSessionCount, "sessions in a cell"), fullCells)
}
