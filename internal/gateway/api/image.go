package api

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/caldera-inference/tandem/internal/gateway/imagefile"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// imageFetchTimeout limits all fetches of one request together.
	imageFetchTimeout = 30 * time.Second
	maxImageFetches   = 8
)

// ImageFetch is the download of one image.
type ImageFetch struct {
	URL string
	// FetchImages sets Data, or Err for NewImageError.
	Data []byte
	Err  error
}

// CheckImageURL returns an error unless FetchImages may request address.
func (s *Service) CheckImageURL(address string) error { return s.config.ImageHosts.CheckURL(address) }

// FetchImages performs fetches without the request's CPU slot, and charges the files like its body. It fails only
// for lack of memory, for the size of all files together, or if the client has left.
func (s *Service) FetchImages(request *Request, fetches []*ImageFetch) *Error {
	if len(fetches) == 0 {
		return nil
	}
	if request.slot.release() {
		defer request.slot.acquire(request.Context())
	}
	var mutex sync.Mutex
	totalSize := 0
	charge := func(size int) error {
		mutex.Lock()
		defer mutex.Unlock()
		if totalSize += size; totalSize > wire.MaxImagesSize {
			return NewImagesSizeError()
		}
		if refusal := request.charge.addBytes(size); refusal != nil {
			return refusal
		}
		return nil
	}
	ctx, cancel := context.WithTimeoutCause(request.Context(), imageFetchTimeout, fmt.Errorf("the request's images took more than %v", imageFetchTimeout))
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxImageFetches)
	for _, fetch := range fetches {
		group.Go(func() error {
			fileSize := 0
			fetch.Data, fetch.Err = s.config.ImageHosts.Fetch(ctx, fetch.URL, func(size int) error {
				fileSize += size
				return charge(size)
			})
			if refusal, isRefusal := errors.AsType[*Error](fetch.Err); isRefusal {
				return refusal
			}
			if fetch.Err != nil {
				mutex.Lock()
				defer mutex.Unlock()
				totalSize -= fileSize
			}
			return nil
		})
	}
	refusal, _ := errors.AsType[*Error](group.Wait())
	if request.Context().Err() != nil {
		return errDisconnected
	}
	return refusal
}

// NewImageError converts an error of package imagefile for the image at path.
func NewImageError(path string, err error) *Error {
	if refusal, isRefusal := errors.AsType[*Error](err); isRefusal {
		return refusal
	}
	if errors.Is(err, imagefile.ErrTooLarge) {
		refusal := NewError(CodeRequestTooLarge, path+" "+err.Error())
		refusal.Param = path
		return refusal
	}
	return NewFieldError(path, "%v", err)
}

// NewImagesSizeError refuses a context whose images exceed wire.MaxImagesSize.
func NewImagesSizeError() *Error {
	return NewError(CodeRequestTooLarge, fmt.Sprintf("the images of the conversation exceed the limit of %d bytes together; remove earlier ones or compact it", wire.MaxImagesSize))
}
