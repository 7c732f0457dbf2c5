package transcript

import (
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Command is one line of a script: a name, and arguments of the form key, key=value or key=(a,b).
type Command struct {
	Name string

	t    *testing.T
	data *datadriven.TestData
}

func parseCommands(t *testing.T, data *datadriven.TestData) []Command {
	commands := []Command{{data.Cmd, t, data}}
	for line := range strings.Lines(data.Input) {
		name, arguments, err := datadriven.ParseLine(line)
		commands[0].RequireNoError(err)
		commands = append(commands, Command{name, t, &datadriven.TestData{Pos: data.Pos, Cmd: name, CmdArgs: arguments}})
	}
	return commands
}

// GetArgument returns the argument of command with key, or defaultValue if it is absent.
func GetArgument[T any](command Command, key string, defaultValue T) T {
	command.data.MaybeScanArgs(command.t, key, &defaultValue)
	return defaultValue
}

// HasFlag reports whether the argument key is present.
func (c Command) HasFlag(key string) bool { return c.data.HasArg(key) }

// GetMember returns the member ID in the argument key, or 0.
func (c Command) GetMember(key string) wire.MemberID { return wire.MemberID(GetArgument(c, key, 0)) }

// ListMembers returns the member IDs in the argument key.
func (c Command) ListMembers(key string) (members []wire.MemberID) {
	for _, id := range GetArgument[[]int](c, key, nil) {
		members = append(members, wire.MemberID(id))
	}
	return members
}

// ListEntries returns a log entry for each argument without a value: "turn", "done", or the
// text of a token. The argument repeat multiplies the texts.
func (c Command) ListEntries() (entries []*wire.Entry) {
	for _, argument := range c.data.CmdArgs {
		switch {
		case argument.Key == "turn":
			entries = append(entries, &wire.Entry{Kind: wire.EntryTurn, Turn: &wire.Turn{MaxTokens: 20}})
		case argument.Key == "done":
			entries = append(entries, &wire.Entry{Kind: wire.EntryDone})
		case len(argument.Vals) == 0:
			text := strings.Repeat(argument.Key, GetArgument(c, "repeat", 1))
			entries = append(entries, &wire.Entry{Kind: wire.EntryToken, Text: []byte(text)})
		}
	}
	return entries
}

// Fail ends the test with the command's position and reason.
func (c Command) Fail(reason string) { c.data.Fatalf(c.t, "%s: %s", c.Name, reason) }

// RequireNoError ends the test if err is not nil.
func (c Command) RequireNoError(err error) {
	if err != nil {
		c.Fail(err.Error())
	}
}
