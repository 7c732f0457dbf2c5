package blockstore

import (
	"errors"
	"math"
	"slices"
	"sync"
	"testing"

	"pgregory.net/rapid"
)

// testingT is what testing.T and rapid.T have in common.
type testingT interface {
	rapid.TB
	Cleanup(func())
}

func newStore(t testingT, blockSize, blockCount int) *Store {
	t.Helper()
	store, err := New(blockSize, int64(blockSize)*int64(blockCount))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := store.Close(); err != nil {
			t.Error(err)
		}
	})
	return store
}

func getMarker(handle Handle) byte { return byte(handle%255 + 1) }

// allocateBlocks writes a marker to both ends of each block.
func allocateBlocks(t testingT, store *Store, count int) (handles []Handle) {
	t.Helper()
	for range count {
		handle, err := store.Allocate()
		if err != nil {
			t.Errorf("allocation %d of %d: %v", len(handles), count, err)
			break
		}
		data := store.GetBytes(handle)
		data[0], data[len(data)-1] = getMarker(handle), getMarker(handle)
		handles = append(handles, handle)
	}
	return handles
}

// releaseBlocks first checks that each block still has its markers.
func releaseBlocks(t testingT, store *Store, handles []Handle) {
	t.Helper()
	for _, handle := range handles {
		if data := store.GetBytes(handle); data[0] != getMarker(handle) || data[len(data)-1] != getMarker(handle) {
			t.Errorf("content of block %d changed", handle)
		}
		store.Release(handle)
	}
}

func trimStore(t testingT, store *Store) {
	t.Helper()
	if err := store.Trim(math.MaxInt); err != nil {
		t.Error(err)
	}
}

func TestLastReleaseFreesBlock(t *testing.T) {
	store := newStore(t, 16, 3)
	handle := allocateBlocks(t, store, 3)[1]
	store.Retain(handle)
	store.Release(handle)
	if _, err := store.Allocate(); !errors.Is(err, ErrFull) {
		t.Fatalf("Allocate returned %v, expected ErrFull", err)
	}
	store.Release(handle)
	if reused, err := store.Allocate(); reused != handle {
		t.Fatalf("Allocate returned %d and %v, expected block %d", reused, err, handle)
	}
}

func TestUseOfFreeBlockPanics(t *testing.T) {
	store := newStore(t, 16, 2)
	for index, use := range []func(...Handle){store.Retain, store.Release} {
		func() {
			defer func() {
				if recover() == nil {
					t.Errorf("method %d did not panic", index)
				}
			}()
			use(Handle(index + 1))
		}()
	}
}

func TestCapacityIsClampedToHandles(t *testing.T) {
	store := newStore(t, 16, 1<<35)
	if store.blockCount != MaxBlockCount || len(store.GetBytes(MaxBlockCount)) != 16 {
		t.Errorf("store has %d blocks, expected %d", store.blockCount, MaxBlockCount)
	}
}

func TestTrimKeepsContentAndCapacity(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		blockSize := rapid.SampledFrom([]int{16, 64 << 10, 700000, 3000000}).Draw(t, "blockSize")
		capacity := rapid.IntRange(1, min(200, 6*hugePageSize/blockSize)).Draw(t, "capacity")
		store := newStore(t, blockSize, capacity)
		var held []Handle
		t.Repeat(map[string]func(*rapid.T){
			"allocate": func(t *rapid.T) {
				held = append(held, allocateBlocks(t, store, rapid.IntRange(0, capacity-len(held)).Draw(t, "count"))...)
			},
			"release": func(t *rapid.T) {
				start := rapid.IntRange(0, len(held)).Draw(t, "start")
				end := rapid.IntRange(start, len(held)).Draw(t, "end")
				releaseBlocks(t, store, held[start:end])
				held = slices.Delete(held, start, end)
			},
			"trim fragments": func(t *rapid.T) {
				if err := store.TrimFragments(0, math.MaxInt); err != nil {
					t.Fatal(err)
				}
			},
			"trim": func(t *rapid.T) { trimStore(t, store) },
		})
		releaseBlocks(t, store, append(held, allocateBlocks(t, store, capacity-len(held))...))
		if count := store.CountReferenced(); count != 0 {
			t.Errorf("%d blocks are referenced, expected 0", count)
		}
	})
}

func TestTrimRunsConcurrentlyWithFullUse(t *testing.T) {
	const userCount, blocksPerUser = 4, 4
	store := newStore(t, 700000, userCount*blocksPerUser)
	var users sync.WaitGroup
	for range userCount {
		users.Go(func() {
			for round := range 60 {
				handles := allocateBlocks(t, store, blocksPerUser>>(round%3))
				trimStore(t, store)
				releaseBlocks(t, store, handles)
				trimStore(t, store)
			}
		})
	}
	users.Wait()
}
