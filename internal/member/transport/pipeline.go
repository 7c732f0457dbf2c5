package transport

import "runtime"

// maxPipelineDepth encrypts faster than the kernel sends on one connection.
const maxPipelineDepth = 6

// pipeline runs the first stages of successive jobs in parallel, and their second stages
// in order. It is not safe for concurrent use.
type pipeline struct {
	// pending has a channel for each job that may be running, oldest first. The job's end closes it.
	pending []chan struct{}
}

// startJob waits while the pipeline is full.
func (p *pipeline) startJob(prepare, complete func()) {
	// Half of the processors remain for tokens and heartbeats. One more job may wait for its second stage.
	for len(p.pending) >= min(runtime.GOMAXPROCS(0)/2+1, maxPipelineDepth) {
		<-p.pending[0]
		p.pending = p.pending[1:]
	}
	earlier, done := p.pending, make(chan struct{})
	p.pending = append(p.pending, done)
	go func() {
		defer close(done)
		prepare()
		if len(earlier) > 0 {
			<-earlier[len(earlier)-1]
		}
		complete()
	}()
}

// waitUntilEmpty returns once all jobs have ended.
func (p *pipeline) waitUntilEmpty() {
	for _, done := range p.pending {
		<-done
	}
	p.pending = nil
}
