package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"
)

// ProbePrefix holds the temporary objects of CheckConsistency.
const ProbePrefix = "probes/"

// probeRaceCount keys are each created by probeWriterCount writers at once.
const probeRaceCount, probeWriterCount = 8, 2

// ErrUnsafe reports a store that lacks a property of Bucket.
var ErrUnsafe = errors.New("the store cannot keep sessions safely")

// CheckConsistency returns ErrUnsafe if it sees bucket overwrite an object in Create, or list or read outdated contents.
// Some S3 servers ignore If-None-Match, and others only when two requests race.
func CheckConsistency(ctx context.Context, bucket Bucket) error {
	var group errgroup.Group
	for range probeRaceCount {
		group.Go(func() error {
			prefix := ProbePrefix + rand.Text() + "/"
			key := prefix + "probe"
			return cmp.Or(checkRace(ctx, bucket, prefix, key), bucket.Delete(ctx, key))
		})
	}
	return group.Wait()
}

func checkRace(ctx context.Context, bucket Bucket, prefix, key string) error {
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
	for _, err := range bucket.List(ctx, prefix) {
		return err
	}
	return fmt.Errorf("%w: a listing lacks the object that was just written", ErrUnsafe)
}
