// Package bench generates load on a cluster, verifies every token, injects faults
// and measures pauses and cost.
//
// Each session has a worker goroutine, which prepares and sends its requests and
// sleeps while a polling loop reads and verifies the stream. The goroutine that
// calls Run controls the phases, scrapes metrics and injects the faults.
package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/caldera-inference/tandem/client"
	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/operations/bench/poller"
	"github.com/caldera-inference/tandem/internal/operations/bench/report"
)

const (
	// streamsPerLoop keeps a polling loop mostly idle at 40 tokens a second.
	streamsPerLoop = 400
	// ballastPerStream is what a verifier allocates in about 3 s.
	ballastPerStream     = 64 << 10
	minBallast           = 32 << 20
	maxBallast           = 1 << 30
	maxConcurrentDeletes = 64
	// interruptGrace is the time left to delete sessions after an interrupt.
	interruptGrace   = 2 * time.Second
	progressInterval = time.Second
	// maxIdleMeasurement resolves 0.001 cores in the kernel's CPU times.
	maxIdleMeasurement = 10 * time.Second
)

// run holds what the workers of one Run call share.
type run struct {
	config                    *Config
	gateways, openingGateways []*gateway
	poller                    *poller.Poller
	recorder                  *recorder
	// abort ends the run early.
	abort context.CancelCauseFunc
	// cleanupContext ends interruptGrace after the run's context.
	cleanupContext context.Context

	startLimiter *rate.Limiter
	// setupSlots leaves a processor free for each polling loop.
	setupSlots  chan struct{}
	deleteSlots chan struct{}
	// startedCount is the number of sessions that have finished the ramp.
	startedCount atomic.Int64
	lastRefusal  atomic.Pointer[client.Error]
	// sentSystemPrompts is a set of workload.Text.
	sentSystemPrompts sync.Map

	// The remaining fields belong to the goroutine that calls Run.
	workers      sync.WaitGroup
	workerCount  int
	monitor      *monitor
	phase        string
	startedAt    time.Time
	lastProgress time.Time
}

// Run executes the load that config describes. An error means that no load was
// sent; later problems, and the end of ctx, are failures in the report.
func Run(ctx context.Context, config Config) (*report.Report, error) {
	if config.Cluster == nil && (len(config.FaultKinds) > 0 || len(config.GatewayURLs) == 0) {
		return nil, errors.New("without a local cluster, --gateways is required and --fault is not available")
	}
	monitor, err := startMonitor(ctx, &config)
	if err != nil {
		return nil, err
	}
	defer monitor.httpClient.CloseIdleConnections()
	if err := config.adaptToMembers(monitor); err != nil {
		return nil, err
	}
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: config.GatewayTLS, MaxIdleConnsPerHost: maxConcurrentDeletes}}
	defer httpClient.CloseIdleConnections()
	gateways, err := connectGateways(ctx, &config, config.GatewayURLs, httpClient)
	if err != nil {
		return nil, err
	}
	openingGateways, err := connectGateways(ctx, &config, config.OpeningGatewayURLs, httpClient)
	if err != nil {
		return nil, err
	}

	processorCount := runtime.GOMAXPROCS(0)
	loopCount := min(1+config.StreamCount/streamsPerLoop, max(processorCount-1, 1))
	r := &run{
		config:          &config,
		gateways:        gateways,
		openingGateways: openingGateways,
		recorder:        newRecorder(config.TokenRate, config.PrefillRate),
		startLimiter:    rate.NewLimiter(rate.Limit(config.StartRate), 1),
		setupSlots:      make(chan struct{}, max((processorCount-loopCount)/2, 1)),
		deleteSlots:     make(chan struct{}, maxConcurrentDeletes),
		monitor:         monitor,
		startedAt:       time.Now(),
	}
	r.recorder.stepLag = time.Duration(max(config.TokensPerStep-1, 0)) * r.recorder.allowedGap
	r.poller, err = poller.New(loopCount, r.recorder.recordPoll)
	if err != nil {
		return nil, err
	}
	// Every garbage collection scans each worker's stack. An untouched allocation makes
	// collections rare; unlike a larger GOGC, its cost does not grow with the contexts.
	defer runtime.KeepAlive(make([]byte, min(max(config.StreamCount*ballastPerStream, minBallast), maxBallast)))
	stopSampler := func() {}
	if config.Cluster != nil {
		stopSampler = startHostSampler("", r.recorder)
	}
	r.executeRun(ctx)
	stopSampler()
	r.poller.Close()
	return r.finishReport(), nil
}

// adaptToMembers completes c from the members that are running, and validates it.
func (c *Config) adaptToMembers(monitor *monitor) error {
	nodes := monitor.listUp(report.RoleNode)
	if len(nodes) > 0 {
		c.BlockSize = int(nodes[0].latest.values[metricBlockSize])
		c.TokenRate = nodes[0].latest.values[metricTokenRate]
		c.TokensPerStep = int(nodes[0].latest.values[metricTokensPerStep])
		c.Layout = fake.LayoutFull
		if nodes[0].latest.values[metricSnapshotSize] > 0 {
			c.Layout = fake.LayoutHybrid
		}
	}
	if len(c.APIKeys) == 0 {
		c.APIKeys = []string{""}
	}
	if c.Cluster == nil {
		return c.Validate()
	}
	c.GatewayURLs = nil
	for _, gateway := range monitor.listUp(report.RoleGateway) {
		c.GatewayURLs = append(c.GatewayURLs, gateway.URL)
	}
	if len(c.GatewayURLs) == 0 || len(nodes) == 0 {
		return fmt.Errorf("the cluster has %d running gateways and %d running nodes", len(c.GatewayURLs), len(nodes))
	}
	if c.StreamsPerNode > 0 {
		c.StreamCount = c.StreamsPerNode * len(nodes)
	}
	return c.Validate()
}

// executeRun returns once all workers have deleted their sessions.
func (r *run) executeRun(ctx context.Context) {
	ctx, r.abort = context.WithCancelCause(ctx)
	defer r.abort(nil)
	var endCleanup context.CancelFunc
	r.cleanupContext, endCleanup = context.WithCancel(context.WithoutCancel(ctx))
	defer endCleanup()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(interruptGrace, endCleanup) })()

	load, endLoad := context.WithCancel(ctx)
	err := r.runPhases(ctx, load)
	endLoad()
	r.waitForCleanup()
	if err == nil {
		err = context.Cause(ctx)
	}
	if err != nil {
		r.recorder.recordFailure(failureIncompleteRun, err)
	}
}

// waitForCleanup observes the cluster until the workers have ended.
func (r *run) waitForCleanup() {
	r.phase = "cleanup"
	working, endWork := context.WithCancel(context.Background())
	go func() {
		r.workers.Wait()
		endWork()
	}()
	for isWorking := true; isWorking; {
		isWorking = sleep(working, progressInterval)
		r.observeCluster(r.cleanupContext)
	}
}

func (r *run) runPhases(ctx, load context.Context) error {
	startWorkers := func(count int, work func(w *worker, ctx, load context.Context)) {
		for index := range count {
			w := &worker{run: r, index: index, random: rand.New(rand.NewPCG(r.config.Seed, uint64(r.workerCount)))}
			w.beginRampSession()
			r.workerCount++
			r.workers.Go(func() { work(w, ctx, load) })
		}
	}
	if r.config.IdleCount > 0 {
		r.phase = "idle sessions"
		startWorkers(idleWorkerCount, (*worker).runIdle)
		if err := r.measureIdleSessions(ctx); err != nil {
			return err
		}
	}

	r.phase = "ramp"
	rampStart := time.Now()
	startWorkers(r.config.StreamCount, (*worker).runStreams)
	if err := r.waitForRamp(ctx, r.config.IdleCount+r.config.StreamCount); err != nil {
		return err
	}
	r.recorder.updateReport(func(result *report.Report, _ *report.Second) {
		result.Ramp = report.ToMilliseconds(time.Since(rampStart))
	})

	r.phase = "warm-up"
	if len(r.config.FaultKinds) > 0 {
		if _, err := r.waitForMoves(ctx); err != nil {
			return fmt.Errorf("before the first fault: %w", err)
		}
	}
	start := r.config.StartAt
	if start.IsZero() {
		start = time.Now().Add(r.config.Warmup)
	} else if delay := time.Since(start); delay > 0 {
		fmt.Fprintf(r.config.Progress, "the ramp ended %v after start-at\n", delay.Round(time.Millisecond))
	}
	if err := r.waitForBoundary(ctx, start, progressInterval); err != nil {
		return err
	}
	startWorkers(r.config.FloodCount, (*worker).runFlood)
	return r.runMeasurement(ctx, progressInterval)
}

// measureIdleSessions waits for the idle sessions, and measures the members' CPU use
// before any stream starts.
func (r *run) measureIdleSessions(ctx context.Context) error {
	if err := r.waitForRamp(ctx, r.config.IdleCount); err != nil {
		return err
	}
	r.recorder.updateReport(func(result *report.Report, _ *report.Second) {
		result.IdleCount = int64(r.config.IdleCount)
		result.IdleRamp = report.ToMilliseconds(time.Since(r.startedAt))
	})
	sleep(ctx, r.config.Warmup)
	r.scrapeAllMembers(ctx)
	r.monitor.resetTotals()
	if duration := min(r.config.Duration, maxIdleMeasurement); len(r.monitor.members) > 0 && sleep(ctx, duration) {
		r.scrapeAllMembers(ctx)
		for _, member := range r.monitor.members {
			member.totals.IdleCores = member.totals.CPUSeconds / duration.Seconds()
		}
	}
	return context.Cause(ctx)
}

func (r *run) scrapeAllMembers(ctx context.Context) {
	r.recorder.recordScrape(r.monitor.scrapeMembers(ctx, r.monitor.members))
}

// waitForRamp waits until sessionCount sessions have received a token.
func (r *run) waitForRamp(ctx context.Context, sessionCount int) error {
	for {
		count := r.startedCount.Load()
		if count == int64(sessionCount) {
			return nil
		}
		err := r.waitUntil(ctx, progressInterval/4, func() bool { return r.startedCount.Load() > count })
		if refusal := r.lastRefusal.Load(); err != nil && refusal != nil {
			err = fmt.Errorf("%w; the last refusal was %w (--allow-refusals measures an overloaded cluster)", err, refusal)
		}
		if err != nil {
			return fmt.Errorf("%d of %d sessions started: %w", count, sessionCount, err)
		}
	}
}

func (r *run) runMeasurement(ctx context.Context, scrapeInterval time.Duration) error {
	r.phase = "measuring"
	r.scrapeAllMembers(ctx)
	r.monitor.resetTotals()
	r.recorder.beginMeasurement()
	cpuAtStart := getCPUTime()
	defer func() {
		r.scrapeAllMembers(r.cleanupContext)
		r.recorder.endMeasurement()
		r.recorder.updateReport(func(result *report.Report, _ *report.Second) {
			result.GeneratorCPUSeconds = (getCPUTime() - cpuAtStart).Seconds()
			r.monitor.copyTotals(result)
		})
	}()
	end := r.config.Until
	if end.IsZero() {
		end = time.Now().Add(r.config.Duration)
	}
	if len(r.config.FaultKinds) > 0 {
		return r.injectFaults(ctx, end)
	}
	return r.waitForBoundary(ctx, end, scrapeInterval)
}

func (r *run) finishReport() *report.Report {
	result := r.recorder.report
	result.Workload, result.GeneratorCount = r.config.describeWorkload(), 1
	if result.Failures[string(failureWrongOutput)] > 0 && len(r.monitor.members) == 0 {
		fmt.Fprintf(r.config.Progress, "Tokens were verified with --block-size %d, which must equal that of the nodes.\n", r.config.BlockSize)
	}
	result.AnalyzeFaults()
	result.Summarize()
	if pause := result.Summary.LongestPause; r.config.MaxPause > 0 && pause > report.ToMilliseconds(r.config.MaxPause) {
		r.recorder.recordFailure(failureLongPause, fmt.Errorf("a pause of %v exceeds max-pause %v", pause, r.config.MaxPause))
		result.Summarize()
	}
	return result
}

// waitForBoundary observes the cluster until the measurement starts or ends: at the next of
// Config.Signals, or without them at deadline.
func (r *run) waitForBoundary(ctx context.Context, deadline time.Time, interval time.Duration) error {
	if r.config.Signals == nil {
		return r.waitForTime(ctx, deadline, interval)
	}
	for {
		select {
		case <-r.config.Signals:
			return nil
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(r.monitor.limitInterval(interval)):
			r.observeCluster(ctx)
		}
	}
}

// waitForTime observes the cluster every interval until deadline.
func (r *run) waitForTime(ctx context.Context, deadline time.Time, interval time.Duration) error {
	for sleep(ctx, min(time.Until(deadline), r.monitor.limitInterval(interval))) && time.Now().Before(deadline) {
		r.observeCluster(ctx)
	}
	return context.Cause(ctx)
}

// waitUntil observes the cluster every interval until isDone, for at most
// Config.WaitTimeout.
func (r *run) waitUntil(ctx context.Context, interval time.Duration, isDone func() bool) error {
	ctx, cancel := context.WithTimeoutCause(ctx, r.config.WaitTimeout, fmt.Errorf("wait-timeout %v expired", r.config.WaitTimeout))
	defer cancel()
	for sleep(ctx, r.monitor.limitInterval(interval)) {
		r.observeCluster(ctx)
		if isDone() {
			return nil
		}
	}
	return context.Cause(ctx)
}

// observeCluster scrapes the members and prints the progress if it is due.
func (r *run) observeCluster(ctx context.Context) {
	r.recorder.recordScrape(r.monitor.scrapeMembers(ctx, r.monitor.listDue()))
	if time.Since(r.lastProgress) < progressInterval {
		return
	}
	r.lastProgress = time.Now()
	description := r.recorder.describeProgress()
	if count := r.monitor.repairing.count; count > 0 {
		description += fmt.Sprintf(", %d repairing", count)
	}
	if count := r.monitor.incompleteStandbys.count; count > 0 {
		description += fmt.Sprintf(", %d incomplete standbys", count)
	}
	r.printProgress(r.phase, description)
}

func (r *run) printProgress(label, description string) {
	fmt.Fprintf(r.config.Progress, "%5.0f s  %s: %s\n", time.Since(r.startedAt).Seconds(), label, description)
}

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // Fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
