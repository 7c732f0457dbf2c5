package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/caldera-inference/tandem/internal/gateway/storerouter"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/store/sessionstore"
)

const (
	// A change that conflicts with another is repeated after a random delay, until storeTimeout has elapsed.
	maxDocumentRetryDelay = 50 * time.Millisecond
	// maxDocumentFailureCount limits the writes of one change that fail for another cause.
	maxDocumentFailureCount = 3
)

// DocumentChange is what UpdateDocument writes. The zero value changes nothing.
type DocumentChange struct {
	// Value, unless it is nil, replaces the document's.
	Value []byte
	// AddsText subjects the change to the tenant's quota. With RemovesText, the earlier values leave the store at once.
	AddsText, RemovesText bool
	// IsDelete is set by DeleteDocument.
	IsDelete bool
}

// HasStore reports whether the gateway has the store that UpdateDocument needs.
func (s *Service) HasStore() bool { return s.config.Store != nil }

// UpdateDocument passes the value of the tenant's document with name to change, and stores the result. The value is nil
// if the document does not exist. A write that has failed may have taken effect, so change is then called again with the
// current value, in which it must recognize its own result. A document expires like a session.
func (s *Service) UpdateDocument(request *Request, name string, change func(value []byte) (DocumentChange, *Error)) *Error {
	return s.changeDocument(request, name, func(document *sessionstore.Session, damage *Error) (DocumentChange, *Error) {
		if damage != nil {
			return DocumentChange{}, damage
		}
		return change(document.Head.State)
	})
}

// DeleteDocument removes the tenant's document with name, even if it is damaged, and reports whether it existed.
func (s *Service) DeleteDocument(request *Request, name string) (wasFound bool, err *Error) {
	err = s.changeDocument(request, name, func(document *sessionstore.Session, _ *Error) (DocumentChange, *Error) {
		wasFound = wasFound || document.Exists()
		return DocumentChange{IsDelete: document.Exists()}, nil
	})
	return wasFound, err
}

func (s *Service) changeDocument(request *Request, name string, change func(document *sessionstore.Session, damage *Error) (DocumentChange, *Error)) *Error {
	if !s.HasStore() {
		return NewError(wire.CodeInvalidRequest, "the request needs a cluster with --store")
	}
	ctx, owner := request.Context(), request.Tenant
	if request.slot.release() {
		defer request.slot.acquire(context.WithoutCancel(ctx))
	}
	key := owner.MakeKey(sessionstore.DocumentPrefix + name)
	environment := s.newStoreEnvironment(key, nil)
	bucket := s.newChargedBucket(request)
	defer func() { bucket.limitCharge(bucket.loadedSize) }() // The caller may keep the decoded value.
	var writeError error
	for deadline, failureCount := time.Now().Add(storeTimeout), 0; ; environment.Sleep(ctx, rand.N(maxDocumentRetryDelay)) {
		document, err := loadDocument(ctx, environment, bucket)
		if errors.Is(err, sessionstore.ErrConflict) && time.Now().Before(deadline) {
			continue
		}
		if err != nil && !errors.Is(err, sessionstore.ErrCorrupt) {
			return describeDocumentError(err)
		}
		next, refusal := change(document, describeDocumentError(err))
		if refusal != nil || next.Value == nil && !next.IsDelete {
			return refusal
		}
		if writeError == nil { // The first call of change may have fetched images.
			deadline = time.Now().Add(storeTimeout)
		} else if failureCount == maxDocumentFailureCount || time.Now().After(deadline) {
			return describeDocumentError(writeError)
		}
		if refusal := s.admitDocument(request, &next, len(next.Value)-len(document.Head.State)); refusal != nil {
			return refusal
		}
		if writeError = s.writeDocument(ctx, environment, document, next, cmp.Or(owner.IdleTimeout, s.config.IdleTimeout)); writeError == nil {
			return nil
		}
		if !errors.Is(writeError, sessionstore.ErrConflict) {
			failureCount++
		}
	}
}

// describeDocumentError returns the refusal for an error of package sessionstore, or nil for nil.
func describeDocumentError(err error) *Error {
	if err == nil {
		return nil
	}
	if refusal, isRefusal := errors.AsType[*Error](err); isRefusal {
		return refusal
	}
	if errors.Is(err, sessionstore.ErrConflict) {
		return NewError(wire.CodeSessionUnavailable, "too many requests are changing this object at once")
	}
	reply := storerouter.DescribeStoreError(err)
	return NewError(reply.Code, reply.Message)
}

// loadDocument deletes one that has expired.
func loadDocument(ctx context.Context, environment storeEnvironment, bucket *chargedBucket) (document *sessionstore.Session, err error) {
	err = environment.CallStore(ctx, func(ctx context.Context, store sessionstore.Store) (err error) {
		store.Bucket = bucket
		document, err = store.LoadHead(ctx, environment.key)
		return err
	})
	if err != nil || !document.Exists() {
		return document, err
	}
	switch isExpired, refusal := storerouter.CheckExpiry(ctx, environment, document); {
	case refusal != nil:
		err = fmt.Errorf("the expiry of %s cannot be determined: %s", environment.key, refusal.Code)
	case isExpired:
		err = environment.CallStore(ctx, func(ctx context.Context, store sessionstore.Store) error { return store.Delete(ctx, document) })
	}
	return document, err
}

// admitDocument counts the addedSize bytes of change against the tenant's quota.
func (s *Service) admitDocument(request *Request, change *DocumentChange, addedSize int) *Error {
	if change.AddsText {
		if err := s.config.StoredUsage.CheckQuota(request.Context(), request.Tenant); err != nil {
			return NewError(CodeQuotaExceeded, err.Error())
		}
		if refusal := s.CheckStoreSpace(request.Context(), len(change.Value)); refusal != nil {
			return refusal
		}
	}
	s.config.StoredUsage.AddEstimate(request.Tenant, int64(max(addedSize, 0)))
	return nil
}

func (s *Service) writeDocument(ctx context.Context, environment storeEnvironment, document *sessionstore.Session, change DocumentChange, idleTimeout time.Duration) error {
	err := environment.CallStore(ctx, func(ctx context.Context, store sessionstore.Store) error {
		if change.IsDelete {
			return store.Delete(ctx, document)
		}
		return store.WriteDocument(ctx, document, change.Value, idleTimeout, change.RemovesText)
	})
	if head := document.Head; err == nil && !head.NeedsPurge && head.Sequence > 1 {
		go func() { // The earlier values count against the quota. After a failure, the sweep removes them.
			_ = environment.CallStore(s.serving, func(ctx context.Context, store sessionstore.Store) error {
				return store.Purge(ctx, head.Key, head.Sequence)
			})
		}()
	}
	return err
}
