package blockindex

import "slices"

// Charge is the blocks of one List that count against a quota. The zero value has none.
type Charge struct{ spans []span }

// SetBlocks makes the Charge that of the present blocks of list. It returns the change in the number
// of duplicates among all Charges: a block that n of them have makes n-1.
func (c *Charge) SetBlocks(list *List) (duplicateChange int) {
	if slices.Equal(c.spans, list.spans) {
		return 0
	}
	for _, s := range c.spans {
		index, _ := slices.BinarySearch(s.chargedEnds, s.end)
		s.chargedEnds = slices.Delete(s.chargedEnds, index, index+1)
		duplicateChange -= s.countCharged()
	}
	c.spans = slices.Clone(list.spans)
	for _, s := range c.spans {
		duplicateChange += s.countCharged()
		index, _ := slices.BinarySearch(s.chargedEnds, s.end)
		s.chargedEnds = slices.Insert(s.chargedEnds, index, s.end)
	}
	return duplicateChange
}

// countCharged returns the number of the span's blocks that some Charge has.
func (s span) countCharged() int {
	if len(s.chargedEnds) == 0 {
		return 0
	}
	return min(s.end, s.chargedEnds[len(s.chargedEnds)-1]) - s.start
}
