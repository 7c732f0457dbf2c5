package intake

import "github.com/caldera-inference/tandem/internal/node/session/call"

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

func (q *Queue) startJobs() {
	canStart := func(e *entry) bool {
		return e.job != nil && e.cancelJob == nil && e.account.renderCount < maxJobCount-q.total.renderCount
	}
	for {
		e := q.selectEntry(canStart, func(a *account) int { return a.renderCount })
		if e == nil {
			return
		}
		e.account.renderCount++
		q.total.renderCount++
		e.cancelJob = q.renderer.Render(e.job)
	}
}

// CompleteJob returns the call that was waiting for job, which must then be served again, or nil.
func (q *Queue) CompleteJob(job *call.RenderJob) *call.Call {
	q.probe.observeJob(q.now.Running, job)
	e := q.findEntry(func(e *entry) bool { return e.job == job })
	if e == nil {
		return nil // job is a probe
	}
	e.account.renderCount--
	q.total.renderCount--
	q.removeEntry(e)
	if e.isCancelled {
		return nil
	}
	return job.GetCall()
}
