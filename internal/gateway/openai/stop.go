package openai

import (
	"bytes"
	"slices"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// stopFilter removes the first stop string of a turn and the text after it. The
// owner ends the turn at the token that completes that string.
//
// Its output depends only on the turn's events, so it is the same in every replay.
// Stop strings and token texts are valid UTF-8, so it never splits a character.
type stopFilter struct {
	stop [][]byte
	// window[releasedSize:] is the withheld text.
	window       []byte
	releasedSize int
}

func newStopFilter(stop []string) (filter stopFilter) {
	for _, text := range stop {
		filter.stop = append(filter.stop, []byte(text))
	}
	return filter
}

// releaseText returns the text that entry makes visible, which is valid until the
// next call. It withholds a suffix that could begin a stop string.
func (f *stopFilter) releaseText(entry *wire.Entry) []byte {
	if entry.Kind == wire.EntryDone {
		return f.window[f.releasedSize:]
	}
	if len(f.stop) == 0 {
		return entry.Text
	}
	f.window = append(slices.Delete(f.window, 0, f.releasedSize), entry.Text...)
	f.releasedSize = len(f.window)
	for index := range f.window {
		for _, stop := range f.stop {
			if bytes.HasPrefix(f.window[index:], stop) {
				f.window, f.releasedSize = f.window[:index], index
				return f.window
			}
			if bytes.HasPrefix(stop, f.window[index:]) {
				f.releasedSize = min(f.releasedSize, index)
			}
		}
	}
	return f.window[:f.releasedSize]
}
