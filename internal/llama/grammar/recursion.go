package grammar

import "slices"

// FindSatisfiable reports for each expression whether it matches some finite string. targets holds
// the expansions of the recursive results of Lazy. All its other results count as satisfiable.
func (g *Grammar) FindSatisfiable(targets map[Expression]Expression) []bool {
	results := make([]bool, len(g.nodes))
	isSatisfiable := func(expression Expression) bool { return results[expression] }
	for hasChanged := true; hasChanged && g.ConsumeSteps(g.budget.memorySize/nodeSize); {
		hasChanged = false
		for index := range g.nodes {
			if results[index] {
				continue
			}
			switch current := &g.nodes[index]; current.kind {
			case kindPair:
				results[index] = results[current.first] && results[current.second]
			case kindChoice:
				results[index] = slices.ContainsFunc(current.alternatives, isSatisfiable)
			case kindRepeat:
				results[index] = current.low == 0 || results[current.first]
			case kindLazy:
				target, isRecursive := targets[Expression(index)]
				results[index] = !isRecursive || results[target]
			default:
				results[index] = Expression(index) != Nothing
			}
			hasChanged = hasChanged || results[index]
		}
	}
	return results
}
