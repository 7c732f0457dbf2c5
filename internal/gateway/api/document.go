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
	// documentPrefix starts the ID of a document. No session ID has a dot.
	documentPrefix = "document."
	// A change that conflicts with another is repeated after a random delay, until storeTimeout has elapsed.
	maxDocumentRetryDelay = 50 * time.Millisecond
)

// DocumentChange is what UpdateDocument writes. The zero value changes nothing.
type DocumentChange struct {
	// Value, unless it is nil, replaces the document's.
	Value []byte
	// AddsText subjects the change to the tenant's quota. With RemovesText, the earlier values leave the store at once.
	AddsText, RemovesText bool
	// IsDelete removes the document.
	IsDelete bool
}

// HasStore reports whether the gateway has the store that UpdateDocument needs.
func (s *Service) HasStore() bool { return s.config.Store != nil }

// UpdateDocument passes the value of the tenant's document with name to change, and stores the result. The value is nil
// if the document does not exist. change is called again after a concurrent change. A document expires like a session.
func (s *Service) UpdateDocument(request *Request, name string, change func(value []byte) (DocumentChange, *Error)) *Error {
	if !s.HasStore() {
		return NewError(wire.CodeInvalidRequest, "the request needs a cluster with --store")
	}
	ctx, owner := request.Context(), request.Tenant
	if request.slot.release() {
		defer request.slot.acquire(context.WithoutCancel(ctx))
	}
	key := owner.MakeKey(documentPrefix + name)
	environment := s.newStoreEnvironment(key, nil)
	for deadline := time.Now().Add(storeTimeout); time.Now().Before(deadline); environment.Sleep(ctx, rand.N(maxDocumentRetryDelay)) {
		document, err := loadDocument(ctx, environment, owner.IdleTimeout)
		if err == nil {
			next, refusal := change(document.Head.State)
			if refusal = cmp.Or(refusal, s.admitDocument(request, &next)); refusal != nil {
				return refusal
			}
			err = s.writeDocument(ctx, environment, document, next, cmp.Or(owner.IdleTimeout, s.config.IdleTimeout))
		}
		if err == nil {
			return nil
		}
		if !errors.Is(err, sessionstore.ErrConflict) {
			reply := storerouter.DescribeStoreError(err)
			return NewError(reply.Code, reply.Message)
		}
	}
	return NewError(wire.CodeSessionUnavailable, "too many requests are changing this object at once")
}

// loadDocument deletes one that has expired.
func loadDocument(ctx context.Context, environment storeEnvironment, tenantTimeout time.Duration) (document *sessionstore.Session, err error) {
	err = environment.CallStore(ctx, func(ctx context.Context, store sessionstore.Store) (err error) {
		if document, err = store.LoadHead(ctx, environment.key); err != nil || !document.Exists() {
			return err
		}
		if document.Head.IdleTimeout = cmp.Or(tenantTimeout, document.Head.IdleTimeout); document.IsExpired(time.Now()) {
			return store.Delete(ctx, document)
		}
		return nil
	})
	return document, err
}

func (s *Service) admitDocument(request *Request, change *DocumentChange) *Error {
	if !change.AddsText {
		return nil
	}
	if len(change.Value) > wire.MaxSourceSize {
		return NewError(CodeRequestTooLarge, fmt.Sprintf("the stored items would take %d bytes, and exceed the limit of %d bytes", len(change.Value), wire.MaxSourceSize))
	}
	if err := s.config.StoredUsage.CheckQuota(request.Context(), request.Tenant); err != nil {
		return NewError(CodeQuotaExceeded, err.Error())
	}
	s.config.StoredUsage.AddEstimate(request.Tenant, int64(len(change.Value)))
	return nil
}

func (s *Service) writeDocument(ctx context.Context, environment storeEnvironment, document *sessionstore.Session, change DocumentChange, idleTimeout time.Duration) error {
	if change.Value == nil && !change.IsDelete {
		return nil
	}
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
