package transfer

import (
	"slices"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/transcript"
)

// pair is the Fetcher of node 1 and the Server of node 2, with a budget of 125 MB/s. A Chunk
// also stands for an answer with blocks. Each demand fits into one request, so that the
// transcripts do not depend on the request windows.
type pair struct {
	*transcript.Script
	fetcher *Fetcher
	server  *Server
	// missing has what each session lacks, and the ticket of its last request.
	missing    map[wire.UID]*wire.Fetch
	requestAge time.Duration
}

func TestInteractions(t *testing.T) {
	transcript.Run(t, func(script *transcript.Script) transcript.System {
		budget := NewBudget(125e6, 64<<10)
		return &pair{Script: script, fetcher: NewFetcher(budget), server: NewServer(budget), missing: map[wire.UID]*wire.Fetch{}}
	})
}

func (p *pair) RunCommand(command transcript.Command) {
	object := wire.ObjectLog
	if command.HasFlag("blocks") {
		object = wire.ObjectBlocks
	}
	switch command.Name {
	case "add-demand":
		uid := wire.UID(transcript.GetArgument(command, "uid", 1))
		priority := wire.TransferPriority(slices.Index(transcript.PriorityNames[:], transcript.GetArgument(command, "priority", "repair")))
		if p.missing[uid] == nil {
			p.missing[uid] = &wire.Fetch{UID: uid, Object: object, Priority: priority, Count: transcript.GetArgument(command, "count", 1)}
		}
		p.fetcher.AddDemand(Demand{UID: uid, Source: 2, Priority: priority})
	case "send-requests":
		p.printWait(1, p.fetcher.SendRequests(p.Now, p.sendFetch))
	case "serve-requests":
		p.printWait(2, p.server.ServeRequests(p.Now.Monotonic, p.sendAnswer))
	case "charge-received":
		p.fetcher.ChargeMessage(p.Now.Monotonic, transcript.GetArgument(command, "bytes", 0))
	case "charge-sent":
		p.server.ChargeMessage(p.Now.Monotonic, transcript.GetArgument(command, "bytes", 0))
	case "set-request-age":
		p.requestAge = transcript.GetArgument(command, "to", time.Duration(0))
	case "expire-requests":
		p.fetcher.ExpireRequests(p.Now.Running)
	case "cancel-source":
		p.fetcher.CancelSource(2, object)
	case "status":
		p.Printf("1: pending=%d reserved=%d IsStalled=%t IsCongested=%t",
			len(p.fetcher.pending), p.fetcher.outstandingBytes, p.fetcher.IsStalled(2), p.fetcher.IsCongested(p.Now.Monotonic))
	case "server-status":
		p.Printf("2: IsCongested=%t AdmitBytes=%d", p.server.IsCongested(p.Now.Monotonic), p.server.AdmitBytes(p.Now.Monotonic, wire.MaxFrameSize, 0))
	default:
		command.Fail("unknown command")
	}
}

func (p *pair) printWait(id wire.MemberID, next clock.Monotonic) {
	if next != clock.Never {
		p.Printf("%d: waits for budget", id)
	}
}

func (p *pair) sendFetch(demand Demand, ticket uint64, _ int) (wire.Object, int) {
	fetch := p.missing[demand.UID]
	if fetch == nil || p.fetcher.IsPending(fetch.Ticket) {
		return wire.ObjectLog, 0
	}
	fetch.Ticket = ticket
	p.NewSender(1).Send(demand.Source, fetch)
	return fetch.Object, fetch.Count * p.server.getUnitSize(fetch)
}

func (p *pair) sendAnswer(request *Request) {
	size := request.Count * p.server.getUnitSize(&request.Fetch)
	p.server.ChargeMessage(p.Now.Monotonic, size)
	p.NewSender(2).Send(request.From, &wire.Chunk{UID: request.UID, Ticket: request.Ticket, Data: make([]byte, size)})
}

func (p *pair) HandleMessage(from, _ wire.MemberID, message wire.Message) {
	switch message := message.(type) {
	case *wire.Fetch:
		p.server.HandleFetch(p.Now.Monotonic, p.Now.Monotonic.Add(-p.requestAge), from, 0, *message)
	case *wire.Chunk:
		p.fetcher.ChargeMessage(p.Now.Monotonic, len(message.Data))
		p.fetcher.HandleAnswer(p.Now.Running, from, p.missing[message.UID].Object, message.Ticket, len(message.Data), true)
		if len(message.Data) > 0 {
			delete(p.missing, message.UID)
		}
	}
}
