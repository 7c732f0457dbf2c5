// Package storesweep does a gateway's background work on the store. One gateway of the cluster sweeps it: that expires
// sessions, completes interrupted purges, removes old tombstones, and counts each tenant's bytes. Every gateway reads the
// result, which also shows whether the store answers.
package storesweep

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/caldera-inference/tandem/internal/member/retention"
	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/store/objectstore"
	"github.com/caldera-inference/tandem/internal/store/sessionstore"
)

const (
	// GracePeriod is how long tombstones and emptied objects stay. They fence a write that is delayed by less.
	GracePeriod = 24 * time.Hour
	// inspectionTimeout also bounds the time from a listing to a delete that relies on it.
	inspectionTimeout = time.Minute
	// requestTimeout limits each other request, and each page of a listing.
	requestTimeout = 30 * time.Second
	// inspectionConcurrency sessions are inspected at once.
	inspectionConcurrency = 32
	// writeDuration covers the time from an object's ModTime until a listing shows it.
	writeDuration = 15 * time.Second
	// A lost residency is looked for after at most one part in residencyCheckDivisor of its idle timeout.
	residencyCheckDivisor = 4
	// maxLastUseCount bounds Summary.LastUses.
	maxLastUseCount = 100_000
)

// Config holds what a sweep depends on.
type Config struct {
	Bucket objectstore.Bucket
	// ResidentTimeout is the gateway's flag.
	ResidentTimeout time.Duration
	Retention       *retention.Tracker
	// CheckSession deletes the session with key if it has expired, and closes its residency if that was lost. With
	// isDamaged, it deletes the session unless that is resident.
	CheckSession func(ctx context.Context, key string, isDamaged bool) error
	Logger       *slog.Logger
}

// sweep is one pass over the store.
type sweep struct {
	Config
	now      time.Time
	previous *Summary
	// checksResidencies reports that the directory may have lost the records of recent residencies.
	checksResidencies bool

	mutex sync.Mutex
	next  *Summary
}

// Sweep lists the whole store once, reads only the sessions that are new or due, and stores its Summary. It is harmless
// if two gateways sweep at once. With checksResidencies, it also looks for the lost residencies that have left no record,
// whose idle timeouts start only once they are found. hasSummary reports that no later sweep needs to repeat that.
func Sweep(ctx context.Context, config Config, now time.Time, checksResidencies bool) (hasSummary bool, err error) {
	previous, err := ReadSummary(ctx, config.Bucket)
	if err != nil {
		return false, err
	}
	config.Retention.SetSweptOptions(previous.Options, previous.StartedAt)
	s := &sweep{Config: config, now: now, previous: previous, checksResidencies: checksResidencies, next: &Summary{
		StartedAt: now, ResetAt: previous.ResetAt, Tenants: map[string]int64{}, Options: map[string]time.Duration{}, LastUses: map[string]time.Time{},
	}}
	if checksResidencies {
		s.next.ResetAt = now
	}
	for object, err := range listObjects(ctx, config.Bucket, summaryPrefix) {
		if err != nil {
			return false, err
		}
		s.next.InspectedUntil = object.ModTime.Add(-writeDuration)
	}
	var inspections errgroup.Group
	inspections.SetLimit(inspectionConcurrency)
	listError := visitChains(ctx, config.Bucket, sessionstore.RootPrefix, func(listed *chain) {
		tenantName, _ := tenant.SplitKey(listed.key)
		s.next.Tenants[tenantName] += listed.sumSizes()
		s.next.ObjectCount += len(listed.objects)
		if !s.isDue(listed) {
			if usedAt, exists := previous.LastUses[listed.key]; exists {
				s.recordLastUse(listed, usedAt)
			}
			return
		}
		inspections.Go(func() error {
			if err := s.inspectSession(ctx, listed); err != nil {
				s.recordLastUse(listed, time.Time{})
				return fmt.Errorf("session %s: %w", listed.key, err)
			}
			return nil
		})
	})
	inspectionError := inspections.Wait()
	if listError != nil {
		return false, listError
	}
	policy, _ := s.Retention.GetPolicy(false)
	for tenantName := range s.next.Tenants {
		if option, isKnown := policy.Options[tenantName]; isKnown {
			s.next.Options[tenantName] = option
		}
	}
	s.next.Duration = time.Since(now)
	err = s.next.write(ctx, config.Bucket)
	return err == nil, errors.Join(inspectionError, err, s.removeProbes(ctx))
}

// hasTimedOut reports whether the idle timeout of the session with key has elapsed since usedAt. writtenTimeout is that
// of its header, or 0 for a lower bound. Nothing times out while the configuration is unknown.
func (s *sweep) hasTimedOut(key string, usedAt time.Time, writtenTimeout time.Duration) bool {
	tenantName, _ := tenant.SplitKey(key)
	policy, isComplete := s.Retention.GetPolicy(sessionstore.IsDocument(key))
	return isComplete && s.now.Sub(usedAt) >= policy.GetIdleTimeout(tenantName, writtenTimeout)
}

// isDue reports whether the listing leaves open that the session needs work.
func (s *sweep) isDue(listed *chain) bool {
	writtenAt := listed.getHead().ModTime
	usedAt, isRecorded := s.previous.LastUses[listed.key]
	if !isRecorded {
		usedAt = writtenAt
	}
	return writtenAt.After(s.previous.InspectedUntil) || usedAt.IsZero() || s.hasTimedOut(listed.key, usedAt, 0) || s.needsResidencyCheck(listed) || s.hasOldPurge(listed)
}

// needsResidencyCheck reports whether the session may have lost a residency that no gateway has noticed. The check ends a
// residency that the directory does not show, so it waits until a live one would have ended, or the expiry would be late.
func (s *sweep) needsResidencyCheck(listed *chain) bool {
	tenantName, _ := tenant.SplitKey(listed.key)
	policy, _ := s.Retention.GetPolicy(false)
	writtenAt := listed.getHead().ModTime
	dueAt := writtenAt.Add(min(2*s.ResidentTimeout, policy.GetIdleTimeout(tenantName, 0)/residencyCheckDivisor))
	usedAt, isRecorded := s.previous.LastUses[listed.key]
	switch {
	case s.now.Before(dueAt):
		return false
	case isRecorded && usedAt.IsZero():
		return true
	case s.checksResidencies:
		return s.previous.StartedAt.Sub(writtenAt) < 2*s.ResidentTimeout
	}
	return dueAt.After(s.previous.StartedAt) && !writtenAt.After(s.previous.ResetAt)
}

// hasOldPurge reports whether the chain starts with an emptied object, and its first other one is past GracePeriod.
func (s *sweep) hasOldPurge(listed *chain) bool {
	index := slices.IndexFunc(listed.objects, func(object objectstore.Object) bool { return object.Size > 0 })
	return index > 0 && s.now.Sub(listed.objects[index].ModTime) >= GracePeriod
}

// recordLastUse adds to Summary.LastUses. If that is full, the next sweep reads the session again.
func (s *sweep) recordLastUse(listed *chain, usedAt time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, exists := s.next.LastUses[listed.key]; exists || len(s.next.LastUses) < maxLastUseCount {
		s.next.LastUses[listed.key] = usedAt
	} else if before := listed.getHead().ModTime.Add(-time.Nanosecond); before.Before(s.next.InspectedUntil) {
		s.next.InspectedUntil = before
	}
}

func (s *sweep) inspectSession(ctx context.Context, listed *chain) error {
	ctx, cancel := context.WithTimeout(ctx, inspectionTimeout)
	defer cancel()
	store, writtenAt := sessionstore.Store{Bucket: s.Bucket, Concurrency: inspectionConcurrency}, listed.getHead().ModTime
	session, err := store.LoadHead(ctx, listed.key)
	head := &session.Head
	switch {
	case errors.Is(err, sessionstore.ErrCorrupt) && s.hasTimedOut(listed.key, writtenAt, 0):
		return s.CheckSession(ctx, listed.key, true)
	case errors.Is(err, sessionstore.ErrCorrupt):
		s.Logger.Error("stored session is damaged", tenant.DescribeKey(listed.key), "error", err)
		return nil
	case err != nil || head.Sequence == 0:
		return err
	}
	if session.Exists() {
		hasTimedOut := s.hasTimedOut(listed.key, session.UsedAt, head.IdleTimeout)
		if head.IdleFor > 2*s.ResidentTimeout || hasTimedOut && head.IdleFor > 0 {
			s.recordLastUse(listed, session.UsedAt)
		}
		if hasTimedOut {
			return s.CheckSession(ctx, listed.key, false)
		}
		if head.IsResidencyOpen() && s.needsResidencyCheck(listed) {
			if err := s.CheckSession(ctx, listed.key, false); err != nil {
				return err
			}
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
	// The objects before endSequence have been obsolete since the object at oldIndex was written.
	oldIndex, endSequence := baseIndex, head.Base
	if s.now.Sub(listed.objects[baseIndex].ModTime) < GracePeriod {
		if slices.ContainsFunc(listed.objects[:baseIndex], func(object objectstore.Object) bool { return object.Size > 0 }) {
			if err := store.Purge(ctx, listed.key, head.Base); err != nil {
				return err
			}
		}
		// A chain that keeps changing has no old snapshot, but its first objects were emptied long ago.
		oldIndex = slices.IndexFunc(listed.objects, func(object objectstore.Object) bool {
			return object.Size > 0 || s.now.Sub(object.ModTime) < GracePeriod
		}) - 1
		if oldIndex < 0 {
			return nil
		}
		endSequence = listed.sequences[oldIndex] + 1
	}
	// The sweep's own listing may be old enough to describe an earlier chain of the key.
	var current *chain
	err := visitChains(ctx, s.Bucket, sessionstore.FormatSessionPrefix(listed.key), func(found *chain) { current = found })
	if err != nil || current == nil || !slices.Contains(current.objects, listed.objects[oldIndex]) {
		return err
	}
	var deletes errgroup.Group
	deletes.SetLimit(inspectionConcurrency)
	for index, object := range current.objects {
		if current.sequences[index] < endSequence {
			deletes.Go(func() error { return s.Bucket.Delete(ctx, object.Key) })
		}
	}
	if err := deletes.Wait(); err != nil || !head.IsDeleted || oldIndex != baseIndex {
		return err
	}
	return s.Bucket.Delete(ctx, listed.objects[baseIndex].Key)
}

// removeProbes removes what a member has left that was killed during its start.
func (s *sweep) removeProbes(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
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
