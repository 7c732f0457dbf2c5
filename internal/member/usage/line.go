package usage

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"time"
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
	// ServiceTier is empty for the default.
	ServiceTier string `json:"service_tier,omitempty"`
	// IsCommitted reports that the counts are those of the turn's committed done entry. Only the
	// lines of release 369a5d5 and earlier lack it.
	IsCommitted bool `json:"committed,omitempty"`

	legacyFields
}

// readLog passes the records in log to addLine, and returns the numbers of the lines with a damaged
// one. It ignores other lines, and the prefixes that log collectors add.
func readLog(log io.Reader, addLine func(Line)) (damagedLines []int, err error) {
	scanner := bufio.NewScanner(log)
	scanner.Buffer(make([]byte, bufio.MaxScanTokenSize), math.MaxInt32)
	for lineNumber := 1; scanner.Scan(); lineNumber++ {
		text := scanner.Bytes()
		if !bytes.Contains(text, []byte(`"`+recordMessage+`"`)) && !bytes.Contains(text, []byte(`"`+deliveryMessage+`"`)) {
			continue
		}
		// After a crash, a log may continue behind an incomplete line.
		start := max(bytes.LastIndex(text, []byte(`{"time":`)), bytes.IndexByte(text, '{'), 0)
		var line Line
		if json.Unmarshal(text[start:], &line) != nil {
			damagedLines = append(damagedLines, lineNumber)
		} else if line.Message == recordMessage || line.Message == deliveryMessage {
			addLine(line)
		}
	}
	if err := scanner.Err(); err != nil {
		return nil, fmt.Errorf("read usage records: %w", err)
	}
	return damagedLines, nil
}
