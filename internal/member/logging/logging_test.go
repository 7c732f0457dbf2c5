package logging

import (
	"io"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestStalledLogBlocksOnceAndKeepsBlockingRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = time.Second
		lines := make(chan string)
		writer := NewWriter(channelWriter(lines), timeout)
		logger := slog.New(NewHandler(writer, nil)).With("member", "a")
		start, padding := time.Now(), strings.Repeat("x", maxQueuedBytes/10)
		for range 100 {
			logger.Info("ordinary", "padding", padding)
		}
		if elapsed := time.Since(start); elapsed != timeout {
			t.Errorf("logging took %v, expected %v", elapsed, timeout)
		}
		go func() {
			logger.InfoContext(WithBlocking(t.Context()), "usage")
			writer.Flush(timeout)
			close(lines)
		}()
		synctest.Wait()
		var ordinaryCount, usageCount int
		for line := range lines {
			ordinaryCount += strings.Count(line, `"msg":"ordinary","member":"a"`)
			usageCount += strings.Count(line, `"msg":"usage","member":"a"`)
		}
		if ordinaryCount != 11 || usageCount != 1 {
			t.Errorf("the log has %d ordinary and %d usage lines, expected 11 and 1", ordinaryCount, usageCount)
		}
	})
}

func TestWriteWaitsForWorkingLog(t *testing.T) {
	var log strings.Builder
	if _, err := io.WriteString(NewWriter(&log, time.Hour), "line"); err != nil || log.String() != "line" {
		t.Errorf("the log has %q after Write returned %v, expected the line", log.String(), err)
	}
}

type channelWriter chan string

func (c channelWriter) Write(line []byte) (int, error) {
	c <- string(line)
	return len(line), nil
}
