package coordinator

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"time"

	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
)

// logLossMessage starts the panic of a raft follower whose log is shorter than
// what it has acknowledged to the leader.
const logLossMessage = "tocommit("

// routineErrors are logged by etcd in a normal stop, in a normal first start,
// and when a client cancels a hedged read.
var routineErrors = []string{
	"setting up serving from embedded etcd failed.",
	"failed to update storage version",
	"unexpected error during readonly txn",
}

// newEtcdLogger forwards each of etcd's messages at most once a second.
//
// It also detects a disk that was rolled back below the file system, which the
// origin file cannot. Raft then ends the process, and the next start rejoins.
func (c *Coordinator) newEtcdLogger() *zap.Logger {
	core := zapcore.NewSamplerWithOptions(slogCore{c.config.Logger}, time.Second, 1, 0)
	return zap.New(core, zap.Hooks(func(entry zapcore.Entry) error {
		if entry.Level != zapcore.PanicLevel || !strings.HasPrefix(entry.Message, logLossMessage) {
			return nil
		}
		c.config.Logger.Error("the data directory has lost acknowledged entries; restart this coordinator to join as a new member")
		return markOutdated(c.config.DataDirectory)
	}))
}

// slogCore writes zap entries to a slog.Logger: errors as errors and, because
// etcd logs every slow request and reconnection, the rest at debug level.
type slogCore struct{ logger *slog.Logger }

func convertLevel(level zapcore.Level) slog.Level {
	if level >= zapcore.ErrorLevel {
		return slog.LevelError
	}
	return slog.LevelDebug
}

func convertFields(fields []zapcore.Field) []any {
	encoder := zapcore.NewMapObjectEncoder()
	attributes := make([]any, len(fields))
	for index, field := range fields {
		field.AddTo(encoder)
		attributes[index] = slog.Any(field.Key, encoder.Fields[field.Key])
	}
	return attributes
}

func (s slogCore) Enabled(level zapcore.Level) bool {
	return level >= zapcore.InfoLevel && s.logger.Enabled(context.Background(), convertLevel(level))
}

func (s slogCore) With(fields []zapcore.Field) zapcore.Core {
	return slogCore{s.logger.With(convertFields(fields)...)}
}

func (s slogCore) Check(entry zapcore.Entry, checked *zapcore.CheckedEntry) *zapcore.CheckedEntry {
	if s.Enabled(entry.Level) {
		return checked.AddCore(entry, s)
	}
	return checked
}

func (s slogCore) Write(entry zapcore.Entry, fields []zapcore.Field) error {
	if slices.Contains(routineErrors, entry.Message) {
		entry.Level = zapcore.InfoLevel
	}
	s.logger.Log(context.Background(), convertLevel(entry.Level), "etcd: "+entry.Message, convertFields(fields)...)
	return nil
}

func (slogCore) Sync() error { return nil }
