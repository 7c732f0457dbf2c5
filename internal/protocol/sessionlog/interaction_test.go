package sessionlog

import (
	"testing"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/transcript"
)

// receiver is a follower's log, with two tokens in a block.
type receiver struct {
	*transcript.Script
	log Log
}

func TestInteractions(t *testing.T) {
	transcript.Run(t, func(script *transcript.Script) transcript.System { return &receiver{Script: script, log: New(2)} })
}

func (*receiver) HandleMessage(_, _ wire.MemberID, _ wire.Message) {}

func (r *receiver) RunCommand(command transcript.Command) {
	l := &r.log
	getNumber := func(key string) int { return transcript.GetArgument(command, key, 0) }
	getText := func(key string) []byte { return []byte(transcript.GetArgument(command, key, "")) }
	switch command.Name {
	case "turn":
		turn := parseTurn(command)
		l.SetPatches(turn, getText("parameters"), getText("source"))
		r.writeEntry(wire.Entry{Kind: wire.EntryTurn, Turn: turn})
	case "token":
		r.writeEntry(wire.Entry{Kind: wire.EntryToken, Token: uint32(getNumber("id")), Text: getText("text")})
		if l.HasStopString() {
			r.Printf("token %q completes a stop string", getText("text"))
		}
	case "done":
		r.writeEntry(wire.Entry{Kind: wire.EntryDone, Done: wire.Done{OutputTokens: l.CountOutputTokens()}})
	case "checksums":
		r.writeEntry(wire.Entry{Kind: wire.EntryChecksums, Checksums: make([]byte, getNumber("count")*wire.ChecksumSize)})
	case "erase":
		r.writeEntry(wire.Entry{Kind: wire.EntryErase, TurnIndex: getNumber("turn")})
	case "fault":
		r.writeEntry(wire.Entry{Kind: wire.EntryFault})
	case "unknown-kind":
		r.writeEntry(wire.Entry{Kind: 99})
	case "count-faults":
		r.Printf("faults=%d", l.CountFaults())
	case "status":
		r.Printf("tokens=%v events=%d remaining=%d checksums=%d settled=%d",
			l.GetTokens(), l.CountEvents(), l.CountRemainingTokens(), len(l.GetChecksums()), l.CountSettledBlocks())
	case "list-turns":
		r.printTurns()
	case "read-request":
		turn := l.GetTurn(getNumber("turn"))
		r.Printf("parameters=%s source=%s, stored as %s", l.ReadParameters(turn), l.ReadSource(turn, 0, wire.MaxLogSize), transcript.FormatValue(l.ReadRequest(turn).Source))
	default:
		command.Fail("unknown command")
	}
}

func parseTurn(command transcript.Command) *wire.Turn {
	turn := &wire.Turn{
		MaxTokens: transcript.GetArgument(command, "max-tokens", 10), Stop: transcript.GetArgument[[]string](command, "stop", nil),
		Fingerprint: transcript.GetArgument(command, "fingerprint", uint64(0)), Context: wire.Patch{Keep: transcript.GetArgument(command, "keep", 0)},
	}
	for _, token := range transcript.GetArgument[[]int](command, "input", nil) {
		turn.Context.Suffix = append(turn.Context.Suffix, wire.EncodeTokens([]uint32{uint32(token)})...)
	}
	if command.HasFlag("ephemeral") {
		turn.Lifetime = wire.LifetimeEphemeral
	}
	return turn
}

func (r *receiver) writeEntry(entry wire.Entry) {
	err := r.log.WriteAt(r.log.GetReceivedLength(), entry.Encode(nil))
	if err != nil {
		r.Printf("%v", err)
	}
}

func (r *receiver) printTurns() {
	for index := range r.log.CountTurns() {
		turn := r.log.GetTurn(index)
		r.Printf("turn %d: After=%d DoneID=%d OutputTokens=%d IsErased=%t", index, turn.After, turn.DoneID, r.log.ReadDone(turn).OutputTokens, turn.IsErased)
	}
	r.Printf("HasVisibleTurn=%t HasStoredTurn=%t", r.log.HasVisibleTurn(), r.log.HasStoredTurn())
}
