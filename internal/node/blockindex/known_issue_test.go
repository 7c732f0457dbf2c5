package blockindex

import (
	"testing"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/node/blockstore"
	"github.com/caldera-inference/tandem/internal/testtools/knownissue"
)

func TestImagesWithSimilarDigestsShareNoBlock(t *testing.T) {
	index := New(tokensPerBlock, func(blockstore.Handle) {})
	var lists [2]List
	for imageIndex, digest := range [...]engine.ImageDigest{{4: 1}, {4: 2}} {
		tokens := []uint32{1, engine.ImageToken(digest, 0), engine.ImageToken(digest, 1), engine.ImageToken(digest, 2)}
		index.ExtendList(&lists[imageIndex], ComputeRootKey("acme", "model", ""), tokens)
	}
	var violations []string
	if index.GetHeaderKey(&lists[0], 0) == index.GetHeaderKey(&lists[1], 0) {
		violations = append(violations, "two images share the block that ends with their first token")
	}
	knownissue.Issue{Violation: "^two images share the block"}.CheckViolations(t, violations...)
}
