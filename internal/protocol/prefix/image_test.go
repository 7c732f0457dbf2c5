package prefix

import (
	"slices"
	"testing"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

func TestSignatureCoversImages(t *testing.T) {
	computeSignature := func(file string, laterMessages ...engine.Message) wire.Signature {
		image := engine.NewImage([]byte(file))
		first := engine.Message{Role: engine.RoleUser, Text: "Describe it.", Images: []engine.ImagePosition{{Offset: 9, Digest: image.Digest}}}
		input := wire.AppendMessages(wire.AppendMessages(nil, first), laterMessages...)
		request := wire.Request{Key: "a/b", IsConversation: true, Input: input, Images: []engine.Image{image}}
		request.AttachImages()
		return ComputeSignature(&request)
	}
	first := computeSignature("a")
	if other := computeSignature("b"); first.IsZero() || slices.Contains(other.Hashes, first.ConversationAnchor) {
		t.Errorf("the signatures %v and %v of different images match", first, other)
	}
	next := computeSignature("a", engine.Message{Role: engine.RoleAssistant, Text: "A river."}, engine.Message{Role: engine.RoleUser, Text: "Which?"})
	if next.ConversationAnchor != first.ConversationAnchor {
		t.Errorf("the next turn has the anchor %d, expected %d", next.ConversationAnchor, first.ConversationAnchor)
	}
}
