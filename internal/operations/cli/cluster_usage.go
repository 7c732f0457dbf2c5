package cli

import (
	"context"
	"os"
	"path"
	"path/filepath"
	"time"

	"github.com/caldera-inference/tandem/internal/member/usage"
	"github.com/caldera-inference/tandem/internal/store/objectstore/backend"
)

// localStoreName is that of the default store in the directory of a local cluster.
const localStoreName = "store"

// preserveUsageTimeout limits how long the store can delay the start or the stop of a local cluster.
const preserveUsageTimeout = 10 * time.Second

// preserveUsage copies the usage records in the logs of a local cluster to a file beside them, and to store unless that
// is empty. The nodes are killed before their last upload, and the next start replaces their logs. A repetition
// overwrites the same file and object.
func preserveUsage(directory, store string) error {
	entries, _ := os.ReadDir(directory) // It does not exist before the first start.
	var period usage.Period
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != ".log" {
			continue
		}
		log, err := os.Open(filepath.Join(directory, entry.Name()))
		if err != nil {
			return err
		}
		_, err = period.ReadLog(log)
		log.Close()
		if err != nil {
			return err
		}
	}
	key, data := period.EncodeArchive()
	if data == nil {
		return nil
	}
	if err := os.WriteFile(filepath.Join(directory, "usage-"+path.Base(path.Dir(key))+"-"+path.Base(key)), data, 0o600); err != nil || store == "" {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), preserveUsageTimeout)
	defer cancel()
	bucket, err := backend.OpenExisting(ctx, store)
	if err != nil {
		return err
	}
	defer bucket.Close()
	return bucket.Put(ctx, key, data)
}
