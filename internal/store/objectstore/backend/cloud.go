package backend

import (
	"context"
	"errors"
	"io"
	"iter"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strings"
	"time"

	"gocloud.dev/blob"
	"gocloud.dev/blob/s3blob"

	"github.com/caldera-inference/tandem/internal/store/objectstore"
)

// maxIdleConnections replaces the SDKs' 2 to 10, with which a burst of turns would wait for TLS handshakes.
const maxIdleConnections = 256

// A write for which isConcurrentWrite holds is repeated after each delay from minConflictDelay to maxConflictDelay, which doubles.
const minConflictDelay, maxConflictDelay = 20 * time.Millisecond, time.Second

// s3ValidationParameter by default makes AWS's SDK print a line for each response without a checksum. The objects
// have their own.
const s3ValidationParameter = "response_checksum_validation"

// cloudBucket implements objectstore.Bucket.
type cloudBucket struct {
	bucket        *blob.Bucket
	classifyError errorClassifier
}

func openCloudBucket(ctx context.Context, location *url.URL, classifyError errorClassifier) (_ objectstore.Bucket, name string, err error) {
	if location.Host == "" {
		return nil, "", errors.New("the URL names no bucket")
	}
	query := location.Query()
	// A zonal bucket shows a partly written object, and gRPC reports a conflict with an error that classifyGCSError lacks.
	if query.Has("grpc") || query.Has("zonal") {
		return nil, "", errors.New("the parameters grpc and zonal are not supported; use a regional bucket without them")
	}
	if prefix := strings.Trim(strings.Trim(location.Path, "/")+"/"+query.Get("prefix"), "/"); prefix != "" {
		query.Set("prefix", prefix+"/")
	}
	if location.Scheme == s3blob.Scheme && !query.Has(s3ValidationParameter) {
		query.Set(s3ValidationParameter, "when_required")
	}
	blob.DefaultURLMux().SetOptions(&blob.URLOpenerOptions{
		ConfigureHTTPTransport: func(_ string, transport *http.Transport) {
			transport.MaxIdleConns, transport.MaxIdleConnsPerHost = maxIdleConnections, maxIdleConnections
		},
	})
	ctx = context.WithoutCancel(ctx) // The SDKs keep it to renew their credentials.
	bucket, err := blob.OpenBucket(ctx, (&url.URL{Scheme: location.Scheme, Host: location.Host, RawQuery: query.Encode()}).String())
	if err != nil {
		return nil, "", err
	}
	return &cloudBucket{bucket, classifyError}, location.Scheme + "://" + location.Host + "/" + query.Get("prefix"), nil
}

// accessObject checks key, calls access, and translates its error.
func (c *cloudBucket) accessObject(key string, access func() error) error {
	if err := objectstore.CheckKey(key); err != nil {
		return err
	}
	if err := access(); err != nil {
		return c.classifyError(err)
	}
	return nil
}

func (c *cloudBucket) Get(ctx context.Context, key string) (data []byte, err error) {
	err = c.accessObject(key, func() error {
		reader, err := c.bucket.NewReader(ctx, key, nil)
		if err != nil {
			return err
		}
		defer reader.Close()
		data, err = objectstore.ReadWithProgress(ctx, reader, reader.Size())
		return err
	})
	return data, err
}

func (c *cloudBucket) CheckExistence(ctx context.Context, key string) error {
	return c.accessObject(key, func() error {
		_, err := c.bucket.Attributes(ctx, key)
		return err
	})
}

func (c *cloudBucket) Create(ctx context.Context, key string, data []byte) error {
	return c.writeObject(ctx, key, data, true)
}

func (c *cloudBucket) Put(ctx context.Context, key string, data []byte) error {
	return c.writeObject(ctx, key, data, false)
}

func (c *cloudBucket) writeObject(ctx context.Context, key string, data []byte, ifAbsent bool) error {
	return c.accessObject(key, func() error {
		for delay := minConflictDelay; ; delay *= 2 {
			err := c.bucket.WriteAll(ctx, key, data, c.newWriterOptions(len(data), ifAbsent))
			if !isConcurrentWrite(err) || delay > maxConflictDelay {
				return err
			}
			select {
			case <-ctx.Done():
				return err
			case <-time.After(delay/2 + rand.N(delay/2)):
			}
		}
	})
}

func (c *cloudBucket) Delete(ctx context.Context, key string) error {
	if err := c.accessObject(key, func() error { return c.bucket.Delete(ctx, key) }); !errors.Is(err, objectstore.ErrNotFound) {
		return err
	}
	return nil
}

func (c *cloudBucket) List(ctx context.Context, prefix string) iter.Seq2[objectstore.Object, error] {
	return func(yield func(objectstore.Object, error) bool) {
		if err := objectstore.CheckPrefix(prefix); err != nil {
			yield(objectstore.Object{}, err)
			return
		}
		for listing := c.bucket.List(&blob.ListOptions{Prefix: prefix}); ; {
			object, err := listing.Next(ctx)
			if err != nil {
				if err != io.EOF { //nolint:errorlint // A wrapped io.EOF is a broken connection, not the listing's end.
					yield(objectstore.Object{}, err)
				}
				return
			}
			if !yield(objectstore.Object{Key: object.Key, Size: object.Size, ModTime: object.ModTime}, nil) {
				return
			}
		}
	}
}

func (c *cloudBucket) CheckSpace(context.Context, int64) error { return nil }

func (c *cloudBucket) Close() error { return c.bucket.Close() }
