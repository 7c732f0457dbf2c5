package objectstore_test

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/caldera-inference/tandem/internal/store/objectstore"
	"github.com/caldera-inference/tandem/internal/store/objectstore/buckettest"
)

func openDirectory(t testing.TB, root string) objectstore.Bucket {
	bucket, err := objectstore.OpenDirectory(root)
	if err != nil {
		t.Fatal(err)
	}
	return bucket
}

func TestMemory(t *testing.T) {
	buckettest.Run(t, func(*testing.T) objectstore.Bucket { return objectstore.NewMemory() })
}

func TestDirectory(t *testing.T) {
	buckettest.Run(t, func(t *testing.T) objectstore.Bucket {
		return openDirectory(t, filepath.Join(t.TempDir(), "new", "store"))
	})
}

func TestDirectoryCreateIsAtomicAcrossProcesses(t *testing.T) {
	const rootVariable, keyCount = "TEST_RACE_ROOT", 100
	if root := os.Getenv(rootVariable); root != "" {
		bucket := openDirectory(t, root)
		for index := range keyCount {
			if err := bucket.Create(t.Context(), fmt.Sprintf("%d/key", index), []byte("data")); err == nil {
				fmt.Println("created")
			} else if !errors.Is(err, objectstore.ErrExists) {
				t.Fatal(err)
			}
		}
		return
	}
	root := t.TempDir()
	var outputs [4]string
	var writers sync.WaitGroup
	for index := range outputs {
		writers.Go(func() {
			command := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
			command.Env = append(os.Environ(), rootVariable+"="+root)
			output, err := command.CombinedOutput()
			if outputs[index] = string(output); err != nil {
				t.Errorf("%v: %s", err, output)
			}
		})
	}
	writers.Wait()
	if count := strings.Count(strings.Join(outputs[:], ""), "created"); count != keyCount {
		t.Errorf("%d creates of %d keys succeeded", count, keyCount)
	}
}

func TestDirectoryLeavesNothingBehind(t *testing.T) {
	root := t.TempDir()
	openDirectory(t, root)
	if err := os.WriteFile(filepath.Join(root, ".staging", "of-a-killed-writer"), []byte("text"), 0o600); err != nil {
		t.Fatal(err)
	}
	bucket := openDirectory(t, root)
	if err := errors.Join(bucket.Create(t.Context(), "a/b/c", nil), bucket.Delete(t.Context(), "a/b/c")); err != nil {
		t.Fatal(err)
	}
	if paths, _ := filepath.Glob(filepath.Join(root, "*", "*")); len(paths) > 0 {
		t.Errorf("found %q", paths)
	}
}

func TestEmptyingAnObjectRemovesStagedText(t *testing.T) {
	root := t.TempDir()
	bucket := openDirectory(t, root)
	stagedPath := filepath.Join(root, ".staging", fmt.Sprintf("%016x-of-a-killed-writer", xxh3.HashString("session")))
	if err := errors.Join(os.WriteFile(stagedPath, []byte("text"), 0o600), bucket.Put(t.Context(), "session/1", nil)); err != nil {
		t.Fatal(err)
	}
	if paths, _ := filepath.Glob(filepath.Join(root, ".staging", "*")); len(paths) > 0 {
		t.Errorf("found %q", paths)
	}
}

func TestUnmountedDirectoryIsNotEmpty(t *testing.T) {
	root := filepath.Join(t.TempDir(), "store")
	bucket := openDirectory(t, root)
	if err := os.RemoveAll(root); err != nil {
		t.Fatal(err)
	}
	_, getError := bucket.Get(t.Context(), "a/b")
	var listError error
	for _, err := range bucket.List(t.Context(), "a/") {
		listError = err
	}
	for _, err := range []error{getError, listError, bucket.Create(t.Context(), "a/b", nil)} {
		if err == nil || errors.Is(err, objectstore.ErrNotFound) {
			t.Errorf("error is %v, expected a failure of the store", err)
		}
	}
}

// racyBucket checks the condition of Create before its write, or not at all.
type racyBucket struct {
	*objectstore.Memory
	checksFirst bool
}

func (b racyBucket) Create(ctx context.Context, key string, data []byte) error {
	if _, err := b.Get(ctx, key); err == nil && b.checksFirst {
		return objectstore.ErrExists
	}
	time.Sleep(20 * time.Millisecond)
	return b.Put(ctx, key, data)
}

func TestCheckConsistencyRefusesOverwrites(t *testing.T) { synctest.Test(t, checkOverwrites) }

func checkOverwrites(t *testing.T) {
	for _, checksFirst := range []bool{false, true} {
		if err := objectstore.CheckConsistency(t.Context(), racyBucket{objectstore.NewMemory(), checksFirst}); !errors.Is(err, objectstore.ErrUnsafe) {
			t.Errorf("checksFirst %v: error is %v, expected ErrUnsafe", checksFirst, err)
		}
	}
}

// unsortedBucket lists its objects in descending order.
type unsortedBucket struct{ *objectstore.Memory }

func (b unsortedBucket) List(ctx context.Context, prefix string) iter.Seq2[objectstore.Object, error] {
	var objects []objectstore.Object
	for object := range b.Memory.List(ctx, prefix) {
		objects = append(objects, object)
	}
	return func(yield func(objectstore.Object, error) bool) {
		for _, object := range slices.Backward(objects) {
			if !yield(object, nil) {
				return
			}
		}
	}
}

func TestCheckConsistencyRefusesUnsortedListings(t *testing.T) {
	if err := objectstore.CheckConsistency(t.Context(), unsortedBucket{objectstore.NewMemory()}); !errors.Is(err, objectstore.ErrUnsafe) {
		t.Errorf("error is %v, expected ErrUnsafe", err)
	}
}

func BenchmarkDirectoryCreate(b *testing.B) {
	bucket, data := openDirectory(b, b.TempDir()), make([]byte, 8<<10)
	for index := 0; b.Loop(); index++ {
		if err := bucket.Create(b.Context(), fmt.Sprintf("sessions/tenant/%d/%d", index/2, index), data); err != nil {
			b.Fatal(err)
		}
	}
}
