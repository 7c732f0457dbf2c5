package openai

import (
	"reflect"
	"testing"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/gateway/completion"
)

// isReadableByLastRelease reports whether source has only maps and sourceVersion2, as release 369a5d5 requires.
func isReadableByLastRelease(source []byte) bool {
	for len(source) > 0 {
		var element any
		var err error
		if source, err = sourceDecoder.UnmarshalFirst(source, &element); err != nil {
			return false
		}
		if _, isMap := element.(map[any]any); !isMap && element != uint64(sourceVersion2) {
			return false
		}
	}
	return true
}

func TestLastReleaseRefusesOnlySourcesWithImageFiles(t *testing.T) {
	t.Parallel()
	for _, file := range [][]byte{nil, []byte("file")} {
		item := completion.NewTextItem(engine.RoleUser, "[A note]")
		item.Images = []*completion.Image{{Data: file}}
		source, _ := encodeSource(largeOptions{}, []completion.Item{item}, false)
		if isReadable := isReadableByLastRelease(source); isReadable != (file == nil) {
			t.Errorf("with the file %q, the last release can read the source: %t", file, isReadable)
		}
		if _, items, err := decodeSource(source); err != nil || !reflect.DeepEqual(items, []completion.Item{item}) {
			t.Errorf("with the file %q, the decoded items are %+v and the error is %v", file, items, err)
		}
	}
}
