package usage

import (
	"io"
	"time"
)

// Period finds the usage that was first recorded from Since until before Until, where a zero Until
// is no limit. Later records do not change it, so adjacent periods bill each token once.
type Period struct {
	Since, Until time.Time

	atStart, atEnd Merger
	hasRecords     bool
}

// ReadLog is like Merger.ReadLog.
func (p *Period) ReadLog(log io.Reader) (damagedLines []int, err error) {
	return readLog(log, p.addLine)
}

func (p *Period) addLine(line Line) {
	p.hasRecords = p.hasRecords || line.Message != deliveryMessage
	if !p.Until.IsZero() && !line.Time.Before(p.Until) {
		return
	}
	p.atEnd.AddLine(line)
	if line.Time.Before(p.Since) {
		p.atStart.AddLine(line)
	}
}

// HasRecords reports whether the logs have a record of any time.
func (p *Period) HasRecords() bool { return p.hasRecords }

// IsContinued reports whether an earlier period has counted the turn with id.
func (p *Period) IsContinued(id string) bool {
	_, exists := p.atStart.turnsByID[id]
	return exists
}

// ListLines returns one line for each turn, ordered by time, without the tokens of earlier periods.
// A turn with OutcomeUndelivered has one only to subtract those.
func (p *Period) ListLines() (lines []Line) {
	for _, line := range p.atEnd.ListLines() {
		earlier := p.atStart.getBilledLine(line.ID)
		if line == earlier || (line.Outcome == OutcomeUndelivered && !p.IsContinued(line.ID)) {
			continue
		}
		line.InputTokens -= earlier.InputTokens
		line.CachedTokens -= earlier.CachedTokens
		line.OutputTokens -= earlier.OutputTokens
		lines = append(lines, line)
	}
	return lines
}
