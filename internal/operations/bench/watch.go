package bench

import (
	"context"
	"time"

	"github.com/caldera-inference/tandem/internal/operations/bench/report"
)

// watchInterval is the resolution of a fleet's recovery times.
const watchInterval = 250 * time.Millisecond

// maxDeleteInterval is the time without a delete after which the remaining sessions are taken to stay.
const maxDeleteInterval = 20 * time.Second

// Watch sends no load. It records the metrics of config.AdminURLs, and the stalls and lost packets
// of this machine under the name host. It measures from config.StartAt to config.Until, and then
// counts failovers until the deletes have ended, ctx ends or config.WaitTimeout expires.
func Watch(ctx context.Context, config Config, host string) (*report.Report, error) {
	monitor, err := startMonitor(ctx, &config)
	if err != nil {
		return nil, err
	}
	defer monitor.httpClient.CloseIdleConnections()
	r := &run{config: &config, recorder: newRecorder(0, 0), monitor: monitor, cleanupContext: context.WithoutCancel(ctx), startedAt: time.Now()}
	stopSampler := startHostSampler(host, r.recorder)
	r.phase = "ramp"
	_ = r.waitForBoundary(ctx, config.StartAt, progressInterval) // runMeasurement returns the same error.
	if err := r.runMeasurement(ctx, watchInterval); err != nil {
		r.recorder.recordFailure(failureIncompleteRun, err)
	}
	r.phase = "cleanup"
	if err := r.waitForDeletes(ctx); err != nil {
		r.printProgress(r.phase, "sessions remain: "+err.Error())
	}
	stopSampler()
	result := r.recorder.report
	result.WatcherCount = 1
	result.Summarize()
	return result, nil
}

func (r *run) waitForDeletes(ctx context.Context) error {
	lowestCount, decreasedAt := r.monitor.sumGauge(metricOwned), time.Now()
	return r.waitUntil(ctx, progressInterval, func() bool {
		if count := r.monitor.sumGauge(metricOwned); count < lowestCount {
			lowestCount = count
			decreasedAt = time.Now()
		}
		return lowestCount == 0 || time.Since(decreasedAt) > maxDeleteInterval
	})
}
