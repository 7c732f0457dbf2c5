package sim

import (
	"io"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/node/generation"
	"github.com/caldera-inference/tandem/internal/node/nodeconfig"
)

// maxKeptSnapshots are those of an idle session: the latest, that of its last input, and that of a shared prefix.
const maxKeptSnapshots = 3

// RunHybrid is Run with engines that have a window and recurrent state.
func RunHybrid(seed uint64, trace io.Writer) Result {
	w := newRandomWorld(seed, trace)
	w.useHybridLayout(drawElement(w, 1, 3, 12))
	// These contexts are too short for the default, which would rarely need a snapshot during a turn.
	w.config.PauseLimit = takeoverDuration + time.Duration((w.keyCount+3)*transitTokens)*w.prefillTokenDuration
	w.skippedSnapshotShare = drawElement(w, 0, 0, 0, 0.3)
	// Until a node has measured its engine, it copies a snapshot at every restore point.
	w.allowsRefusals = w.allowsRefusals || (w.hidesPrefillRate && w.config.LinkGbps < 1)
	return w.execute(w.runScenario)
}

// useHybridLayout precedes startCluster. The recurrent state takes stateBlockCount blocks.
func (w *world) useHybridLayout(stateBlockCount int) {
	w.layout, w.stateBlockCount = fake.LayoutHybrid, stateBlockCount
	w.config.Engine.Groups = w.describeEngine(w.config.Engine.BlockSize).Groups
	if w.config.MemoryBytes < maxMemoryBlocks*nominalBlockSize {
		w.config.MemoryBytes += (1 + nodeconfig.ReservedSnapshots) * w.config.Engine.NewLayout().GetSnapshotBytes()
	} else {
		w.config.MemoryBytes *= 3
	}
}

func (w *world) configureEngine(blockSize int) fake.Config {
	return fake.Config{BlockSize: blockSize, Layout: w.layout, RecurrentSize: w.stateBlockCount * blockSize, Random: w.random.Uint32}
}

// describeEngine returns the nodes' engine.Info with blocks of blockSize.
func (w *world) describeEngine(blockSize int) engine.Info {
	described, err := fake.New(w.configureEngine(blockSize))
	requireNoError(err)
	info := w.config.Engine
	info.BlockSize, info.Groups = blockSize, described.Info().Groups
	return info
}

// skipSnapshots models an engine that saves recurrent state only at some of the restore points.
func (e *simulatedEngine) skipSnapshots(outputs []generation.Output) []generation.Output {
	w := e.node.world
	return slices.DeleteFunc(outputs, func(output generation.Output) bool {
		isSkipped := output.Snapshot.Blocks != nil && output.Kind == engine.EventProgress && w.drawBool(w.skippedSnapshotShare)
		if isSkipped {
			e.node.store.ReleaseBlocks(output.Snapshot.Blocks)
		}
		return isSkipped
	})
}

// checkRestore fails if a stream continues from an older snapshot than one fault may cause.
func (e *simulatedEngine) checkRestore(start *engine.Sequence) {
	w := e.node.world
	if w.layout != fake.LayoutHybrid {
		return
	}
	w.counts["tokens after restore points"] += len(start.Tokens) - start.RestorePosition
	if len(start.Tokens) > start.OutputStart && w.forbidsRebuilds() && w.logOnlyTenantCount == 0 && len(start.Tokens)-start.RestorePosition > max(w.highestLag, transitTokens)+grantedTokens {
		w.failCheck("old snapshot", "%s continues %d tokens from position %d", e.node.member.Name, len(start.Tokens), start.RestorePosition)
	}
}
