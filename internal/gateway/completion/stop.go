package completion

import (
	"bytes"
	"slices"
)

// stopFilter removes the first stop string of a turn and the text after it. The
// owner ends the turn at the token that completes that string.
//
// Stop strings and token texts are valid UTF-8, so it never splits a character.
type stopFilter struct {
	stop [][]byte
	// window[releasedSize:] is the withheld text.
	window       []byte
	releasedSize int
	// match is the stop string that was found, or nil.
	match []byte
	// exemptCount is the number of further tokens that complete no stop string.
	exemptCount int
}

func newStopFilter(stop []string) (filter stopFilter) {
	for _, text := range stop {
		filter.stop = append(filter.stop, []byte(text))
	}
	return filter
}

// releaseText returns the text that a token's text makes visible, which is valid
// until the next call. It withholds a suffix that could begin a stop string.
func (f *stopFilter) releaseText(text []byte) []byte {
	if len(f.stop) == 0 {
		return text
	}
	f.window = append(slices.Delete(f.window, 0, f.releasedSize), text...)
	f.releasedSize = len(f.window)
	isExempt, textStart := f.exemptCount > 0, len(f.window)-len(text)
	f.exemptCount--
	for index := range f.window {
		for _, stop := range f.stop {
			if bytes.HasPrefix(f.window[index:], stop) && !isExempt && index+len(stop) > textStart {
				f.match = stop
				f.window = f.window[:index]
				f.releasedSize = index
				return f.window
			}
			if bytes.HasPrefix(stop, f.window[index:]) {
				f.releasedSize = min(f.releasedSize, index)
			}
		}
	}
	return f.window[:f.releasedSize]
}

// releaseRemainder returns the withheld text.
func (f *stopFilter) releaseRemainder() []byte {
	remainder := f.window[f.releasedSize:]
	f.releasedSize = len(f.window)
	return remainder
}
