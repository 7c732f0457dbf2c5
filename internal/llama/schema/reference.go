package schema

import (
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/caldera-inference/tandem/internal/llama/grammar"
)

func (c *compiler) compileReference(reference string, siblings object) expression {
	if len(siblings.Keys) == 0 {
		return c.compileOnce(reference, func() any { return c.resolveReference(reference) })
	}
	key := string(c.appendValueKey(nil, []any{reference, siblings}))
	return c.compileOnce(key, func() any { return c.mergeSchemas(siblings, c.resolveReference(reference)) })
}

// compileOnce compiles the result of getSchema at the first call with key.
func (c *compiler) compileOnce(key string, getSchema func() any) expression {
	if _, isKnown := c.references[key]; !isKnown {
		// Recursive uses get this placeholder.
		c.references[key] = c.Lazy(func() expression { return c.references[key] })
		c.openReferences[key] = c.valueDepth
		c.unionDepth++
		c.references[key] = c.compileSchema(getSchema())
		c.unionDepth--
		delete(c.openReferences, key)
	}
	if depth, isOpen := c.openReferences[key]; isOpen {
		if depth == c.valueDepth {
			// A cycle that enters no object or array adds no value.
			return grammar.Nothing
		}
		c.placeholders[key] = c.references[key]
	}
	return c.references[key]
}

// appendValueKey appends bytes that identify value. Unlike encodeValue it stops at the limit on
// steps, because a merged schema can repeat a large subschema for each property.
func (c *compiler) appendValueKey(key []byte, value any) []byte {
	if !c.ConsumeSteps(1) {
		return key
	}
	switch value := value.(type) {
	case object:
		key = append(key, '{')
		for _, name := range value.Keys {
			key = c.appendValueKey(c.appendValueKey(key, name), value.Values[name])
		}
		return append(key, '}')
	case []any:
		key = append(key, '[')
		for _, item := range value {
			key = c.appendValueKey(key, item)
		}
		return append(key, ']')
	default:
		encoded := encodeValue(value)
		c.ConsumeSteps(len(encoded))
		return append(append(key, encoded...), ',')
	}
}

// findUnsatisfiableReferences maps each recursive $ref without a finite value to grammar.Nothing.
func (c *compiler) findUnsatisfiableReferences() map[string]expression {
	if len(c.placeholders) == 0 {
		return nil
	}
	targets, unsatisfiable := maps.Clone(c.requirements), map[string]expression{}
	for reference, placeholder := range c.placeholders {
		targets[placeholder] = c.references[reference]
	}
	isSatisfiable := c.FindSatisfiable(targets)
	for reference, placeholder := range c.placeholders {
		if !isSatisfiable(placeholder) {
			unsatisfiable[reference] = grammar.Nothing
		}
	}
	return unsatisfiable
}

var pointerUnescaper = strings.NewReplacer("~1", "/", "~0", "~")

func (c *compiler) resolveReference(reference string) any {
	pointer, err := url.PathUnescape(reference)
	segments := strings.Split(pointer, "/")
	target := c.root
	for _, segment := range segments[1:] {
		target = getChild(target, pointerUnescaper.Replace(segment))
	}
	if err != nil || segments[0] != "#" || target == nil {
		c.reportUnenforceable(fmt.Sprintf("the $ref %q, which names no part of the schema", reference))
		return true
	}
	return target
}

func getChild(parent any, name string) any {
	if items, isArray := parent.([]any); isArray {
		index, err := strconv.Atoi(name)
		if err != nil || index < 0 || index >= len(items) {
			return nil
		}
		return items[index]
	}
	members, _ := parent.(object)
	return members.Values[name]
}

// hasRebasedReference reports whether value has a $ref that is relative to another $id
// than the root's.
func hasRebasedReference(value any, isRoot, isRebased bool) bool {
	items, _ := value.([]any)
	schema, _ := value.(object)
	if id, hasID := schema.Values["$id"].(string); hasID && !isRoot && !strings.HasPrefix(id, "#") {
		isRebased = true
	}
	if _, hasReference := schema.Values["$ref"].(string); hasReference && isRebased {
		return true
	}
	for _, child := range schema.Values {
		items = append(items, child)
	}
	return slices.ContainsFunc(items, func(child any) bool { return hasRebasedReference(child, false, isRebased) })
}
