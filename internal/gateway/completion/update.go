package completion

import (
	"slices"

	"github.com/caldera-inference/tandem/internal/gateway/jsonbody"
)

// Update is an item's change of the options. It overrides the request's until a later Update does.
type Update struct {
	// Effort is empty if the effort stays.
	Effort string `cbor:"1,keyasint,omitempty"`
	// HasFormat reports that Schema applies, even if it is nil.
	HasFormat bool   `cbor:"2,keyasint,omitempty"`
	Schema    []byte `cbor:"3,keyasint,omitempty"`
	// JSON is the item's notation in the Responses API.
	JSON []byte `cbor:"4,keyasint,omitempty"`
}

// ToolReference names one tool by its qualified Name, or all tools of a Namespace. In a ToolChange,
// the zero value names every tool.
type ToolReference struct {
	Name      string `cbor:"1,keyasint,omitempty"`
	Namespace string `cbor:"2,keyasint,omitempty"`
}

// ToolChange removes tools, or makes them callable again.
type ToolChange struct {
	Tools     ToolReference `cbor:"1,keyasint"`
	IsRemoval bool          `cbor:"2,keyasint,omitempty"`
}

// LoadTool makes tool callable from the item on. Its definition becomes a part of the item's
// text, so the prompt before the item, and its cache, stay as they are.
func (i *Item) LoadTool(tool Tool) {
	i.Tools = append(i.Tools, tool)
	i.ToolChanges = append(i.ToolChanges, ToolChange{Tools: ToolReference{Name: tool.Function.Name}})
	i.Texts = append(i.Texts, "You can now also call this function: "+string(jsonbody.Append(nil, tool.Function))+"\n")
}

// RemoveTools keeps the model from calling the tools of reference from the item on. description names them for the model.
func (i *Item) RemoveTools(reference ToolReference, description string) {
	i.ToolChanges = append(i.ToolChanges, ToolChange{Tools: reference, IsRemoval: true})
	i.Texts = append(i.Texts, "You can no longer call "+description+"\n")
}

// toolStates holds the last change of each reference.
type toolStates map[ToolReference]toolState

type toolState struct {
	// position counts the changes from 1.
	position  int
	isRemoved bool
}

func newToolStates(items []Item) toolStates {
	states, position := toolStates{}, 0
	for index := range items {
		for _, change := range items[index].ToolChanges {
			position++
			states[change.Tools] = toolState{position, change.IsRemoval}
		}
	}
	return states
}

func (s toolStates) isRemoved(tool Tool) bool {
	states := []toolState{s[ToolReference{}], s[ToolReference{Namespace: tool.Namespace}], s[ToolReference{Name: tool.Function.Name}]}
	return slices.MaxFunc(states, comparePositions).isRemoved
}

func comparePositions(first, second toolState) int { return first.position - second.position }

// listChanges returns one change for each reference, in the order that leads to s.
func (s toolStates) listChanges() (changes []ToolChange) {
	for reference, state := range s {
		changes = append(changes, ToolChange{reference, state.isRemoved})
	}
	slices.SortFunc(changes, func(first, second ToolChange) int { return comparePositions(s[first.Tools], s[second.Tools]) })
	return changes
}
