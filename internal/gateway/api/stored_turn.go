package api

import (
	"context"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/store/sessionstore"
)

// LoadTurnMetadata returns the stored Metadata of the turn that operation names, or nil if the store lacks that turn.
// Unlike a status request, it also finds a lost turn.
func (s *Service) LoadTurnMetadata(ctx context.Context, operation wire.Request) (metadata []byte, refusal *Error) {
	if !s.HasStore() {
		return nil, nil
	}
	if slot := &getRequest(ctx).slot; slot.release() {
		defer slot.acquire(context.WithoutCancel(ctx))
	}
	err := s.newStoreEnvironment(operation.Key, nil).CallStore(ctx, func(ctx context.Context, store sessionstore.Store) error {
		session, err := store.Load(ctx, operation.Key)
		if err != nil || !session.Exists() {
			return err
		}
		if turn := session.Log.FindTurn(operation.After); turn != nil && turn.After == operation.After {
			metadata = session.Log.ReadRequest(turn).Metadata
		}
		return nil
	})
	return metadata, describeDocumentError(err)
}
