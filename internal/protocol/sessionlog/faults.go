package sessionlog

import "github.com/caldera-inference/tandem/internal/protocol/wire"

const (
	// probationTokens is the output after which a turn is no longer suspected of failing engines. It
	// counts from the turn's start and from each failure.
	probationTokens = 32
	// extraProbationFaults further failures are tolerated if the turn makes some progress between them.
	extraProbationFaults = 2
)

// faultIndex summarizes the fault entries of the last turn.
type faultIndex struct {
	// consecutiveCount consecutive entries end at the log offset end.
	consecutiveCount, end int
	// probationCount entries belong to the probation that ends at the context length probationEnd.
	probationCount, probationEnd int
	isLastAmbiguous              bool
}

func (l *Log) indexFault(entry *wire.Entry, end int) {
	consecutiveCount, probationCount := l.countCurrentFaults()
	l.faults = faultIndex{consecutiveCount + 1, end, probationCount + 1, len(l.tokens) + probationTokens, entry.IsAmbiguous}
}

func (l *Log) countCurrentFaults() (consecutiveCount, probationCount int) {
	if l.faults.end == l.length {
		consecutiveCount = l.faults.consecutiveCount
	}
	if l.IsRunning() && len(l.tokens) < l.faults.probationEnd {
		probationCount = l.faults.probationCount
	}
	return consecutiveCount, probationCount
}

// CountFaults returns the number of engine failures that count against the running turn.
func (l *Log) CountFaults() int {
	consecutiveCount, probationCount := l.countCurrentFaults()
	return max(consecutiveCount, probationCount-extraProbationFaults)
}

// IsLastFaultAmbiguous returns the wire.Entry.IsAmbiguous of the last turn's last failure.
func (l *Log) IsLastFaultAmbiguous() bool { return l.faults.isLastAmbiguous }

// GetProbationEnd returns the context length below which the last turn is suspected if its engine fails.
func (l *Log) GetProbationEnd() int { return l.faults.probationEnd }

// HasOnlyRequest reports whether the only visible turn is the last, which stands for a whole
// conversation and outlasts its request.
func (l *Log) HasOnlyRequest() bool {
	turn := l.GetLastTurn()
	return l.CountVisibleTurns() == 1 && !turn.IsErased && (turn.Lifetime == wire.LifetimeReplayable || (turn.HasSource && turn.Lifetime.IsStored()))
}
