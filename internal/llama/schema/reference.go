package schema

import (
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/caldera-inference/tandem/internal/llama/grammar"
)

func (c *compiler) compileReference(reference string, siblings object) expression {
	if len(siblings.Keys) > 0 {
		return c.compileSchema(c.mergeSchemas(siblings, c.resolveReference(reference)))
	}
	if _, isKnown := c.references[reference]; !isKnown {
		// Recursive uses get this placeholder.
		c.references[reference] = c.Lazy(func() expression { return c.references[reference] })
		c.openReferences[reference] = c.valueDepth
		c.references[reference] = c.compileSchema(c.resolveReference(reference))
		delete(c.openReferences, reference)
	}
	if depth, isOpen := c.openReferences[reference]; isOpen {
		if depth == c.valueDepth {
			// A cycle that enters no object or array adds no value.
			return grammar.Nothing
		}
		c.placeholders[reference] = c.references[reference]
	}
	return c.references[reference]
}

// findUnsatisfiableReferences maps each recursive $ref without a finite value to grammar.Nothing.
func (c *compiler) findUnsatisfiableReferences() map[string]expression {
	if len(c.placeholders) == 0 {
		return nil
	}
	targets, unsatisfiable := map[expression]expression{}, map[string]expression{}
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
