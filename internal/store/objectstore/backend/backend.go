// Package backend opens an objectstore.Bucket by its URL. It is a package of its own, so that only the commands link
// the clouds' SDKs.
package backend

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"strings"

	"github.com/caldera-inference/tandem/internal/store/objectstore"
)

// identityKey names the object with a directory's random ID.
const identityKey = "identity"

// Open returns the bucket at location: a directory's path, or a URL with the scheme file, s3, gs or azblob. The path of
// a cloud's URL is a prefix of all keys, and its parameters are those of gocloud.dev/blob. name is equal for all
// locations of one store.
func Open(ctx context.Context, location string) (bucket objectstore.Bucket, name string, err error) {
	return OpenChecked(ctx, location, func() error { return nil })
}

// OpenChecked is Open, but creates a store in a directory that has none only if checkCreation succeeds.
func OpenChecked(ctx context.Context, location string, checkCreation func() error) (bucket objectstore.Bucket, name string, err error) {
	return openLocation(ctx, location, func(ctx context.Context, root string) (objectstore.Bucket, string, error) {
		if !hasIdentity(root) {
			// Another member may have created the store meanwhile, and be the cause of the refusal.
			if err := checkCreation(); err != nil && !hasIdentity(root) {
				return nil, "", fmt.Errorf("the directory has no store: %w", err)
			}
		}
		return openDirectory(ctx, root)
	})
}

func hasIdentity(root string) bool {
	_, err := os.Stat(filepath.Join(root, identityKey))
	return err == nil
}

// OpenExisting is Open for a reader. It creates no directory.
func OpenExisting(ctx context.Context, location string) (objectstore.Bucket, error) {
	bucket, _, err := openLocation(ctx, location, func(_ context.Context, root string) (objectstore.Bucket, string, error) {
		directory, err := objectstore.OpenExistingDirectory(root)
		return directory, "", err
	})
	return bucket, err
}

type directoryOpener func(ctx context.Context, root string) (bucket objectstore.Bucket, name string, err error)

func openLocation(ctx context.Context, location string, openDirectory directoryOpener) (bucket objectstore.Bucket, name string, err error) {
	if !strings.Contains(location, "://") {
		return openDirectory(ctx, location)
	}
	parsed, err := url.Parse(location)
	if err != nil {
		return nil, "", err
	}
	if parsed.Scheme == "file" {
		if (parsed.Host != "" && parsed.Host != "localhost") || parsed.Path == "" || parsed.RawQuery != "" || parsed.Fragment != "" {
			return nil, "", errors.New("a file URL must have three slashes and only an absolute path, as in file:///var/lib/tandem")
		}
		return openDirectory(ctx, parsed.Path)
	}
	classifyError, isKnown := errorClassifiers[parsed.Scheme]
	if !isKnown {
		return nil, "", fmt.Errorf("the scheme must be file, s3, gs or azblob, got %q", parsed.Scheme)
	}
	return openCloudBucket(ctx, parsed, classifyError)
}

// openDirectory names the directory by its content, because two machines may have different ones at the same path.
func openDirectory(ctx context.Context, root string) (objectstore.Bucket, string, error) {
	bucket, err := objectstore.OpenDirectory(root)
	if err != nil {
		return nil, "", err
	}
	if !hasIdentity(root) { // A full volume refuses even a write that would find the key taken.
		if err := bucket.Create(ctx, identityKey, []byte(rand.Text())); err != nil && !errors.Is(err, objectstore.ErrExists) {
			return nil, "", err
		}
	}
	identity, err := bucket.Get(ctx, identityKey)
	bucket.RequireIdentity(identityKey, identity)
	return bucket, fmt.Sprintf("directory %.26s", identity), err
}
