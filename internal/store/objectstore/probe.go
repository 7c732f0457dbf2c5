package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"

	"golang.org/x/sync/errgroup"
)

// ProbePrefix holds the temporary objects of CheckConsistency.
const ProbePrefix = "probes/"

// probeRaceCount keys are each created by probeWriterCount writers at once.
const probeRaceCount, probeWriterCount = 8, 2

// probeAttemptCount covers the servers that sometimes answer a race with 500.
const probeAttemptCount = 3

// ErrUnsafe reports a store that lacks a property of Bucket.
var ErrUnsafe = errors.New("the store cannot keep sessions safely")

// CheckConsistency returns ErrUnsafe if it sees bucket overwrite an object in Create, list or read outdated contents, or list
// out of order. Some S3 servers ignore If-None-Match, and others only when two requests race.
// It repeats a check that another error has ended.
func CheckConsistency(ctx context.Context, bucket Bucket) (err error) {
	for range probeAttemptCount {
		if err = runProbe(ctx, bucket); err == nil || errors.Is(err, ErrUnsafe) || ctx.Err() != nil {
			break
		}
	}
	return err
}

func runProbe(ctx context.Context, bucket Bucket) error {
	prefix := ProbePrefix + rand.Text() + "/"
	keys := make([]string, probeRaceCount)
	for index := range keys {
		keys[index] = prefix + strconv.Itoa(index)
	}
	runForEachKey := func(run func(key string) error) error {
		var group errgroup.Group
		for _, key := range keys {
			group.Go(func() error { return run(key) })
		}
		return group.Wait()
	}
	err := runForEachKey(func(key string) error { return checkRace(ctx, bucket, key) })
	if err == nil {
		err = checkListing(ctx, bucket, prefix, len(keys))
	}
	return cmp.Or(err, runForEachKey(func(key string) error { return bucket.Delete(ctx, key) }))
}

func checkListing(ctx context.Context, bucket Bucket, prefix string, objectCount int) error {
	var keys []string
	for object, err := range bucket.List(ctx, prefix) {
		if err != nil {
			return err
		}
		keys = append(keys, object.Key)
	}
	switch {
	case len(keys) < objectCount:
		return fmt.Errorf("%w: a listing lacks an object that was just written", ErrUnsafe)
	case !slices.IsSorted(keys):
		return fmt.Errorf("%w: its listings are not sorted by key, as in S3's directory buckets", ErrUnsafe)
	}
	return nil
}

func checkRace(ctx context.Context, bucket Bucket, key string) error {
	var results [probeWriterCount + 1]error
	createObject := func(index int) { results[index] = bucket.Create(ctx, key, []byte{byte(index)}) }
	var writers sync.WaitGroup
	for index := range probeWriterCount {
		writers.Go(func() { createObject(index) })
	}
	writers.Wait()
	createObject(probeWriterCount)
	for _, err := range results {
		if err != nil && !errors.Is(err, ErrExists) {
			return err
		}
	}
	data, err := bucket.Get(ctx, key)
	if errors.Is(err, ErrNotFound) {
		return fmt.Errorf("%w: a read does not find the object that was just written", ErrUnsafe)
	}
	if err != nil {
		return err
	}
	for index, err := range results {
		if err == nil && (index == probeWriterCount || !bytes.Equal(data, []byte{byte(index)})) {
			return fmt.Errorf("%w: its put-if-absent is not atomic, and has overwritten an object", ErrUnsafe)
		}
	}
	return nil
}
