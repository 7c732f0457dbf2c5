package schema

import (
	"math/big"
	"slices"

	"github.com/caldera-inference/tandem/internal/llama/grammar"
)

// maxEarlyCount limits the members with names of the model's choice before the last required one.
// A model that does not know the required names would otherwise never end the object.
const maxEarlyCount = 8

// member is a property with a known name.
type member struct {
	// text matches its name after the opening quote, and its value.
	text       expression
	isRequired bool
}

func (c *compiler) newMember(name string, value expression, isRequired bool) member {
	return member{c.Sequence(c.compileStringRest(name), c.colon, value), isRequired}
}

// memberState describes the members that an object has so far.
type memberState struct {
	// writtenSet has the bytes of a big.Int with a bit for each of memberSet.members.
	writtenSet string
	earlyCount int
}

// memberSet matches the members of an object in any order. It has a state for each subset.
type memberSet struct {
	*syntax
	members []member
	// other matches a member with another name, like member.text.
	other expression
	// keepsOrder keeps the required members in their order.
	keepsOrder bool
	// end matches the end of the object, and anyRest any members before it.
	end, anyRest expression
	states       map[memberState]expression
}

// compileMembers matches an object. The parameters are the fields of memberSet.
func (c *compiler) compileMembers(members []member, other expression, keepsOrder bool) expression {
	members = slices.DeleteFunc(members, func(current member) bool { return current.text == grammar.Nothing && !current.isRequired })
	quote, texts := c.Literal(`"`), []expression{other}
	var requiredParts []expression
	for _, current := range members {
		texts = append(texts, current.text)
		if current.isRequired {
			requiredParts = append(requiredParts, c.comma, quote, current.text)
		}
	}
	required := c.Sequence(requiredParts[min(len(requiredParts), 1):]...)
	isFixed := other == grammar.Nothing && len(requiredParts) == 3*len(members) && (keepsOrder || len(members) <= 1)
	if isFixed || required == grammar.Nothing {
		return c.enclosed("{", required, "}")
	}
	set := &memberSet{syntax: c.syntax, members: members, other: other, keepsOrder: keepsOrder, states: map[memberState]expression{}}
	anyMember := c.Sequence(quote, c.Choice(texts...))
	set.end = c.Sequence(c.space, c.Literal("}"))
	set.anyRest = c.Sequence(c.Repeat(c.Sequence(c.comma, anyMember), 0, grammar.Unbounded), set.end)
	content := c.LazySubset(c.Choice(set.end, c.Sequence(anyMember, set.anyRest)), len(texts), func() expression {
		return set.expandState(memberState{}, grammar.Empty)
	})
	c.requirements[content] = required
	return c.Sequence(c.Literal("{"), c.space, content)
}

// compileState matches what follows a member.
func (m *memberSet) compileState(state memberState) expression {
	if _, isKnown := m.states[state]; !isKnown {
		m.states[state] = m.LazySubset(m.anyRest, len(m.members)+1, func() expression { return m.expandState(state, m.comma) })
	}
	return m.states[state]
}

// expandState matches the end of the object, or separator and further members.
func (m *memberSet) expandState(state memberState, separator expression) expression {
	written := new(big.Int).SetBytes([]byte(state.writtenSet))
	var options []expression
	isComplete := true
	for index, current := range m.members {
		if written.Bit(index) == 1 || current.isRequired && m.keepsOrder && !isComplete {
			continue
		}
		isComplete = isComplete && !current.isRequired
		next := memberState{string(new(big.Int).SetBit(written, index, 1).Bytes()), state.earlyCount}
		options = append(options, m.Sequence(current.text, m.compileState(next)))
	}
	end := m.end
	if !isComplete {
		end = grammar.Nothing
		state.earlyCount++
	}
	if m.other != grammar.Nothing && state.earlyCount <= maxEarlyCount {
		options = append(options, m.Sequence(m.other, m.compileState(state)))
	}
	return m.Choice(end, m.Sequence(separator, m.Literal(`"`), m.Choice(options...)))
}
