package completion

import (
	"errors"
	"fmt"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/gateway/imagefile"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

var errUploadedImage = errors.New("must have base64 data or a URL, because this server keeps no uploaded files")

// LoadImagesForModel is LoadImages if the model has vision.
func (c Conversation) LoadImagesForModel(items []Item) *api.Error {
	switch model := c.Service.GetModel(c.Options.Model); {
	case len(listImages(items)) == 0:
	case model.Name == "": // Its nodes may return, with or without vision.
		return c.Service.DescribeAbsentModel(c.Options.Model)
	case model.HasVision:
		return c.LoadImages(items)
	}
	return nil
}

// LoadImages sets the Data of the request's images in items, unless it has done so before. One that cannot be
// loaded is treated like other media; see AllowMedia.
func (c Conversation) LoadImages(items []Item) *api.Error {
	images := listImages(items)
	if len(images) > wire.MaxImageCount {
		return api.NewError(api.CodeRequestTooLarge, fmt.Sprintf("the conversation has %d images, and exceeds the limit of %d", len(images), wire.MaxImageCount))
	}
	fetches, err := c.fetchImages(images)
	if err != nil {
		return err
	}
	totalSize := 0
	for _, image := range images {
		if image.isPending() {
			part, fetch := image.part, fetches[image.part.url]
			// The URL of an image that the model has seen may have expired since.
			if err := image.loadFile(fetch); err != nil && part.refusal != nil && (fetch == nil || !part.isAnswered) {
				return api.NewImageError(part.path, err)
			}
			*part = imagePart{path: part.path, isBound: true, isLoaded: true} // This releases the request's body.
		}
		if totalSize += len(image.Data); totalSize > wire.MaxImagesSize {
			return api.NewImagesSizeError()
		}
	}
	return nil
}

func listImages(items []Item) (images []*Image) {
	for index := range items {
		images = append(images, items[index].Images...)
	}
	return images
}

// CountImageBytes returns the size of the loaded files in items.
func CountImageBytes(items ...Item) (size int) {
	for _, image := range listImages(items) {
		size += len(image.Data)
	}
	return size
}

func (i *Image) isPending() bool { return i.part != nil && !i.part.isLoaded }

func (p *imagePart) isInline() bool { return p.base64 != "" || imagefile.IsDataURL(p.url) }

// fetchImages returns the downloads of the pending images by their URLs.
func (c Conversation) fetchImages(images []*Image) (map[string]*api.ImageFetch, *api.Error) {
	var fetches []*api.ImageFetch
	fetchesByURL := map[string]*api.ImageFetch{}
	for _, image := range images {
		part := image.part
		if !image.isPending() || part.isInline() || fetchesByURL[part.url] != nil {
			continue
		}
		cause := errUploadedImage
		if part.url != "" {
			cause = c.Service.CheckImageURL(part.url)
		}
		if cause == nil {
			fetchesByURL[part.url] = &api.ImageFetch{URL: part.url}
			fetches = append(fetches, fetchesByURL[part.url])
		} else if part.refusal != nil {
			return nil, api.NewImageError(part.path, cause)
		}
	}
	return fetchesByURL, c.Service.FetchImages(c.Request, fetches)
}

// loadFile does nothing if the image is not inline and fetch is nil.
func (i *Image) loadFile(fetch *api.ImageFetch) (err error) {
	var data []byte
	switch part := i.part; {
	case imagefile.IsDataURL(part.base64): // Some clients put a whole URL there.
		data, err = imagefile.DecodeDataURL(part.base64)
	case part.base64 != "":
		data, err = imagefile.DecodeBase64(part.base64)
	case part.isInline():
		data, err = imagefile.DecodeDataURL(part.url)
	case fetch != nil:
		data, err = fetch.Data, fetch.Err
	default:
		return nil
	}
	if err == nil {
		err = imagefile.CheckFile(data)
	}
	if err == nil {
		i.Data, i.Digest = data, engine.NewImage(data).Digest
	}
	return err
}
