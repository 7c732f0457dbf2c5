package intake

import (
	"bytes"
	"context"
	"io"
	"slices"
	"testing"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/node/session/call"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/nodetest"
)

const gatewayID = 9

// fixture records what a Queue sends and starts.
type fixture struct {
	*nodetest.Node
	*Queue
	services        *call.Services
	lastCallID      uint64
	fetches         []wire.PayloadFetch
	codes           []wire.Code
	failures        []wire.RenderFailure
	progress        []wire.RenderProgress
	jobs, cancelled []*call.RenderJob
}

func newFixture() *fixture {
	f := &fixture{Node: nodetest.NewNode(1)}
	f.Queue = NewQueue(&f.Now, f, f)
	f.services = &call.Services{Settings: f.Settings, Sender: f, Ledger: f.Ledger, Report: f.Recorder.Report, QueueJob: f.QueueJob}
	return f
}

func (f *fixture) Send(_ wire.MemberID, message wire.Message) {
	switch message := message.(type) {
	case *wire.PayloadFetch:
		f.fetches = append(f.fetches, *message)
	case *wire.RenderFailure:
		f.failures = append(f.failures, *message)
	case *wire.RenderProgress:
		f.progress = append(f.progress, *message)
	case *wire.Reply:
		f.codes = append(f.codes, message.Code)
	}
}

func (f *fixture) Render(job *call.RenderJob) (cancel func()) {
	f.jobs = append(f.jobs, job)
	return func() { f.cancelled = append(f.cancelled, job) }
}

func (f *fixture) addCalls(count int, request wire.Request) {
	for range count {
		f.lastCallID++
		request.CallID, request.Operation, request.HasSeed = f.lastCallID, wire.OperationCreate, true
		if c := call.New(f.services, gatewayID, new(request)); request.IsPayloadDetached() {
			f.FetchPayload(c)
		} else {
			c.StartRendering("model")
		}
	}
	f.StartWork()
}

func (f *fixture) completeJob(job *call.RenderJob, err error) *call.Call {
	defer f.StartWork()
	job.SetResult(nil, err)
	return f.CompleteJob(job)
}

func TestTenantHoldsHalfOfTheMemory(t *testing.T) {
	f, sizes := newFixture(), wire.PayloadSizes{Input: memorySize / 32}
	f.addCalls(17, wire.Request{Key: "busy/", Detached: sizes})
	f.addCalls(1, wire.Request{Key: "other/", Detached: sizes})
	nodetest.RequireEqual(t, "codes", f.codes, []wire.Code{wire.CodeNoCapacity})
	nodetest.RequireEqual(t, "creates", f.CountCreates(), 17)
	nodetest.RequireEqual(t, "fetches", len(f.fetches), maxGatewayFetches)

	f.HandleChunk(gatewayID, &wire.PayloadChunk{CallID: 1, Data: make([]byte, fetchSize)})
	f.StartWork()
	nodetest.RequireEqual(t, "next fetches", f.fetches[maxGatewayFetches:], []wire.PayloadFetch{{CallID: f.lastCallID, Size: fetchSize}})

	f.AdvanceClocks(fetchTimeout)
	f.ExpireFetches()
	nodetest.RequireEqual(t, "creates, bytes and tenants after the timeout", []int{f.CountCreates(), f.total.byteCount, len(f.tenants)}, []int{0, 0, 0})
}

func TestRepeatedChunksAreIgnored(t *testing.T) {
	f, original := newFixture(), wire.Request{Input: bytes.Repeat([]byte("abc"), fetchSize), Source: []byte("source")}
	detached := original
	detached.DetachPayload()
	f.addCalls(1, detached)
	var completed []*call.Call
	for index := 0; index < len(f.fetches); index++ {
		for _, chunk := range slices.Repeat(original.ListPayloadChunks(&f.fetches[index]), 2) {
			if c := f.HandleChunk(gatewayID, &chunk); c != nil {
				completed = append(completed, c)
			}
			f.StartWork()
		}
	}
	if len(completed) != 1 || !bytes.Equal(completed[0].Request.Input, original.Input) || !bytes.Equal(completed[0].Request.Source, original.Source) {
		t.Fatalf("%d calls were completed, expected 1 with the original payload", len(completed))
	}
}

func TestTenantRunsHalfOfTheJobs(t *testing.T) {
	f := newFixture()
	f.addCalls(100, wire.Request{Key: "busy/"})
	nodetest.RequireEqual(t, "jobs of one tenant", len(f.jobs), maxJobCount/2)
	f.addCalls(1, wire.Request{Key: "other/"})
	nodetest.RequireEqual(t, "key of the next job", f.jobs[maxJobCount/2].Request.Key, "other/")
	for index := range 101 {
		nodetest.RequireEqual(t, "call is rendered", f.completeJob(f.jobs[index], nil).IsRendered(), true)
	}
	nodetest.RequireEqual(t, "calls", f.CountCalls(), 0)
}

func TestRenderingEndsWithItsCall(t *testing.T) {
	f := newFixture()
	f.addCalls(100, wire.Request{Permit: wire.Permit{Number: 1}})
	for callID := range f.lastCallID {
		f.CancelCall(gatewayID, callID+1)
	}
	nodetest.RequireEqual(t, "returned permits", len(f.codes), 100)
	nodetest.RequireEqual(t, "cancelled jobs", len(f.cancelled), len(f.jobs))
	nodetest.RequireEqual(t, "calls whose jobs have not returned", f.CountCalls(), len(f.jobs))
	for _, job := range f.cancelled {
		nodetest.RequireEqual(t, "call is dropped", f.completeJob(job, context.Canceled) == nil, true)
	}
	nodetest.RequireEqual(t, "calls", f.CountCalls(), 0)
}

func TestOnlyAProbeFailsTheTokenizer(t *testing.T) {
	f := newFixture()
	f.addCalls(2, wire.Request{})
	for index, step := range []struct {
		err             error
		jobCount        int
		expectedFailure bool
	}{{engine.ErrInvalidInput, 2, false}, {io.EOF, 3, false}, {io.EOF, 4, true}, {nil, 4, false}} {
		f.completeJob(f.jobs[index], step.err)
		f.AdvanceClocks(probeInterval)
		f.StartWork()
		nodetest.RequireEqual(t, "jobs", len(f.jobs), step.jobCount)
		nodetest.RequireEqual(t, "tokenizer has failed", f.GetTokenizerFailure() != nil, step.expectedFailure)
	}
}

func TestSuspectIsNotBlamedForTheCrashOfAnother(t *testing.T) {
	f := newFixture()
	f.addCalls(2, wire.Request{IsSuspect: true})
	f.completeJob(f.jobs[0], nil) // the first call's probe
	for index := 1; f.CountCalls() > 0; index++ {
		f.completeJob(f.jobs[index], io.EOF)
	}
	nodetest.RequireEqual(t, "failures", f.failures, []wire.RenderFailure{{CallID: 1, IsConfirmed: true}, {CallID: 2}})
}

func TestSuspectIsNotBlamedForTheCrashOfASequence(t *testing.T) {
	f := newFixture()
	observe := func(hasSuspect bool) {
		f.ObserveSequences(func() bool { return hasSuspect })
		f.StartWork()
	}
	f.addCalls(2, wire.Request{IsSuspect: true})
	f.completeJob(f.jobs[0], nil) // the first call's probe
	observe(true)
	f.completeJob(f.jobs[1], io.EOF)
	nodetest.RequireEqual(t, "failures", f.failures, []wire.RenderFailure{{CallID: 1}})
	nodetest.RequireEqual(t, "jobs beside the sequence", f.total.renderCount, 0)
	observe(false)
	nodetest.RequireEqual(t, "jobs after its probation", f.total.renderCount, 1)
}

func TestOnlyWorkingTokenizerReportsProgress(t *testing.T) {
	f := newFixture()
	f.addCalls(1, wire.Request{})
	f.ProbeSlowJobs()
	nodetest.RequireEqual(t, "jobs before progressInterval", len(f.jobs), 1)
	for index, err := range []error{context.DeadlineExceeded, nil} {
		for range 2 { // A probe that hangs is not repeated.
			f.AdvanceClocks(progressInterval)
			f.ProbeSlowJobs()
		}
		nodetest.RequireEqual(t, "jobs and reports during the probe", []int{len(f.jobs), len(f.progress)}, []int{index + 2, 0})
		f.completeJob(f.jobs[index+1], err)
		nodetest.RequireEqual(t, "tokenizer failure", f.GetTokenizerFailure(), nil)
	}
	nodetest.RequireEqual(t, "reports", f.progress, []wire.RenderProgress{{CallID: 1}})
}
