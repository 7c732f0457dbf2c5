package history

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// FormatTrace returns the faults and everything about one session, one line for
// each item in order of time. origin is the wall-clock time of History time 0.
func (h *History) FormatTrace(sessionID string, origin time.Time) string {
	type line struct {
		time time.Duration
		text string
	}
	var lines []line
	addLine := func(lineSessionID string, time time.Duration, format string, arguments ...any) {
		if lineSessionID == sessionID {
			lines = append(lines, line{time, fmt.Sprintf(format, arguments...)})
		}
	}
	for _, fault := range h.Faults {
		addLine(sessionID, fault.Time, "FAULT %s %s", fault.Kind, fault.Member)
	}
	for _, record := range h.Records {
		addLine(record.SessionID, record.Time, "etcd %+v", record.Record)
	}
	for _, block := range h.Blocks {
		addLine(block.SessionID, block.Time, "%d > %d block %d, corrupted %t", block.From, block.To, block.Header.Index, block.Corrupted)
	}
	for _, message := range h.Messages {
		if message.SessionID == sessionID {
			addLine(sessionID, message.Time, "%d > %d %T %s", message.From, message.To, message.Body, formatBody(message.Body))
		}
	}
	operationNames := [...]string{"", "create", "turn", "continue", "read", "status", "cancel", "erase", "delete"}
	for _, exchange := range h.Exchanges {
		addLine(exchange.Request.SessionID, exchange.SentAt, "client > %s %s after %d: status %d, final wait %v, error %v, body %q", exchange.Gateway,
			operationNames[exchange.Operation], exchange.Request.After, exchange.Status, exchange.FinalWait, exchange.Err, exchange.Remainder)
		for _, event := range exchange.Events {
			addLine(exchange.Request.SessionID, event.Time, "%s > client %q", exchange.Gateway, event.Text)
		}
	}
	slices.SortStableFunc(lines, func(a, b line) int { return cmp.Compare(a.time, b.time) })

	var trace strings.Builder
	for _, line := range lines {
		fmt.Fprintf(&trace, "%s %.4fs %s\n", origin.Add(line.time).Format("15:04:05.000"), line.time.Seconds(), line.text)
	}
	var replacements []string
	for id, member := range h.Members {
		replacements = append(replacements, fmt.Sprint(id), member.Name)
	}
	return strings.NewReplacer(replacements...).Replace(trace.String())
}

// formatBody omits the byte slices of body.
func formatBody(body wire.Message) string {
	switch body := body.(type) {
	case *wire.Prepare:
		return fmt.Sprintf("%+v, joint %t, cause %q, %d bytes up to %d", body.Next, body.IsJoint, body.Cause, len(body.Entries), body.Checkpoint.Length)
	case *wire.Append:
		return fmt.Sprintf("epoch %d, index %d, %d bytes up to %d, %d blocks", body.Epoch, body.Index, len(body.Entries), body.Checkpoint.Length, body.HeldBlocks)
	case *wire.Chunk:
		return fmt.Sprintf("epoch %d, ticket %d, %d bytes from %d", body.Epoch, body.Ticket, len(body.Data), body.Offset)
	case *wire.Events:
		return fmt.Sprintf("epoch %d, %d events from %d", body.Epoch, len(listContents(body.Entries)), body.FirstID)
	case *wire.Request:
		return fmt.Sprintf("call %d, operation %d, epoch %d, after %d", body.CallID, body.Operation, body.Epoch, body.After)
	}
	return fmt.Sprintf("%+v", body)
}
