package api

import (
	"context"
	"iter"
	"sync"

	"github.com/caldera-inference/tandem/internal/store/objectstore"
)

const (
	// objectMemoryFactor covers an object, its decoded form and the encoding of a changed one.
	objectMemoryFactor = 3
	// maxObjectsCharge lets a tenant that holds nothing else read a chain of any size.
	maxObjectsCharge = bodyMemorySize / 4
)

// chargedBucket charges a request for the listed objects before it reads them. The charge is that of its largest load,
// each of which starts with a listing. A read for which the tenant has no memory fails with an *Error.
type chargedBucket struct {
	objectstore.Bucket
	request *Request

	mutex                   sync.Mutex
	sizes                   map[string]int64
	loadedSize, chargedSize int64
}

func (s *Service) newChargedBucket(request *Request) *chargedBucket {
	return &chargedBucket{Bucket: s.config.Store, request: request}
}

func (b *chargedBucket) List(ctx context.Context, prefix string) iter.Seq2[objectstore.Object, error] {
	return func(yield func(objectstore.Object, error) bool) {
		b.sizes, b.loadedSize = map[string]int64{}, 0
		for object, err := range b.Bucket.List(ctx, prefix) {
			if object.Size > 0 {
				b.sizes[object.Key] = object.Size
			}
			if !yield(object, err) {
				return
			}
		}
	}
}

func (b *chargedBucket) Get(ctx context.Context, key string) ([]byte, error) {
	if refusal := b.chargeObject(key); refusal != nil {
		return nil, refusal
	}
	return b.Bucket.Get(ctx, key)
}

func (b *chargedBucket) chargeObject(key string) *Error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.loadedSize += b.sizes[key]
	addedSize := max(min(objectMemoryFactor*b.loadedSize, maxObjectsCharge)-b.chargedSize, 0)
	b.chargedSize += addedSize
	return b.request.charge.addBytes(int(addedSize))
}

// limitCharge releases the charge beyond size.
func (b *chargedBucket) limitCharge(size int64) {
	b.request.charge.limitBytes(max(b.request.charge.usedBytes-max(b.chargedSize-size, 0), 0))
}
