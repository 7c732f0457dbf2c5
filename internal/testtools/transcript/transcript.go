// Package transcript runs the data-driven interaction tests of the protocol packages.
//
// Each file in a package's testdata directory is a list of cases. A case has one command a
// line, then "----", then the expected output: every message sent, and what the commands
// print. `go test -rewrite` replaces the expected outputs. All scripts have these commands:
//
//	advance by=DURATION         moves both clocks
//	deliver [from=ID] [to=ID]   delivers matching messages until none is in transit
//	drop [from=ID] [to=ID]      discards the matching messages in transit
//	reset                       starts a new scenario
package transcript

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// System is the set of members under test.
type System interface {
	// RunCommand executes a command that is specific to the package.
	RunCommand(command Command)
	// HandleMessage passes message to the member to.
	HandleMessage(from, to wire.MemberID, message wire.Message)
}

// Script provides a System's clock, network and output.
type Script struct {
	Now clock.Time

	output    *strings.Builder
	inTransit []envelope
}

type envelope struct {
	from, to wire.MemberID
	frame    []byte
}

// Run runs each file in testdata on a new System.
func Run(t *testing.T, newSystem func(*Script) System) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		var output strings.Builder
		script := newScript(&output)
		system := newSystem(script)
		datadriven.RunTest(t, path, func(t *testing.T, data *datadriven.TestData) string {
			output.Reset()
			for _, command := range parseCommands(t, data) {
				if command.Name == "reset" {
					script = newScript(&output)
					system = newSystem(script)
				} else {
					script.runCommand(system, command)
				}
			}
			return output.String()
		})
	})
}

func newScript(output *strings.Builder) *Script {
	s := &Script{output: output}
	s.advanceClocks(time.Hour)
	return s
}

func (s *Script) advanceClocks(duration time.Duration) {
	s.Now = clock.Time{Monotonic: s.Now.Monotonic.Add(duration), Running: s.Now.Running.Add(duration)}
}

func (s *Script) runCommand(system System, command Command) {
	defer s.printFailedAssertion()
	switch command.Name {
	case "advance":
		s.advanceClocks(GetArgument(command, "by", time.Duration(0)))
	case "deliver", "drop":
		s.removeMessages(system, command)
	default:
		system.RunCommand(command)
	}
}

// printFailedAssertion lets a script show that a misuse violates an invariant.
func (s *Script) printFailedAssertion() {
	value := recover()
	if text, isAssertion := value.(string); isAssertion {
		s.Printf("panic: %s", text)
	} else if value != nil {
		panic(value)
	}
}

func (s *Script) removeMessages(system System, command Command) {
	from, to := command.GetMember("from"), command.GetMember("to")
	matches := func(e envelope) bool { return (from == 0 || e.from == from) && (to == 0 || e.to == to) }
	if !slices.ContainsFunc(s.inTransit, matches) {
		command.Fail("no matching message is in transit")
	}
	for slices.ContainsFunc(s.inTransit, matches) {
		index := slices.IndexFunc(s.inTransit, matches)
		next := s.inTransit[index]
		s.inTransit = slices.Delete(s.inTransit, index, index+1)
		if command.Name == "deliver" {
			var reader wire.FrameReader
			_, err := reader.ReadHeader(next.frame)
			command.RequireNoError(err)
			message, err := reader.ReadMessage()
			command.RequireNoError(err)
			system.HandleMessage(next.from, next.to, message)
		}
	}
}

// Printf adds a line to the output.
func (s *Script) Printf(format string, arguments ...any) {
	fmt.Fprintf(s.output, format+"\n", arguments...)
}

// NewSender returns the wire.Sender of the member from. Its messages are encoded and
// decoded on their way.
func (s *Script) NewSender(from wire.MemberID) wire.Sender { return sender{s, from} }

type sender struct {
	script *Script
	from   wire.MemberID
}

func (s sender) Send(to wire.MemberID, message wire.Message) {
	s.script.Printf("%d->%d %s", s.from, to, FormatValue(message))
	frame := wire.EncodeMessage(new(wire.Header).Encode(nil), message)
	s.script.inTransit = append(s.script.inTransit, envelope{s.from, to, frame})
}
