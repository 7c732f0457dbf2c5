// Package backend opens an objectstore.Bucket by its URL. It is a package of its own, so that only the commands link
// the clouds' SDKs.
package backend

import (
	"context"
	"fmt"
	"net/url"
	"strings"

	"github.com/caldera-inference/tandem/internal/store/objectstore"
)

// Open returns the bucket at location: a directory's path, or a URL with the scheme file, s3, gs or azblob. The path of
// a cloud's URL is a prefix of all keys, and its parameters are those of gocloud.dev/blob.
func Open(ctx context.Context, location string) (objectstore.Bucket, error) {
	if !strings.Contains(location, "://") {
		return objectstore.OpenDirectory(location)
	}
	parsed, err := url.Parse(location)
	if err != nil {
		return nil, err
	}
	if parsed.Scheme == "file" {
		if (parsed.Host != "" && parsed.Host != "localhost") || parsed.Path == "" || parsed.RawQuery != "" || parsed.Fragment != "" {
			return nil, fmt.Errorf("a file URL must have three slashes and only an absolute path, as in file:///var/lib/tandem")
		}
		return objectstore.OpenDirectory(parsed.Path)
	}
	classifyError, isKnown := errorClassifiers[parsed.Scheme]
	if !isKnown {
		return nil, fmt.Errorf("the scheme must be file, s3, gs or azblob, got %q", parsed.Scheme)
	}
	return openCloudBucket(ctx, parsed, classifyError)
}
