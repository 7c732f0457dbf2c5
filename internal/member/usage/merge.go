package usage

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Line is a Record as it stands in a log.
type Line struct {
	Time         time.Time `json:"time"`
	Message      string    `json:"msg"`
	Member       string    `json:"member"`
	ID           string    `json:"id"`
	Tenant       string    `json:"tenant"`
	Session      string    `json:"session"`
	RequestID    string    `json:"request_id"`
	Model        string    `json:"model"`
	Outcome      string    `json:"outcome"`
	InputTokens  int       `json:"input_tokens"`
	CachedTokens int       `json:"cached_tokens"`
	OutputTokens int       `json:"output_tokens"`
}

// getFinality is 0 for a turn that may have continued, 1 for one that ended with its session,
// and 2 for one with a done event.
func (l *Line) getFinality() int {
	switch wire.Code(l.Outcome) {
	case OutcomeRunning:
		return 0
	case wire.CodeSessionLost, wire.CodeProtectionLost, wire.CodeRestoreFailed, wire.CodeSessionDeleted:
		return 1
	default:
		return 2
	}
}

// Merger reduces the lines of any number of logs to one for each turn. The result does not depend
// on their order, or on how often a log is read. The zero value is empty.
type Merger struct {
	linesByID map[string]Line
}

// AddLine keeps line if it describes a later state of its turn than any so far.
func (m *Merger) AddLine(line Line) {
	if m.linesByID == nil {
		m.linesByID = map[string]Line{}
	}
	kept, exists := m.linesByID[line.ID]
	if kept.Outcome == OutcomeUndelivered {
		return
	}
	if exists && line.Outcome != OutcomeUndelivered {
		cachedTokens := max(line.CachedTokens, kept.CachedTokens) // only nodes know them
		line = slices.MaxFunc([]Line{kept, line}, func(a, b Line) int {
			return cmp.Or(a.OutputTokens-b.OutputTokens, a.getFinality()-b.getFinality(), b.Time.Compare(a.Time))
		})
		line.CachedTokens = cachedTokens
	}
	m.linesByID[line.ID] = line
}

// ReadLog adds the records in log, and returns the numbers of the lines with a damaged one. It
// ignores other lines, and the prefixes that log collectors add.
func (m *Merger) ReadLog(log io.Reader) (damagedLines []int, err error) {
	return readLog(log, m.AddLine)
}

func readLog(log io.Reader, addLine func(Line)) (damagedLines []int, err error) {
	scanner := bufio.NewScanner(log)
	scanner.Buffer(make([]byte, bufio.MaxScanTokenSize), math.MaxInt32)
	for lineNumber := 1; scanner.Scan(); lineNumber++ {
		text := scanner.Bytes()
		if !bytes.Contains(text, []byte(`"usage"`)) {
			continue
		}
		// After a crash, a log may continue behind an incomplete line.
		start := max(bytes.LastIndex(text, []byte(`{"time":`)), bytes.IndexByte(text, '{'), 0)
		var line Line
		if json.Unmarshal(text[start:], &line) != nil {
			damagedLines = append(damagedLines, lineNumber)
		} else if line.Message == "usage" {
			addLine(line)
		}
	}
	if err := scanner.Err(); err != nil {
		return nil, fmt.Errorf("read usage records: %w", err)
	}
	return damagedLines, nil
}

// ListLines returns one line for each turn, ordered by time.
func (m *Merger) ListLines() []Line {
	return slices.SortedFunc(maps.Values(m.linesByID), func(a, b Line) int { return cmp.Or(a.Time.Compare(b.Time), cmp.Compare(a.ID, b.ID)) })
}
