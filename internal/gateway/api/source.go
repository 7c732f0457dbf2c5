package api

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// sourcePartSize bounds what a node copies at once, and what its tokens wait behind.
	sourcePartSize = 64 << 10
	// maxCallSourceParts of one call's source are in transit at once, and maxTenantSourceParts of
	// one tenant's.
	maxCallSourceParts, maxTenantSourceParts = 8, 32
)

// startWithSource is start for an operation that needs a turn's whole source.
func (c *Call) startWithSource(ctx context.Context, operation wire.Request) (*wire.Reply, *Error) {
	operation.SourceLimit = unchargedBodySize
	reply, err := c.start(ctx, operation)
	if err != nil {
		return reply, err
	}
	if err = c.service.completeSource(ctx, reply); err != nil {
		c.Close()
	}
	return reply, err
}

// completeSource fetches the rest of the source that starts in reply, once it has charged all of it
// to the request of ctx.
func (s *Service) completeSource(ctx context.Context, reply *wire.Reply) *Error {
	request, firstPart := getRequest(ctx), reply.Turn.Source
	if reply.Turn.SourceSize <= unchargedBodySize {
		return nil
	}
	if refusal := request.charge.addBytes(reply.Turn.SourceSize); refusal != nil || len(firstPart) >= reply.Turn.SourceSize {
		return refusal
	}
	source := make([]byte, reply.Turn.SourceSize)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxCallSourceParts)
	for offset := copy(source, firstPart); offset < len(source); offset += sourcePartSize {
		group.Go(func() error {
			part, err := s.fetchSourcePart(ctx, reply, offset)
			copy(source[offset:], part)
			return err
		})
	}
	err, _ := errors.AsType[*Error](group.Wait())
	reply.Turn.Source = source
	return err
}

// GetChargedSize returns the bytes that r holds for its body and the sources that it has read.
func (r *Request) GetChargedSize() int { return int(r.charge.usedBytes) }

// LimitChargedSize lowers GetChargedSize to at most size, once r has dropped a source.
func (r *Request) LimitChargedSize(size int) { r.charge.limitBytes(int64(size)) }

// fetchSourcePart returns the part at offset of the source that starts in first, or an *Error.
func (s *Service) fetchSourcePart(ctx context.Context, first *wire.Reply, offset int) ([]byte, error) {
	window := getRequest(ctx).slot.share.sourceWindow
	if window.Acquire(ctx, 1) != nil {
		return nil, errDisconnected
	}
	defer window.Release(1)
	reply, err := s.callRouter(ctx, wire.Request{
		Operation: wire.OperationStatus, Key: first.Key, After: first.Turn.After, HasAfter: true,
		NeedsSource: true, SourceOffset: uint32(offset), SourceLimit: sourcePartSize,
	})
	if err != nil {
		return nil, err
	}
	if reply.GetSessionUID() != first.GetSessionUID() {
		return nil, NewError(wire.CodeSessionDeleted, "")
	}
	return reply.Turn.Source, nil
}
