package bench

import (
	"context"
	"time"

	"github.com/caldera-inference/tandem/internal/operations/bench/poller"
	"github.com/caldera-inference/tandem/internal/operations/bench/report"
)

// watchInterval is the resolution of a fleet's recovery times.
const watchInterval = 250 * time.Millisecond

// Watch sends no load. From config.StartAt to config.Until, it records the metrics of
// config.AdminURLs and the stalls and lost packets of the host that it runs on, under the name host.
func Watch(ctx context.Context, config Config, host string) (*report.Report, error) {
	monitor, err := startMonitor(ctx, &config)
	if err != nil {
		return nil, err
	}
	defer monitor.httpClient.CloseIdleConnections()
	r := &run{config: &config, recorder: newRecorder(0, 0), monitor: monitor, cleanupContext: context.WithoutCancel(ctx), startedAt: time.Now()}
	// A loop without sockets is late only if its host is.
	sampler := hostSampler{current: report.Disturbance{Host: host}, readCounters: readHostCounters}
	timer, err := poller.New(1, func(now time.Time, interval time.Duration) {
		sampler.recordPoll(now, interval)
		r.recorder.updateReport(func(_ *report.Report, second *report.Second) {
			second.HostStall = second.HostStall.SelectLonger(report.Stall{Host: host, Duration: report.ToMilliseconds(interval)})
		})
	})
	if err != nil {
		return nil, err
	}
	sleep(ctx, time.Until(config.StartAt))
	err = r.runMeasurement(ctx, watchInterval)
	timer.Close()
	if err != nil {
		r.recorder.recordFailure(failureIncompleteRun, err)
	}
	result := r.recorder.report
	result.WatcherCount = 1
	result.Disturbances = sampler.disturbances
	result.Summarize()
	return result, nil
}
