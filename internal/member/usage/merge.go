package usage

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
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

	IsInterrupted bool `json:"interrupted,omitempty"`
	IsShared      bool `json:"shared,omitempty"`

	// DeliveredTokens, IsDetached and IsFailed are set only in a line of Recorder.AddDelivery.
	DeliveredTokens int  `json:"delivered_tokens,omitempty"`
	IsDetached      bool `json:"detached,omitempty"`
	IsFailed        bool `json:"failed,omitempty"`
}

// getFinality is 0 for a turn that may have continued, 1 for one that ended with its session,
// and 2 for one with a done event. It is -1 for a line without counts.
func (l *Line) getFinality() int {
	switch wire.Code(l.Outcome) {
	case OutcomeUndelivered, OutcomeReplayed:
		return -1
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
	turnsByID      map[string]mergedTurn
	deliveriesByID map[string]Delivery // Each has the highest TokenCount of its turn, and all flags.
}

// mergedTurn has the latest of a turn's lines, of those with IsInterrupted, and of those with OutcomeUndelivered.
type mergedTurn struct {
	latest                   Line
	interrupted, undelivered *Line
	isShared                 bool
}

// selectLaterLine returns the line that describes the later state of their turn.
func selectLaterLine(kept, line Line) Line {
	later := slices.MaxFunc([]Line{kept, line}, func(a, b Line) int {
		return cmp.Or(a.OutputTokens-b.OutputTokens, a.getFinality()-b.getFinality(), b.Time.Compare(a.Time))
	})
	later.CachedTokens = max(line.CachedTokens, kept.CachedTokens) // only nodes know them
	return later
}

// getBilledLine returns the zero value for a turn without lines.
func (m *Merger) getBilledLine(id string) Line {
	t, delivery := m.turnsByID[id], m.deliveriesByID[id]
	deliveredTokens := delivery.TokenCount
	if t.undelivered != nil && !t.isShared {
		if deliveredTokens == 0 {
			return *t.undelivered
		}
		t.latest.OutputTokens = min(t.latest.OutputTokens, deliveredTokens)
		return t.latest
	}
	if t.interrupted == nil && delivery.IsDetached && delivery.IsFailed {
		t.latest.OutputTokens = min(t.latest.OutputTokens, deliveredTokens)
	}
	if t.interrupted == nil || max(t.interrupted.OutputTokens, deliveredTokens) >= t.latest.OutputTokens {
		return t.latest
	}
	line := *t.interrupted
	line.CachedTokens, line.OutputTokens = t.latest.CachedTokens, max(line.OutputTokens, deliveredTokens)
	return line
}

// AddLine merges line with the others of its turn.
func (m *Merger) AddLine(line Line) {
	if m.turnsByID == nil {
		m.turnsByID, m.deliveriesByID = map[string]mergedTurn{}, map[string]Delivery{}
	}
	if line.Message == deliveryMessage {
		m.addDelivery(line.ID, Delivery{TokenCount: line.DeliveredTokens, IsDetached: line.IsDetached, IsFailed: line.IsFailed})
		return
	}
	if line.Outcome == OutcomeReplayed {
		m.addDelivery(line.ID, Delivery{TokenCount: math.MaxInt})
	}
	turn, exists := m.turnsByID[line.ID]
	if !exists {
		turn.latest = line
	}
	turn.latest = selectLaterLine(turn.latest, line)
	if line.IsInterrupted {
		turn.interrupted = new(selectLaterLine(*cmp.Or(turn.interrupted, &line), line))
	}
	if line.Outcome == OutcomeUndelivered {
		turn.undelivered = new(selectLaterLine(*cmp.Or(turn.undelivered, &line), line))
	}
	turn.isShared = turn.isShared || line.IsShared
	m.turnsByID[line.ID] = turn
}

func (m *Merger) addDelivery(id string, delivery Delivery) {
	kept := m.deliveriesByID[id]
	m.deliveriesByID[id] = Delivery{
		TokenCount: max(kept.TokenCount, delivery.TokenCount),
		IsDetached: kept.IsDetached || delivery.IsDetached,
		IsFailed:   kept.IsFailed || delivery.IsFailed,
	}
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
		if !bytes.Contains(text, []byte(`"usage"`)) && !bytes.Contains(text, []byte(`"`+deliveryMessage+`"`)) {
			continue
		}
		// After a crash, a log may continue behind an incomplete line.
		start := max(bytes.LastIndex(text, []byte(`{"time":`)), bytes.IndexByte(text, '{'), 0)
		var line Line
		if json.Unmarshal(text[start:], &line) != nil {
			damagedLines = append(damagedLines, lineNumber)
		} else if line.Message == "usage" || line.Message == deliveryMessage {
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
	lines := make([]Line, 0, len(m.turnsByID))
	for id := range m.turnsByID {
		lines = append(lines, m.getBilledLine(id))
	}
	slices.SortFunc(lines, func(a, b Line) int { return cmp.Or(a.Time.Compare(b.Time), cmp.Compare(a.ID, b.ID)) })
	return lines
}
