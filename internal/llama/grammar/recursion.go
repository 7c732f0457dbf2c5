package grammar

import (
	"maps"
	"slices"
)

// FindSatisfiable returns a function that reports whether an expression matches some finite string. targets
// holds the expansions of one or more recursive results of Lazy. All its other results count as satisfiable.
func (g *Grammar) FindSatisfiable(targets map[Expression]Expression) (isSatisfiable func(Expression) bool) {
	first := slices.Min(slices.Collect(maps.Keys(targets))) // No earlier expression contains one of targets.
	results := make([]bool, len(g.nodes)-int(first))
	isSatisfiable = func(expression Expression) bool {
		return expression != Nothing && (expression < first || results[expression-first])
	}
	for hasChanged := true; hasChanged && g.ConsumeSteps(len(results)); {
		hasChanged = false
		for index := range results {
			expression := first + Expression(index)
			current := &g.nodes[expression]
			if results[index] || !g.ConsumeSteps(len(current.alternatives)) {
				continue
			}
			switch current.kind {
			case kindPair:
				results[index] = isSatisfiable(current.first) && isSatisfiable(current.second)
			case kindChoice:
				results[index] = slices.ContainsFunc(current.alternatives, isSatisfiable)
			case kindRepeat:
				results[index] = current.low == 0 || isSatisfiable(current.first)
			case kindLazy:
				target, isRecursive := targets[expression]
				results[index] = !isRecursive || isSatisfiable(target)
			default:
				results[index] = true
			}
			hasChanged = hasChanged || results[index]
		}
	}
	return isSatisfiable
}
