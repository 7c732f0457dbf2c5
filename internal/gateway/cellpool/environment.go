package cellpool

import (
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/detector"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// environment implements router.Environment.
type environment struct {
	cell *Cell
}

func (e environment) SendFrame(peer wire.MemberID, frame []byte) {
	e.cell.sender.sendFrame(peer, frame)
}

func (e environment) IsSending(peer wire.MemberID, period time.Duration) bool {
	return e.cell.pool.transport.IsSending(peer, period)
}

func (e environment) SamplePath(peer wire.MemberID) detector.PathSample {
	return e.cell.pool.transport.SamplePath(peer)
}

func (e environment) Disconnect(peer wire.MemberID) { e.cell.pool.transport.Disconnect(peer) }

func (e environment) CallDirectory(request wire.DirectoryRequest) {
	e.cell.client.Call(request, func(result wire.DirectoryResult) {
		if len(result.Conflicts) > 0 {
			e.cell.pool.transport.AddDeparted(result.Conflicts)
		}
		e.cell.driver.Update(func(now clock.Monotonic) {
			e.cell.observer.ObserveResult(&request, &result)
			e.cell.router.HandleDirectoryResult(now, result)
		})
	})
}

func (e environment) ReportStall(key string) { e.cell.observer.ReportStall(key) }

func (e environment) ReportPause(key string, epoch uint64, pause time.Duration) {
	e.cell.observer.ReportPause(key, epoch, pause)
}
