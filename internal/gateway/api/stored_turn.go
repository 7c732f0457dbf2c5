package api

import (
	"context"
	"net/http"

	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/store/sessionstore"
)

// LoadTurnMetadata returns the Metadata of each stored turn of the session with key, by the turn's After. Unlike a
// status request, it also finds a lost turn.
func (s *Service) LoadTurnMetadata(request *Request, key string) (metadata map[uint64][]byte, refusal *Error) {
	if !s.HasStore() {
		return nil, nil
	}
	ctx, bucket := request.Context(), s.newChargedBucket(request)
	if request.slot.release() {
		defer request.slot.acquire(context.WithoutCancel(ctx))
	}
	defer bucket.limitCharge(0)
	metadata = map[uint64][]byte{}
	err := s.newStoreEnvironment(key, nil).CallStore(ctx, func(ctx context.Context, store sessionstore.Store) error {
		store.Bucket = bucket
		session, err := store.Load(ctx, key)
		for index := 0; err == nil && session.Exists() && index < session.Log.CountTurns(); index++ {
			if turn := session.Log.GetTurn(index); turn.HasSource && !turn.IsErased {
				metadata[turn.After] = session.Log.ReadRequest(turn).Metadata
			}
		}
		return err
	})
	return metadata, describeDocumentError(err)
}

// ActForTenant calls action with a request of the tenant with tenantName that has no body, on behalf of an operator.
func (s *Service) ActForTenant(ctx context.Context, tenantName string, action func(*Request) *Error) *Error {
	share := s.shares.getShare(tenantName)
	request := &Request{
		Tenant: tenant.Tenant{Name: tenantName, IdleTimeout: s.config.Keys.GetKeys().GetIdleTimeout(tenantName)},
		client: ctx, charge: bodyCharge{account: &share.bodyMemory}, slot: processorSlot{share: share},
	}
	request.Request = new(http.Request).WithContext(context.WithValue(ctx, requestKey{}, request))
	defer request.charge.release()
	return action(request)
}
