package backend

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/caldera-inference/tandem/internal/store/objectstore"
)

func TestOtherStoreAtTheSamePathIsAnOutage(t *testing.T) {
	ctx, root := t.Context(), filepath.Join(t.TempDir(), "store")
	requireSuccess := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	bucket, _, err := Open(ctx, root)
	requireSuccess(err)
	requireSuccess(bucket.Create(ctx, "a/1", []byte("text")))
	requireSuccess(os.Rename(root, root+"-unmounted"))

	errInUse := errors.New("in use")
	if _, _, err := OpenChecked(ctx, root, func() error { return errInUse }); !errors.Is(err, errInUse) || hasIdentity(root) {
		t.Fatalf("OpenChecked returns %v, expected a refusal and no new store", err)
	}
	_, _, err = Open(ctx, root)
	requireSuccess(err)
	_, getError := bucket.Get(ctx, "a/1")
	var listError error
	for _, err := range bucket.List(ctx, "a/") {
		listError = err
	}
	for index, err := range []error{getError, listError, bucket.Create(ctx, "a/2", nil)} {
		if err == nil || errors.Is(err, objectstore.ErrNotFound) {
			t.Errorf("call %d returns %v, expected an outage", index, err)
		}
	}

	requireSuccess(errors.Join(os.RemoveAll(root), os.Rename(root+"-unmounted", root)))
	_, err = bucket.Get(ctx, "a/1")
	requireSuccess(err)
}
