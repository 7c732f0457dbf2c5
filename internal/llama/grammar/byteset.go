package grammar

// byteSet has one bit for each byte value.
type byteSet [4]uint64

func newByteSet(low, high byte) byteSet {
	var set byteSet
	for value := int(low); value <= int(high); value++ {
		set[value/64] |= 1 << (value % 64)
	}
	return set
}

func (s *byteSet) addAll(other byteSet) {
	for index := range s {
		s[index] |= other[index]
	}
}

func (s *byteSet) contains(value byte) bool {
	return s[value/64]&(1<<(value%64)) != 0
}
