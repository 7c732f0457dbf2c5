package intake

import (
	"github.com/caldera-inference/tandem/internal/node/session/call"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// maxJobCount limits the concurrent calls of the tokenizer.
const maxJobCount = 16

// Renderer is the node's access to its engine's tokenizer.
type Renderer interface {
	// Render calls job.SetResult in the background, soon after cancel at the latest.
	// Queue.CompleteJob must follow.
	Render(job *call.RenderJob) (cancel func())
}

// QueueJob queues the call of job. CompleteJob returns it with its tokens.
func (q *Queue) QueueJob(c *call.Call, job *call.RenderJob) { q.addEntry(&entry{call: c, job: job}) }

// startJobs renders one request with wire.Request.IsSuspect at a time, directly after a probe. Its
// failure is then neither that of another such request nor that of a broken engine.
func (q *Queue) startJobs() {
	canStart := func(e *entry) bool {
		awaitsSuspect := e.call.Request.IsSuspect && (q.suspect.entry != nil || q.hasSuspectSequence)
		return e.job != nil && e.cancelJob == nil && !awaitsSuspect && e.account.renderCount < maxJobCount-q.total.renderCount
	}
	for {
		e := q.selectEntry(canStart, func(a *account) int { return a.renderCount })
		if e == nil {
			return
		}
		e.account.renderCount++
		q.total.renderCount++
		job := e.job
		if e.call.Request.IsSuspect {
			job = newProbeJob(e.job)
			q.suspect = suspectEntry{entry: e, probe: job}
		}
		e.cancelJob, e.startedAt = q.renderer.Render(job), q.now.Running
	}
}

// suspectEntry is a started entry with wire.Request.IsSuspect, and the probe that precedes its job.
type suspectEntry struct {
	entry *entry
	probe *call.RenderJob
	// isAmbiguous reports that a suspect sequence has started since.
	isAmbiguous bool
}

// ObserveSequences must precede StartWork. hasSuspect reports whether the engine runs a sequence that
// may have failed another. It moves at the same time as the requests that were rendered beside it.
func (q *Queue) ObserveSequences(hasSuspect func() bool) {
	if len(q.entries) == 0 {
		return
	}
	hadSuspect := q.hasSuspectSequence
	q.hasSuspectSequence = hasSuspect()
	q.hasChanged = q.hasChanged || hadSuspect != q.hasSuspectSequence
	q.suspect.isAmbiguous = q.suspect.isAmbiguous || q.hasSuspectSequence
}

// AwaitsSuspectSequence reports whether a job cannot start before the suspect sequences have passed their probation.
func (q *Queue) AwaitsSuspectSequence() bool {
	return q.hasSuspectSequence && q.findEntry(func(e *entry) bool { return e.job != nil && e.cancelJob == nil && e.call.Request.IsSuspect }) != nil
}

// CompleteJob returns the call that was waiting for job, which must then be served again, or nil.
func (q *Queue) CompleteJob(job *call.RenderJob) *call.Call {
	if job == q.progress.running {
		q.completeProgressProbe()
		return nil
	}
	q.probe.observeJob(q.now.Running, job)
	e := q.findEntry(func(e *entry) bool { return e.job == job || (e == q.suspect.entry && job == q.suspect.probe) })
	if e == nil {
		return nil // job is that of q.probe
	}
	if job != e.job && !e.isCancelled {
		e.cancelJob = q.renderer.Render(e.job)
		return nil
	}
	isConfirmed := false
	if e == q.suspect.entry {
		isConfirmed = q.suspect.probe.GetTokenizerFailure() == nil && !q.suspect.isAmbiguous
		q.suspect = suspectEntry{}
	}
	e.account.renderCount--
	q.total.renderCount--
	q.removeEntry(e)
	if e.isCancelled {
		return nil
	}
	if job.GetTokenizerFailure() != nil {
		q.sender.Send(e.call.Gateway, &wire.RenderFailure{CallID: e.call.Request.CallID, IsConfirmed: isConfirmed})
	}
	return job.GetCall()
}
