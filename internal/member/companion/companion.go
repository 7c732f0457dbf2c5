// Package companion makes the kernel close a member's sockets as soon as the member
// is killed.
//
// Linux frees a process's memory before it closes its files, which takes up to
// seconds for a node. The companion is a child process that shares the member's
// address space and none of its files. The member's exit therefore frees nothing,
// and its connections and listeners close at once. The companion then frees the memory, and
// may run a command that reports the exit. Its own death has no effect on peers.
// See journal/crash-notification.md.
package companion

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"
)

// restartDelay is the time between the death of a companion and its replacement.
const restartDelay = 100 * time.Millisecond

// Start keeps a companion of this process running until stop is called. It does
// nothing on platforms other than Linux on amd64. If the process ends before stop, the companion
// executes the same binary with the argument vector exitCommand, unless that is nil.
func Start(logger *slog.Logger, exitCommand []string) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var supervisor sync.WaitGroup
	supervisor.Go(func() { superviseProcess(ctx, logger, exitCommand) })
	return func() {
		cancel()
		supervisor.Wait()
	}
}

var errUnsupportedPlatform = errors.New("no companion on this platform")

func superviseProcess(ctx context.Context, logger *slog.Logger, exitCommand []string) {
	for {
		err := runProcess(ctx, exitCommand)
		if ctx.Err() != nil || errors.Is(err, errUnsupportedPlatform) {
			return
		}
		if err != nil {
			logger.Warn("cannot start the companion process, so peers will notice a crash later", "error", err)
			return
		}
		logger.Warn("companion process ended; restarting it")
		time.Sleep(restartDelay)
	}
}
