package openai

import (
	"cmp"
	"fmt"
	"regexp"
	"strconv"

	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/gateway/completion"
	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// A response's ID is resp_ and a completion.TurnID. Its first output item has another prefix,
// and each later one also has the suffix _INDEX.
const turnPattern = `_([A-Z2-7]{1,128})_(0|[1-9][0-9]{0,17})(?:-([1-9][0-9]{0,19}))?`

var (
	turnIDPattern     = regexp.MustCompile(turnPattern)
	responseIDPattern = regexp.MustCompile(`^resp` + turnPattern + `$`)
	itemIDPattern     = regexp.MustCompile(`^(?:msg|rs|fc|cmp)` + turnPattern + `(?:_[0-9]+)?$`)
	// inputIDPattern matches the IDs of assignUniqueIDs.
	inputIDPattern = regexp.MustCompile(`^(?:msg|rs|fc|fco)` + turnPattern + `_input[0-9]+$`)
)

var itemPrefixes = map[completion.Kind]string{
	completion.KindText:       "msg",
	completion.KindReasoning:  "rs",
	completion.KindToolCall:   "fc",
	completion.KindToolResult: "fco",
}

func formatResponseID(turn completion.TurnID) string { return "resp_" + turn.String() }

func formatOutputID(turn completion.TurnID, kind completion.Kind, index int) string {
	if index == 0 {
		return fmt.Sprintf("%s_%s", itemPrefixes[kind], turn)
	}
	return fmt.Sprintf("%s_%s_%d", itemPrefixes[kind], turn, index)
}

// parseID returns the turn of owner that id, which must match pattern, belongs to.
func parseID(owner tenant.Tenant, pattern *regexp.Regexp, id string) (completion.TurnID, *api.Error) {
	match := pattern.FindStringSubmatch(id)
	if match == nil {
		return completion.TurnID{}, newNotFoundError(id)
	}
	uid, err := strconv.ParseUint(cmp.Or(match[3], "0"), 10, 64)
	if err != nil {
		return completion.TurnID{}, newNotFoundError(id)
	}
	after, _ := strconv.ParseUint(match[2], 10, 64) // turnPattern limits the digits.
	return completion.TurnID{Owner: owner, SessionID: match[1], UID: wire.UID(uid), After: after}, nil
}

const notFoundCause = "It was not stored, was deleted, or has expired."

func newNotFoundError(id string) *api.Error {
	noun := "Response"
	if itemIDPattern.MatchString(id) || inputIDPattern.MatchString(id) {
		noun = "Item"
	}
	return api.NewError(wire.CodeNotFound, fmt.Sprintf("%s with id '%.160s' not found. %s", noun, id, notFoundCause))
}
