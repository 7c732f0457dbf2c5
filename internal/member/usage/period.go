package usage

import (
	"cmp"
	"io"
	"slices"
	"time"
)

// turnLines reduces the lines of one turn to its bill. The zero value has none.
type turnLines struct {
	// committed is the earliest line with IsCommitted and the most output, or nil. The others have the same counts,
	// unless an idempotency key has had several turns.
	committed *Line
	legacy    legacyTurn
}

func (t *turnLines) addLine(line Line) {
	if !line.IsCommitted {
		t.legacy.addLine(line)
		return
	}
	if other := t.committed; other != nil {
		cachedCount := min(line.CachedTokens, other.CachedTokens) // A later turn finds the input of an earlier one.
		if cmp.Or(cmp.Compare(other.OutputTokens, line.OutputTokens), line.Time.Compare(other.Time)) >= 0 {
			line = *other
		}
		line.CachedTokens = cachedCount
	}
	t.committed = &line
}

// getBilledLine returns the zero value for a turn without a record.
func (t turnLines) getBilledLine() Line {
	if t.committed != nil {
		return *t.committed
	}
	return t.legacy.getBilledLine()
}

// Period finds the usage that was first recorded from Since until before Until, where a zero Until
// is no limit. Later records do not change it, so adjacent periods bill each token once. The result
// depends neither on the order of the logs, nor on how often each is read.
type Period struct {
	Since, Until time.Time

	// atStart and atEnd hold the lines before Since and before Until, by their ID.
	atStart, atEnd map[string]turnLines
	hasRecords     bool
}

// ReadLog adds the records in log, and returns the numbers of the lines with a damaged one. It
// ignores other lines, and the prefixes that log collectors add.
func (p *Period) ReadLog(log io.Reader) (damagedLines []int, err error) {
	return readLog(log, p.addLine)
}

func (p *Period) addLine(line Line) {
	if p.atEnd == nil {
		p.atStart, p.atEnd = map[string]turnLines{}, map[string]turnLines{}
	}
	addTo := func(turnsByID map[string]turnLines) {
		turn := turnsByID[line.ID]
		turn.addLine(line)
		turnsByID[line.ID] = turn
	}
	p.hasRecords = p.hasRecords || line.Message != deliveryMessage
	if !p.Until.IsZero() && !line.Time.Before(p.Until) {
		return
	}
	addTo(p.atEnd)
	if line.Time.Before(p.Since) {
		addTo(p.atStart)
	}
}

// HasRecords reports whether the logs have a record of any time.
func (p *Period) HasRecords() bool { return p.hasRecords }

// IsContinued reports whether an earlier period has counted the turn with id.
func (p *Period) IsContinued(id string) bool { return p.atStart[id].getBilledLine() != Line{} }

// ListLines returns one line for each turn, ordered by time, without the tokens of earlier periods.
// A turn with outcomeUndelivered has one only to subtract those.
func (p *Period) ListLines() (lines []Line) {
	for id, turn := range p.atEnd {
		line, earlier := turn.getBilledLine(), p.atStart[id].getBilledLine()
		if line == earlier || (line.Outcome == outcomeUndelivered && !p.IsContinued(id)) {
			continue
		}
		line.InputTokens -= earlier.InputTokens
		line.CachedTokens -= earlier.CachedTokens
		line.OutputTokens -= earlier.OutputTokens
		lines = append(lines, line)
	}
	slices.SortFunc(lines, func(a, b Line) int { return cmp.Or(a.Time.Compare(b.Time), cmp.Compare(a.ID, b.ID)) })
	return lines
}
