// Package storesweep does a gateway's background work on the store. One gateway of the cluster sweeps it: that expires
// sessions, completes interrupted purges, removes old tombstones, and counts each tenant's bytes. Every gateway reads the
// result, which also shows whether the store answers.
package storesweep

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/store/objectstore"
	"github.com/caldera-inference/tandem/internal/store/sessionstore"
)

const (
	// GracePeriod is how long tombstones and emptied objects stay. They fence a write that is delayed by less.
	GracePeriod = 24 * time.Hour
	// inspectionTimeout also bounds the time from a listing to a delete that relies on it.
	inspectionTimeout = time.Minute
	// inspectionConcurrency sessions are inspected at once.
	inspectionConcurrency = 32
	// writeDuration covers the time from an object's ModTime until a listing shows it.
	writeDuration = 15 * time.Second
	// maxDeadlineCount bounds Summary.Deadlines.
	maxDeadlineCount = 100_000
)

// Config holds what a sweep depends on.
type Config struct {
	Bucket objectstore.Bucket
	// IdleTimeout and ResidentTimeout are the gateway's flags.
	IdleTimeout, ResidentTimeout time.Duration
	// GetTenantTimeout returns the tenant's own idle timeout, or 0.
	GetTenantTimeout func(tenantName string) time.Duration
	// ExpireSession deletes the session with key unless it is resident or has been renewed. With isDamaged, it deletes
	// the session in any case.
	ExpireSession func(ctx context.Context, key string, isDamaged bool) error
	Logger        *slog.Logger
}

// sweep is one pass over the store.
type sweep struct {
	Config
	now      time.Time
	previous *Summary

	mutex sync.Mutex
	next  *Summary
}

// chain is the listed objects of one session key.
type chain struct {
	key       string
	objects   []objectstore.Object
	sequences []uint64
}

func (c *chain) getHead() objectstore.Object { return c.objects[len(c.objects)-1] }

func (c *chain) sumSizes() (size int64) {
	for _, object := range c.objects {
		size += object.Size
	}
	return size
}

// visitChains calls visit with each chain below prefix.
func visitChains(ctx context.Context, bucket objectstore.Bucket, prefix string, visit func(*chain)) error {
	var current *chain
	for object, err := range bucket.List(ctx, prefix) {
		if err != nil {
			return err
		}
		key, sequence, isValid := sessionstore.ParseObjectKey(object.Key)
		if !isValid {
			continue
		}
		if current != nil && current.key != key {
			visit(current)
			current = nil
		}
		if current == nil {
			current = &chain{key: key}
		}
		current.objects, current.sequences = append(current.objects, object), append(current.sequences, sequence)
	}
	if current != nil {
		visit(current)
	}
	return nil
}

// Sweep lists the whole store once, reads only the sessions that are new or due, and stores its Summary. It is harmless
// if two gateways sweep at once.
func Sweep(ctx context.Context, config Config, now time.Time) error {
	previous, err := ReadSummary(ctx, config.Bucket)
	if err != nil {
		return err
	}
	s := &sweep{Config: config, now: now, previous: previous, next: &Summary{StartedAt: now, Tenants: map[string]int64{}, Deadlines: map[string]time.Time{}}}
	for object, err := range config.Bucket.List(ctx, summaryPrefix) {
		if err != nil {
			return err
		}
		s.next.InspectedUntil = object.ModTime.Add(-writeDuration)
	}
	var inspections errgroup.Group
	inspections.SetLimit(inspectionConcurrency)
	listError := visitChains(ctx, config.Bucket, sessionstore.RootPrefix, func(listed *chain) {
		tenantName, _ := tenant.SplitKey(listed.key)
		s.next.Tenants[tenantName] += listed.sumSizes()
		s.next.ObjectCount += len(listed.objects)
		if s.isDue(listed) {
			inspections.Go(func() error { return s.inspectSession(ctx, listed) })
		} else if deadline, exists := previous.Deadlines[listed.key]; exists {
			s.recordDeadline(listed.key, deadline)
		}
	})
	inspectionError := inspections.Wait()
	if listError != nil {
		return listError
	}
	if inspectionError != nil {
		s.next.InspectedUntil = previous.InspectedUntil
	}
	s.next.Duration = time.Since(now)
	return errors.Join(inspectionError, s.removeProbes(ctx), s.next.write(ctx, config.Bucket))
}

// getExpectedTimeout returns the idle timeout that the sweep assumes for a session whose header it has not read.
func (s *sweep) getExpectedTimeout(key string) time.Duration {
	tenantName, _ := tenant.SplitKey(key)
	return cmp.Or(s.GetTenantTimeout(tenantName), s.IdleTimeout)
}

// isDue reports whether the listing leaves open that the session needs work.
func (s *sweep) isDue(listed *chain) bool {
	writtenAt := listed.getHead().ModTime
	deadline, hasDeadline := s.previous.Deadlines[listed.key]
	return writtenAt.After(s.previous.InspectedUntil) || s.now.Sub(writtenAt) >= s.getExpectedTimeout(listed.key) ||
		hasDeadline && !s.now.Before(deadline) || s.hasOldPurge(listed)
}

// hasOldPurge reports whether the chain starts with an emptied object, and its first other one is past GracePeriod.
func (s *sweep) hasOldPurge(listed *chain) bool {
	index := slices.IndexFunc(listed.objects, func(object objectstore.Object) bool { return object.Size > 0 })
	return index > 0 && s.now.Sub(listed.objects[index].ModTime) >= GracePeriod
}

func (s *sweep) recordDeadline(key string, deadline time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.next.Deadlines) < maxDeadlineCount {
		s.next.Deadlines[key] = deadline
	}
}

func (s *sweep) inspectSession(ctx context.Context, listed *chain) (err error) {
	ctx, cancel := context.WithTimeout(ctx, inspectionTimeout)
	defer cancel()
	defer func() {
		if err != nil {
			err = fmt.Errorf("session %s: %w", listed.key, err)
		}
	}()
	store, writtenAt := sessionstore.Store{Bucket: s.Bucket, Concurrency: inspectionConcurrency}, listed.getHead().ModTime
	session, err := store.LoadHead(ctx, listed.key)
	head, expectedExpiry := &session.Head, writtenAt.Add(s.getExpectedTimeout(listed.key))
	switch {
	case errors.Is(err, sessionstore.ErrCorrupt) && !s.now.Before(expectedExpiry):
		return s.ExpireSession(ctx, listed.key, true)
	case errors.Is(err, sessionstore.ErrCorrupt):
		s.Logger.Error("stored session is damaged", tenant.DescribeKey(listed.key), "error", err)
		return nil
	case err != nil || head.Sequence == 0:
		return err
	}
	if session.Exists() {
		tenantName, _ := tenant.SplitKey(listed.key)
		expiry := session.UsedAt.Add(cmp.Or(s.GetTenantTimeout(tenantName), head.IdleTimeout))
		if !s.now.Before(expiry) {
			s.recordDeadline(listed.key, expiry) // It may still be resident, or the delete may fail.
			return s.ExpireSession(ctx, listed.key, false)
		}
		if expectedExpiry.Sub(expiry) > 2*s.ResidentTimeout {
			s.recordDeadline(listed.key, expiry)
		}
	}
	return s.reclaimObjects(ctx, store, listed, head)
}

// reclaimObjects empties the objects before the snapshot of head, and after GracePeriod removes them, and a tombstone.
func (s *sweep) reclaimObjects(ctx context.Context, store sessionstore.Store, listed *chain, head *sessionstore.Header) error {
	baseIndex := slices.Index(listed.sequences, head.Base)
	if baseIndex < 0 {
		return nil // The next sweep lists it.
	}
	if s.now.Sub(listed.objects[baseIndex].ModTime) < GracePeriod {
		if slices.ContainsFunc(listed.objects[:baseIndex], func(object objectstore.Object) bool { return object.Size > 0 }) {
			return store.Purge(ctx, listed.key, head.Base)
		}
		return nil
	}
	// The sweep's own listing may be old enough to describe an earlier chain of the key.
	var current *chain
	err := visitChains(ctx, s.Bucket, sessionstore.FormatSessionPrefix(listed.key), func(found *chain) { current = found })
	if err != nil || current == nil || !slices.Contains(current.objects, listed.objects[baseIndex]) {
		return err
	}
	var deletes errgroup.Group
	deletes.SetLimit(inspectionConcurrency)
	for _, object := range current.objects[:slices.Index(current.sequences, head.Base)] {
		deletes.Go(func() error { return s.Bucket.Delete(ctx, object.Key) })
	}
	if err := deletes.Wait(); err != nil || !head.IsDeleted {
		return err
	}
	return s.Bucket.Delete(ctx, listed.objects[baseIndex].Key)
}

// removeProbes removes what a member has left that was killed during its start.
func (s *sweep) removeProbes(ctx context.Context) error {
	for object, err := range s.Bucket.List(ctx, objectstore.ProbePrefix) {
		if err == nil && s.now.Sub(object.ModTime) >= GracePeriod {
			err = s.Bucket.Delete(ctx, object.Key)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
