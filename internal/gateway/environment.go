package gateway

import (
	"cmp"
	"time"

	"github.com/caldera-inference/tandem/internal/member/history"
	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/detector"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// environment implements router.Environment and transport.Handler.
type environment struct {
	gateway *Gateway
}

func (e environment) SendFrame(peer wire.MemberID, frame []byte) {
	e.gateway.sender.sendFrame(peer, frame)
}

func (e environment) IsSending(peer wire.MemberID, period time.Duration) bool {
	return e.gateway.transport.IsSending(peer, period)
}

func (e environment) SamplePath(peer wire.MemberID) detector.PathSample {
	return e.gateway.transport.SamplePath(peer)
}

func (e environment) Disconnect(peer wire.MemberID) { e.gateway.transport.Disconnect(peer) }

func (e environment) CallDirectory(request wire.DirectoryRequest) {
	e.gateway.config.Directory.Call(request, func(result wire.DirectoryResult) {
		e.gateway.driver.Update(func(now clock.Monotonic) {
			e.gateway.recordLoss(&request, &result)
			e.gateway.router.HandleDirectoryResult(now, result)
		})
	})
}

func (e environment) ReportPause(key string, epoch uint64, pause time.Duration) {
	e.gateway.pauses.Observe(pause.Seconds())
	e.gateway.history.Record(history.Event{Kind: history.Pause, Seconds: pause.Seconds(), Key: key, Epoch: epoch})
	// Logging can block, and the router's lock is held.
	go e.gateway.config.Logger.Info("stream resumed", tenant.DescribeKey(key), "epoch", epoch, "pause", pause)
}

func (e environment) HandleFrames(from wire.MemberID, frames [][]byte) {
	var err error
	now := e.gateway.driver.Lock()
	for _, frame := range frames {
		err = cmp.Or(e.gateway.router.HandleFrame(now, from, frame), err)
	}
	e.gateway.driver.Unlock()
	if err != nil {
		e.gateway.config.Logger.Warn("malformed frame", "peer", from, "error", err)
	}
}

func (e environment) HandleRefused(peer wire.MemberID) {
	e.gateway.driver.Update(func(now clock.Monotonic) { e.gateway.router.HandleRefused(now, peer) })
}
