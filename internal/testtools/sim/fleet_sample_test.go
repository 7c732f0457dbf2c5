package sim

import (
	"net/http"

	"github.com/caldera-inference/tandem/internal/node/telemetry"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	recorded "github.com/caldera-inference/tandem/test/history"
)

// sampleSize sessions of a fleet also pass the fault suite's checker, which keeps every message.
const sampleSize = 32

// sampleRecorder records the sessions that have an exchange.
type sampleRecorder struct {
	world     *world
	decoder   *recorded.Recorder
	sample    recorded.History
	exchanges map[string]*recorded.Exchange
	// frameCount counts the frames of all sessions.
	frameCount int
}

func newSampleRecorder(w *world) *sampleRecorder {
	decoder := recorded.NewRecorder(storedBlockSize, int(w.config.GetLinkBudget()))
	return &sampleRecorder{world: w, decoder: decoder, sample: *decoder.TakeHistory(), exchanges: map[string]*recorded.Exchange{}}
}

func (r *sampleRecorder) addExchange(call *clientCall) {
	request := &call.request
	exchange := &recorded.Exchange{
		Gateway: call.gateway.member.Name, Operation: request.Operation, SentAt: r.world.now, RespondedAt: r.world.now, Status: http.StatusOK,
		Request: recorded.Request{SessionID: request.Key, Model: request.Model, Prompt: string(request.Input), MaxTokens: int(request.MaxTokens)},
	}
	r.exchanges[request.Key] = exchange
	r.sample.Exchanges = append(r.sample.Exchanges, exchange)
}

func (r *sampleRecorder) recordEvent(call *clientCall, id uint64, entry *wire.Entry) {
	exchange := r.exchanges[call.request.Key]
	if exchange == nil {
		return
	}
	event := recorded.Event{Time: r.world.now, Wait: r.world.now - call.progressAt, Text: recorded.FormatDone(id, entry.Done)}
	if entry.Kind == wire.EntryToken {
		event.Text = recorded.FormatToken(id, entry.Token, string(entry.Text))
	}
	exchange.Gateway = call.gateway.member.Name // a refused create is repeated on another
	exchange.Events = append(exchange.Events, event)
}

func (r *sampleRecorder) recordFrame(from, to wire.MemberID, frame []byte) {
	r.frameCount++
	_, messages, err := r.decoder.DecodeFrame(from, to, frame)
	requireNoError(err)
	for _, message := range messages {
		if r.exchanges[message.SessionID] != nil {
			message.Time = r.world.now
			r.sample.Messages = append(r.sample.Messages, message)
		}
	}
}

func (r *sampleRecorder) recordBlocks(from, to wire.MemberID, blocks []sentBlock) {
	key := r.decoder.GetSessionID(blocks[0].header.UID)
	if r.exchanges[key] == nil {
		return
	}
	for _, sent := range blocks {
		block := recorded.Block{Time: r.world.now, From: from, To: to, SessionID: key, Header: sent.header, Size: r.world.config.Engine.BlockSize}
		r.sample.Blocks = append(r.sample.Blocks, block)
	}
}

func (r *sampleRecorder) recordWrite(key string, record wire.Record) {
	if r.exchanges[key] != nil && record.Exists() {
		r.sample.Records = append(r.sample.Records, recorded.Record{Time: r.world.now, SessionID: key, Record: record})
	}
}

// recordReport keeps the failovers of all sessions.
func (r *sampleRecorder) recordReport(n *node, event telemetry.Event) {
	if event.IsFailover() {
		r.sample.Failovers = append(r.sample.Failovers, recorded.Failover{SessionID: event.Key, Node: n.member.Name, Peer: event.Peer, Cause: string(event.Cause)})
	}
}

func (r *sampleRecorder) recordFault(n *node) {
	r.sample.Faults = append(r.sample.Faults, recorded.Fault{Time: r.world.now, Kind: recorded.FaultKill, Member: n.member.Name})
}

func (r *sampleRecorder) checkSample() []recorded.Violation {
	for id, p := range r.world.processes {
		r.sample.Members[id] = p.member
	}
	return r.sample.Check(recorded.Limits{})
}
