package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/caldera-inference/tandem/internal/member/processors"
)

const (
	// stagingDirectory holds the files that are being written. Removing one only makes its writer start again.
	stagingDirectory = ".staging"
	// maxDirectoryCalls bounds the threads that a stalled disk can block.
	maxDirectoryCalls = 64
	// syncProcessorCount further processors keep the calls of fsync from delaying tokens. See journal/store-chain.md.
	syncProcessorCount = 16
)

// Directory is a Bucket with a file for each object. Any number of processes may share it.
//
// An object is written and synced under a temporary name, and then linked to its key. link(2) is the put-if-absent.
type Directory struct {
	root  string
	calls *semaphore.Weighted
	// identityKey and identity are the arguments of RequireIdentity.
	identityKey string
	identity    []byte
}

// OpenDirectory returns the bucket in the directory root, which it creates if necessary.
func OpenDirectory(root string) (*Directory, error) {
	if err := createDurableDirectory(filepath.Join(root, stagingDirectory)); err != nil {
		return nil, err
	}
	d, err := OpenExistingDirectory(root)
	if err != nil {
		return nil, err
	}
	return d, d.removeStagedFiles("")
}

// OpenExistingDirectory returns the bucket that OpenDirectory has created in root. It changes nothing.
func OpenExistingDirectory(root string) (*Directory, error) {
	d := &Directory{root: root, calls: semaphore.NewWeighted(maxDirectoryCalls)}
	if err := d.checkMounted(); err != nil {
		return nil, err
	}
	return d, nil
}

func createDurableDirectory(directory string) error {
	if _, err := os.Stat(directory); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(directory)
	if err := createDurableDirectory(parent); err != nil {
		return err
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	return syncDirectory(parent)
}

func (d *Directory) getPath(key string) string { return filepath.Join(d.root, key) }

// runCall returns the result of call, or the error of ctx if that ends first. call then continues.
func runCall[Result any](ctx context.Context, d *Directory, call func() (Result, error)) (result Result, err error) {
	if err := d.calls.Acquire(ctx, 1); err != nil {
		return result, err
	}
	var callResult Result
	finished := make(chan error, 1)
	go func() {
		defer d.calls.Release(1)
		err := d.checkIdentity()
		if err == nil {
			callResult, err = call()
			err = cmp.Or(d.checkIdentity(), err)
		}
		finished <- err
	}()
	select {
	case err := <-finished:
		return callResult, err
	case <-ctx.Done():
		return result, ctx.Err()
	}
}

// runChange is runCall for a change of the object with key.
func (d *Directory) runChange(ctx context.Context, key string, change func() error) error {
	if err := CheckKey(key); err != nil {
		return err
	}
	processors.ReserveBlocking(syncProcessorCount)
	_, err := runCall(ctx, d, func() (struct{}, error) { return struct{}{}, change() })
	return err
}

// RequireIdentity makes each later call fail unless the object with key has the content identity. Another store may appear
// at the same path, such as beneath a volume that was unmounted. It must precede any concurrent use of d.
func (d *Directory) RequireIdentity(key string, identity []byte) {
	d.identityKey, d.identity = key, identity
}

func (d *Directory) checkIdentity() error {
	if d.identityKey == "" {
		return nil
	}
	actual, err := os.ReadFile(d.getPath(d.identityKey))
	if err != nil || !bytes.Equal(actual, d.identity) {
		return fmt.Errorf("%s no longer has the store with identity %s: it has %q (%v)", d.root, d.identity, actual, err) //nolint:errorlint // It must not match fs.ErrNotExist.
	}
	return nil
}

// checkMounted tells an absent object from an absent store, such as a volume that is not mounted.
func (d *Directory) checkMounted() error {
	if _, err := os.Stat(d.getPath(stagingDirectory)); err != nil {
		return fmt.Errorf("%s is not the directory of a store: %w", d.root, err)
	}
	return nil
}

// Get implements Bucket.
func (d *Directory) Get(ctx context.Context, key string) ([]byte, error) {
	return d.readFile(ctx, key, func(file *os.File) ([]byte, error) {
		info, err := file.Stat()
		if err != nil {
			return nil, err
		}
		return ReadWithProgress(ctx, file, info.Size())
	})
}

// CheckExistence implements Bucket.
func (d *Directory) CheckExistence(ctx context.Context, key string) error {
	_, err := d.readFile(ctx, key, func(*os.File) ([]byte, error) { return nil, nil })
	return err
}

func (d *Directory) readFile(ctx context.Context, key string, read func(*os.File) ([]byte, error)) ([]byte, error) {
	if err := CheckKey(key); err != nil {
		return nil, err
	}
	return runCall(ctx, d, func() ([]byte, error) {
		file, err := os.Open(d.getPath(key))
		if errors.Is(err, fs.ErrNotExist) {
			return nil, cmp.Or(d.checkMounted(), ErrNotFound)
		}
		if err != nil {
			return nil, err
		}
		defer file.Close()
		return read(file)
	})
}

// Create implements Bucket.
func (d *Directory) Create(ctx context.Context, key string, data []byte) error {
	return d.runChange(ctx, key, func() error { return d.writeObject(ctx, key, data, os.Link) })
}

// Put implements Bucket. Empty data replaces deleted text, so Put then removes the staged files for the directory of key too.
func (d *Directory) Put(ctx context.Context, key string, data []byte) error {
	return d.runChange(ctx, key, func() error {
		if len(data) == 0 {
			if err := d.removeStagedFiles(getStagingPrefix(key)); err != nil {
				return err
			}
		}
		return d.writeObject(ctx, key, data, os.Rename)
	})
}

func (d *Directory) writeObject(ctx context.Context, key string, data []byte, publish func(stagedPath, objectPath string) error) error {
	for ctx.Err() == nil {
		stagedPath, err := d.stageFile(key, data)
		if err != nil {
			return err
		}
		if err = publish(stagedPath, d.getPath(key)); errors.Is(err, fs.ErrNotExist) {
			if err = os.MkdirAll(d.getPath(path.Dir(key)), 0o700); err == nil {
				err = publish(stagedPath, d.getPath(key))
			} else if errors.Is(err, fs.ErrExist) {
				err = fs.ErrNotExist // MkdirAll has raced with the directory's creation and removal.
			}
		}
		_ = os.Remove(stagedPath) // It may be gone already, and otherwise removeStagedFiles gets it.
		switch {
		case errors.Is(err, fs.ErrNotExist): // A concurrent Put or Delete has removed the staged file or the empty directory.
		case errors.Is(err, fs.ErrExist):
			// The caller may rely on that object, whose writer may have crashed before it synced the name.
			if err := d.syncAncestors(key); err != nil {
				return err
			}
			return ErrExists
		case err != nil:
			return err
		default:
			return d.syncAncestors(key)
		}
	}
	return ctx.Err()
}

// getStagingPrefix starts the name of each staged file for the directory of key, unless the file is empty.
func getStagingPrefix(key string) string {
	return fmt.Sprintf("%016x-", xxh3.HashString(path.Dir(key)))
}

func (d *Directory) stageFile(key string, data []byte) (stagedPath string, err error) {
	namePrefix := getStagingPrefix(key)
	if len(data) == 0 {
		namePrefix = "empty-" // The concurrent calls of Put in one purge must not remove each other's files.
	}
	file, err := os.CreateTemp(d.getPath(stagingDirectory), namePrefix)
	if err != nil {
		return "", err
	}
	if _, err = file.Write(data); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return "", errors.Join(err, os.Remove(file.Name()))
	}
	return file.Name(), nil
}

// removeStagedFiles removes those whose names start with namePrefix. A killed writer leaves one, with a client's text.
func (d *Directory) removeStagedFiles(namePrefix string) error {
	entries, err := os.ReadDir(d.getPath(stagingDirectory))
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), namePrefix) {
			err = errors.Join(err, ignoreAbsence(os.Remove(filepath.Join(d.root, stagingDirectory, entry.Name()))))
		}
	}
	return err
}

// syncAncestors syncs each directory from that of key to the root, because any of them may be new. Concurrent calls of
// fsync share one commit of the file system's journal.
func (d *Directory) syncAncestors(key string) error {
	var group errgroup.Group
	for key != "." {
		key = path.Dir(key)
		directory := d.getPath(key)
		group.Go(func() error { return ignoreAbsence(syncDirectory(directory)) })
	}
	return group.Wait()
}

func syncDirectory(directory string) error {
	file, err := os.Open(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func ignoreAbsence(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// Delete implements Bucket. It also removes the directories that it empties.
func (d *Directory) Delete(ctx context.Context, key string) error {
	return d.runChange(ctx, key, func() error {
		if err := errors.Join(d.removeStagedFiles(getStagingPrefix(key)), ignoreAbsence(os.Remove(d.getPath(key)))); err != nil {
			return err
		}
		directory := path.Dir(key)
		for directory != "." && syscall.Rmdir(d.getPath(directory)) == nil {
			directory = path.Dir(directory)
		}
		return d.syncAncestors(key)
	})
}

// List implements Bucket.
func (d *Directory) List(ctx context.Context, prefix string) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		if err := CheckPrefix(prefix); err != nil {
			yield(Object{}, err)
			return
		}
		d.walkDirectory(ctx, prefix, yield)
	}
}

// walkDirectory yields the objects below prefix, and reports whether the listing continues.
func (d *Directory) walkDirectory(ctx context.Context, prefix string, yield func(Object, error) bool) bool {
	children, err := runCall(ctx, d, func() ([]Object, error) { return d.listChildren(prefix) })
	if err != nil {
		yield(Object{}, err)
		return false
	}
	for _, child := range children {
		if strings.HasSuffix(child.Key, "/") {
			if !d.walkDirectory(ctx, child.Key, yield) {
				return false
			}
		} else if !yield(child, nil) {
			return false
		}
	}
	return true
}

// listChildren returns the files and directories in prefix, sorted. The key of a directory ends with "/".
func (d *Directory) listChildren(prefix string) ([]Object, error) {
	entries, err := os.ReadDir(d.getPath(prefix))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, d.checkMounted()
	}
	if err != nil {
		return nil, err
	}
	children := make([]Object, 0, len(entries))
	for _, entry := range entries {
		if CheckKey(entry.Name()) != nil {
			continue // Such as stagingDirectory or lost+found
		}
		if entry.IsDir() {
			children = append(children, Object{Key: prefix + entry.Name() + "/"})
		} else if info, err := entry.Info(); err == nil {
			children = append(children, Object{Key: prefix + entry.Name(), Size: info.Size(), ModTime: info.ModTime()})
		} else if errors.Is(err, fs.ErrNotExist) {
			return d.listChildren(prefix) // The objects that have replaced it may not be among entries.
		} else {
			return nil, err
		}
	}
	slices.SortFunc(children, func(a, b Object) int { return strings.Compare(a.Key, b.Key) })
	return children, nil
}

// Close implements Bucket.
func (d *Directory) Close() error { return nil }
