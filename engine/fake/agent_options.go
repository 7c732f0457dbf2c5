package fake

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/engine/fake/internal/jsonsample"
)

// emptyArguments is the schema of a tool that declares none.
const emptyArguments = `{"type":"object","additionalProperties":false}`

const (
	maxToolNameSize = 1024
	// maxUnusableToolCount bounds the compilations for one turn, together with maxCallCount.
	maxUnusableToolCount = 16
	// maxCallCount is the number of leading tools that a turn can call.
	maxCallCount = 2
)

// schemaCache saves the compilation of the tools that an agent sends with every turn.
var schemaCache, _ = lru.New[string, *jsonsample.Schema](256) // A positive size cannot fail.

// agentOptions are the Parameters of a turn of AgentModel.
type agentOptions struct {
	// tools are those that may be called.
	tools []agentTool
	// schema is that of the answer, or nil.
	schema *jsonsample.Schema

	isCallRequired, allowsParallelCalls, hasReasoning bool
}

type agentTool struct {
	name   string
	schema *jsonsample.Schema
	// isLoop reports that the description has loopInstruction.
	isLoop bool
}

func newAgentOptions(parameters engine.Parameters) (agentOptions, error) {
	options := agentOptions{
		isCallRequired:      parameters.ToolChoice == engine.ToolChoiceRequired,
		allowsParallelCalls: !parameters.SingleToolCall && len(parameters.AllowedTools) != 1,
		hasReasoning:        parameters.Reasoning != "" && parameters.Reasoning != "none",
	}
	var err error
	options.tools, err = listCallableTools(parameters)
	if err != nil {
		return options, fmt.Errorf("%w: %w", engine.ErrInvalidInput, err)
	}
	if len(parameters.Schema) > 0 {
		options.schema, err = compileSchema(string(parameters.Schema))
	}
	if err != nil {
		return options, fmt.Errorf("%w: the schema of the answer: %w", engine.ErrInvalidInput, err)
	}
	return options, nil
}

// listCallableTools skips a tool with an unusable schema, unless no other remains. It omits the
// tools that selectCalledTools never selects.
func listCallableTools(parameters engine.Parameters) (tools []agentTool, firstError error) {
	if parameters.ToolChoice == engine.ToolChoiceNone {
		return nil, nil
	}
	unusableCount, hasLoop := 0, false
	for _, tool := range parameters.Tools {
		if len(parameters.AllowedTools) > 0 && !slices.Contains(parameters.AllowedTools, tool.Name) {
			continue
		}
		if len(tool.Name) > maxToolNameSize {
			return nil, fmt.Errorf("the tool name %.80q has more than %d bytes", tool.Name, maxToolNameSize)
		}
		isLoop := strings.Contains(tool.Description, loopInstruction)
		if len(tools) >= maxCallCount && (hasLoop || !isLoop) {
			continue
		}
		text := string(tool.Parameters)
		if text == "" || text == "null" || text == "{}" {
			text = emptyArguments
		}
		schema, err := compileSchema(text)
		if err != nil {
			firstError = cmp.Or(firstError, fmt.Errorf("the parameters of tool %q: %w", tool.Name, err))
			unusableCount++
			if unusableCount > maxUnusableToolCount {
				return nil, fmt.Errorf("more than %d tools are unusable: %w", maxUnusableToolCount, firstError)
			}
			continue
		}
		tools = append(tools, agentTool{name: tool.Name, schema: schema, isLoop: isLoop})
		hasLoop = hasLoop || isLoop
	}
	if len(tools) > 0 {
		return tools, nil
	}
	if firstError == nil && parameters.ToolChoice == engine.ToolChoiceRequired {
		return nil, errors.New("tool_choice requires a call, but permits none of the tools")
	}
	return nil, firstError
}

func compileSchema(text string) (*jsonsample.Schema, error) {
	schema, isCached := schemaCache.Get(text)
	if isCached {
		return schema, nil
	}
	schema, err := jsonsample.Compile([]byte(text))
	if err == nil {
		schemaCache.Add(text, schema)
	}
	return schema, err
}

// checkParameters refuses what model cannot generate.
func checkParameters(model string, parameters engine.Parameters) error {
	switch {
	case model == AgentModel:
		_, err := newAgentOptions(parameters)
		return err
	case parameters.ToolChoice == engine.ToolChoiceRequired:
		return fmt.Errorf("%w: tool_choice requires a call, but model %q calls no tools; use %q", engine.ErrInvalidInput, model, AgentModel)
	case len(parameters.Schema) > 0:
		return fmt.Errorf("%w: model %q cannot follow a JSON format (response_format, text.format); use %q", engine.ErrInvalidInput, model, AgentModel)
	default:
		return nil
	}
}
