// Package buckettest holds the tests that every objectstore.Bucket must pass, and servers for tests.
package buckettest

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/caldera-inference/tandem/internal/store/objectstore"
)

// Run tests the contract of objectstore.Bucket. openBucket returns an empty one.
func Run(t *testing.T, openBucket func(*testing.T) objectstore.Bucket) {
	for name, test := range map[string]func(*testing.T, objectstore.Bucket){
		"Lifecycle": testLifecycle, "List": testList, "Race": testRace, "DeleteBesideCreate": testDeleteBesideCreate,
		"InvalidKeys": testInvalidKeys, "Consistency": testConsistency,
	} {
		t.Run(name, func(t *testing.T) {
			bucket := openBucket(t)
			defer bucket.Close()
			test(t, bucket)
		})
	}
}

func requireError(t testing.TB, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("error is %v, expected %v", actual, expected)
	}
}

func requireContent(t *testing.T, bucket objectstore.Bucket, key string, expected []byte) {
	t.Helper()
	data, err := bucket.Get(t.Context(), key)
	if err != nil || !bytes.Equal(data, expected) {
		t.Fatalf("%s has %d bytes (error %v), which differ from the expected %d", key, len(data), err, len(expected))
	}
}

// ListKeys returns the keys below prefix.
func ListKeys(t testing.TB, bucket objectstore.Bucket, prefix string) (keys []string) {
	t.Helper()
	for object, err := range bucket.List(t.Context(), prefix) {
		requireError(t, err, nil)
		keys = append(keys, object.Key)
	}
	return keys
}

func testLifecycle(t *testing.T, bucket objectstore.Bucket) {
	// The largest size exceeds the threshold at which the SDKs upload in parts.
	for _, size := range []int{0, 1, 20 << 20} {
		ctx, key, data := t.Context(), fmt.Sprint("a/b/", size), make([]byte, size)
		rand.Read(data)
		_, err := bucket.Get(ctx, key)
		requireError(t, err, objectstore.ErrNotFound)
		requireError(t, bucket.Delete(ctx, key), nil)
		requireError(t, bucket.CheckExistence(ctx, key), objectstore.ErrNotFound)
		requireError(t, bucket.Create(ctx, key, data), nil)
		requireError(t, bucket.CheckExistence(ctx, key), nil)
		requireError(t, bucket.Create(ctx, key, append([]byte("other"), data...)), objectstore.ErrExists)
		requireContent(t, bucket, key, data)
		requireError(t, bucket.Put(ctx, key, []byte("replaced")), nil)
		requireContent(t, bucket, key, []byte("replaced"))
		requireError(t, bucket.Delete(ctx, key), nil)
		_, err = bucket.Get(ctx, key)
		requireError(t, err, objectstore.ErrNotFound)
		requireError(t, bucket.Create(ctx, key, []byte("again")), nil)
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := bucket.Get(ctx, "a/b/0")
	requireError(t, err, context.Canceled)
}

func testList(t *testing.T, bucket objectstore.Bucket) {
	keys := []string{"a/1", "a/2/x", "a/3", "ab/1", "b"}
	for _, key := range slices.Backward(keys) {
		requireError(t, bucket.Create(t.Context(), key, []byte(key)), nil)
	}
	for prefix, expected := range map[string][]string{"": keys, "a/": keys[:3], "a/2/": keys[1:2], "c/": nil} {
		if actual := ListKeys(t, bucket, prefix); !slices.Equal(actual, expected) {
			t.Errorf("prefix %q has %q, expected %q", prefix, actual, expected)
		}
	}
	for object := range bucket.List(t.Context(), "a/") {
		if object.Size != int64(len(object.Key)) || object.ModTime.IsZero() {
			t.Errorf("listed %+v, expected its size and time", object)
		}
		break
	}
}

func testRace(t *testing.T, bucket objectstore.Bucket) {
	for round := range 3 {
		key := fmt.Sprint("race/", round)
		var results [2]error
		var writers sync.WaitGroup
		for index := range results {
			writers.Go(func() { results[index] = bucket.Create(t.Context(), key, []byte{byte(index)}) })
		}
		writers.Wait()
		winner := max(slices.Index(results[:], nil), 0)
		requireError(t, results[winner], nil)
		requireError(t, results[1-winner], objectstore.ErrExists)
		requireContent(t, bucket, key, []byte{byte(winner)})
	}
}

// testDeleteBesideCreate empties a prefix again and again, while other keys are written below it.
func testDeleteBesideCreate(t *testing.T, bucket objectstore.Bucket) {
	var group errgroup.Group
	for index := range 4 {
		group.Go(func() (err error) {
			key := fmt.Sprint("a/b/c/", index)
			for round := 0; round < 25 && err == nil; round++ {
				err = bucket.Create(t.Context(), key, []byte(key))
				_, getError := bucket.Get(t.Context(), key)
				err = errors.Join(err, getError, bucket.Delete(t.Context(), key))
			}
			return err
		})
	}
	requireError(t, group.Wait(), nil)
}

func testInvalidKeys(t *testing.T, bucket objectstore.Bucket) {
	for _, key := range []string{"", "/a", "a/", "a//b", "../a", "a/../b", ".staging/a", "a b", `a\b`} {
		if err := bucket.Put(t.Context(), key, nil); err == nil {
			t.Errorf("key %q was accepted", key)
		}
	}
}

func testConsistency(t *testing.T, bucket objectstore.Bucket) {
	requireError(t, objectstore.CheckConsistency(t.Context(), bucket), nil)
	if keys := ListKeys(t, bucket, ""); len(keys) > 0 {
		t.Errorf("the check has left %q", keys)
	}
}
