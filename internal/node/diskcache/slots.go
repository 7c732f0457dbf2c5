package diskcache

import "slices"

// slotPool allocates the slots from 1 to capacity.
type slotPool struct {
	capacity int
	// stale slots are free but still take disk space, and vacant ones take none. No slot
	// above highest has been used.
	stale, vacant []Slot
	highest       Slot
}

func (p *slotPool) countFree() int { return p.capacity - int(p.highest) + len(p.stale) + len(p.vacant) }

// countOccupied returns the number of slots that take disk space.
func (p *slotPool) countOccupied() int { return int(p.highest) - len(p.vacant) }

// allocateSlots returns count slots in ascending order. count must not exceed countFree.
func (p *slotPool) allocateSlots(count int) []Slot {
	slots := popSlots(&p.stale, count)
	slots = append(slots, popSlots(&p.vacant, count-len(slots))...)
	for len(slots) < count {
		p.highest++
		slots = append(slots, p.highest)
	}
	slices.Sort(slots)
	return slots
}

// popSlots removes the last maxCount slots of stack, or all. A context frees its slots
// together, so they are mostly adjacent.
func popSlots(stack *[]Slot, maxCount int) []Slot {
	start := max(len(*stack)-maxCount, 0)
	slots := slices.Clone((*stack)[start:])
	*stack = (*stack)[:start]
	return slots
}
