package remote

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/engine/cachelayout"
	"github.com/caldera-inference/tandem/engine/enginetest"
	"github.com/caldera-inference/tandem/engine/fake"
)

// regroupedEngine declares other groups than the fake engine's, for the same blocks.
type regroupedEngine struct {
	engine.Engine
	groups []cachelayout.Group
}

func (e regroupedEngine) Info() engine.Info {
	info := e.Engine.Info()
	info.Groups = e.groups
	return info
}

// serveGroups serves the fake engine with the hybrid layout, or with two full groups if recurrentSize is 0.
func serveGroups(recurrentSize string) error {
	size, err := strconv.Atoi(recurrentSize)
	if err != nil {
		return err
	}
	if err := checkMemoryIsReadOnly(); err != nil {
		return err
	}
	config := fake.Config{BlockSize: 1024, Layout: fake.LayoutHybrid, RecurrentSize: size}
	if size == 0 {
		config.Layout = fake.LayoutFull
	}
	instance, err := fake.New(config)
	if err != nil {
		return err
	}
	if size == 0 {
		return Serve(context.Background(), regroupedEngine{instance, []cachelayout.Group{{ObjectSize: 200, TokensPerObject: 4}, {ObjectSize: 224, TokensPerObject: 16}}})
	}
	return Serve(context.Background(), instance)
}

func checkMemoryIsReadOnly() error {
	_, mapError := unix.Mmap(blockMemoryDescriptor, 0, os.Getpagesize(), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	_, writeError := unix.Pwrite(blockMemoryDescriptor, []byte{1}, 0)
	if !errors.Is(mapError, unix.EACCES) || !errors.Is(writeError, unix.EBADF) {
		return fmt.Errorf("a writable mapping of the block memory gave %w, and a write %w; expected both to fail", mapError, writeError)
	}
	return nil
}

func TestGroupsConform(t *testing.T) {
	// The last state exceeds the staging memory, which the engine must enlarge.
	for _, recurrentSize := range []string{"0", "16", "40016"} {
		enginetest.Run(t, func(t *testing.T) engine.Engine {
			config := makeConfig("groups", recurrentSize)
			config.StagingSize = 16 << 10
			instance, err := Start(t.Context(), config)
			requireNoError(t, err)
			return instance
		}, fake.RandomModel)
	}
}

func TestBlocksOutsideBlockMemoryEndRun(t *testing.T) {
	run, err := startRun(t, startEngine(t, "groups", "0"))
	requireNoError(t, err)
	blocks := newSharedMemory(t, startEngine(t, "groups", "0"), 1)
	run.engine.Send([]engine.Command{{Kind: engine.CommandStart, ID: 1, Sequence: &engine.Sequence{Blocks: blocks, Objects: blocks}}})
	_, err = run.waitForEvent(engine.EventClosed)
	requireError(t, err, "outside the engine's block memory")
}
