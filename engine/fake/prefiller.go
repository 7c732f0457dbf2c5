package fake

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/engine/queue"
)

const (
	// chunkDuration is the paced duration of one chunk of prefill.
	chunkDuration = 5 * time.Millisecond
	// progressInterval keeps a node from taking a low rate for a stuck engine.
	progressInterval = 50 * time.Millisecond
	// maxPacerLag is the largest delay that later chunks compensate for.
	maxPacerLag = 50 * time.Millisecond
	// maxChunkBytes and maxChunkBlocks keep a chunk's computation near a millisecond.
	maxChunkBytes  = 4 << 20
	maxChunkBlocks = 1024
	// waitReportInterval separates the progress of the tasks that wait for shorter ones.
	waitReportInterval = 250 * time.Millisecond
)

// prefiller computes the blocks of known tokens, in chunks. Paced rebuilds and
// paced prompts alternate, and within each class the shortest remainder goes first.
type prefiller struct {
	config Config
	emit   func([]engine.Event)
	// Each task of requests goes to results once it is complete, failed or closing.
	requests, results *queue.Queue[*task]
	tasks             []*task

	// chunk is the paced chunk that is being waited for, or the zero value.
	chunk          pacedChunk
	waitReportedAt time.Time
	// helpers holds the calls of planTask and waitForExport.
	helpers sync.WaitGroup
}

// pacedChunk is prefill that is computed at the end of its share of the rate.
type pacedChunk struct {
	task       *task
	blockCount int
	end        time.Time
}

func newPrefiller(config Config, emit func([]engine.Event)) *prefiller {
	return &prefiller{config: config, emit: emit, requests: queue.New[*task](), results: queue.New[*task]()}
}

func (p *prefiller) run(ctx context.Context) {
	defer p.helpers.Wait()
	for ctx.Err() == nil {
		p.tasks = append(p.tasks, p.requests.PopAll(nil)...)
		p.reportWaitingTasks()
		if p.chunk.task == nil {
			p.scheduleChunk(time.Now())
		} else if time.Until(p.chunk.end) <= 0 {
			p.computeChunk(p.chunk.task, p.chunk.blockCount)
			// Late timers do not lower the rate, and idle time gives no credit.
			p.scheduleChunk(time.Now().Add(-min(time.Since(p.chunk.end), maxPacerLag)))
		}
		if unpaced := p.findShortestTask(func(t *task) bool { return !p.isPaced(t) }); unpaced != nil {
			p.computeChunk(unpaced, min(max(maxChunkBytes/p.config.BlockSize, 1), maxChunkBlocks))
			continue
		}
		p.waitForWork(ctx)
	}
}

// reportWaitingTasks keeps a node from taking a task for stuck while later ones overtake it.
func (p *prefiller) reportWaitingTasks() {
	if len(p.tasks) < 2 || time.Since(p.waitReportedAt) < waitReportInterval {
		return
	}
	p.waitReportedAt = time.Now()
	events := make([]engine.Event, len(p.tasks))
	for index, t := range p.tasks {
		events[index] = engine.Event{Kind: engine.EventProgress, ID: t.id}
	}
	p.emit(events)
}

func (p *prefiller) waitForWork(ctx context.Context) {
	var timeout <-chan time.Time
	if p.chunk.task != nil {
		timeout = time.After(min(time.Until(p.chunk.end), progressInterval))
	}
	select {
	case <-ctx.Done():
		return
	case <-p.requests.Ready():
		return
	case <-timeout:
		if len(p.tasks) > 0 && time.Until(p.chunk.end) > 0 {
			p.emit([]engine.Event{{Kind: engine.EventProgress, ID: p.tasks[0].id}})
		}
	}
}

func countRemainingBlocks(t *task) int {
	if t.isClosing.Load() || t.err != nil {
		return 0
	}
	return t.sequence.CountPendingTokens() / TokensPerBlock
}

func (p *prefiller) isPaced(t *task) bool {
	return p.config.PrefillRate > 0 && (t.isRebuild || !p.config.InstantPrompts) && countRemainingBlocks(t) > 0
}

// findShortestTask returns the oldest of the shortest tasks that match, or nil.
func (p *prefiller) findShortestTask(matches func(*task) bool) (shortest *task) {
	for _, t := range p.tasks {
		if matches(t) && (shortest == nil || countRemainingBlocks(t) < countRemainingBlocks(shortest)) {
			shortest = t
		}
	}
	return shortest
}

func (p *prefiller) scheduleChunk(start time.Time) {
	wasRebuild := p.chunk.task != nil && p.chunk.task.isRebuild
	next := p.findShortestTask(func(t *task) bool { return p.isPaced(t) && t.isRebuild != wasRebuild })
	if next == nil {
		next = p.findShortestTask(p.isPaced)
	}
	if next == nil {
		p.chunk = pacedChunk{}
		return
	}
	blockRate := p.config.PrefillRate / TokensPerBlock
	blockCount := int(min(float64(countRemainingBlocks(next)), max(blockRate*chunkDuration.Seconds(), 1), maxChunkBlocks))
	duration := time.Duration(float64(blockCount) / blockRate * float64(time.Second))
	p.chunk = pacedChunk{task: next, blockCount: blockCount, end: start.Add(duration)}
}

func (p *prefiller) computeChunk(t *task, blockCount int) {
	index := slices.Index(p.tasks, t)
	if index < 0 {
		return // The task was closed during its paced chunk.
	}
	// An event follows each snapshot, so that the node can free the previous one.
	for isFirst := true; (isFirst || blockCount > 0) && !t.isClosing.Load() && t.err == nil; isFirst = false {
		partCount := min(blockCount, t.sequence.countBlocksUntilSnapshot())
		if t.export.isPending() && partCount == t.sequence.countBlocksUntilSnapshot() {
			p.tasks = slices.Delete(p.tasks, index, index+1)
			p.helpers.Go(func() { p.waitForExport(t) })
			return
		}
		t.err = t.sequence.computeBlocks(partCount)
		p.emit([]engine.Event{{Kind: engine.EventProgress, ID: t.id}})
		blockCount = min(blockCount-partCount, countRemainingBlocks(t))
	}
	if countRemainingBlocks(t) > 0 {
		return
	}
	p.tasks = slices.Delete(p.tasks, index, index+1)
	if t.err == nil && !t.isClosing.Load() && t.sequence.needsPlan() {
		p.helpers.Go(func() { p.planTask(t) })
	} else {
		p.results.Push(t)
	}
}

// planTask runs beside the prefill of other tasks, because the largest schemas take seconds.
func (p *prefiller) planTask(t *task) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		t.err = t.sequence.planOutput()
	}()
	p.emitProgressUntil(t, done)
	p.results.Push(t)
}

// waitForExport suspends a prefill, which may skip no snapshot.
func (p *prefiller) waitForExport(t *task) {
	p.emitProgressUntil(t, t.export.done)
	t.export.finishExport()
	p.emit([]engine.Event{{Kind: engine.EventProgress, ID: t.id}})
	p.requests.Push(t)
}

func (p *prefiller) emitProgressUntil(t *task, done <-chan struct{}) {
	for {
		select {
		case <-done:
			return
		case <-time.After(progressInterval):
			p.emit([]engine.Event{{Kind: engine.EventProgress, ID: t.id}})
		}
	}
}
