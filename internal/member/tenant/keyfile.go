package tenant

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"sync/atomic"
	"time"
)

const pollInterval = 500 * time.Millisecond

// KeyFile holds the keys of the valid lines of a file. It is safe for concurrent use.
type KeyFile struct {
	path   string
	logger *slog.Logger
	keys   atomic.Pointer[Keys]
	// reloadError holds the result of GetError.
	reloadError atomic.Value

	// lastRead and lastApplied belong to the goroutine that runs Watch.
	lastRead, lastApplied fileVersion
}

// fileVersion is the comparable result of reading the file.
type fileVersion struct {
	content   string
	readError string
}

// LoadKeyFile reads the file at path, which must hold at least one key.
func LoadKeyFile(path string, logger *slog.Logger) (*KeyFile, error) {
	file := &KeyFile{path: path, logger: logger}
	file.lastRead = file.readVersion()
	file.lastApplied = file.lastRead
	keys, err := file.parseVersion(file.lastApplied)
	if err != nil {
		return nil, err
	}
	if len(keys.tenants) == 0 {
		return nil, fmt.Errorf("API key file %s has no keys: add the line that 'tandem keygen TENANT' prints", path)
	}
	file.keys.Store(keys)
	return file, nil
}

// FindTenant returns the tenant that apiKey belongs to.
func (f *KeyFile) FindTenant(apiKey string) (Tenant, bool) { return f.keys.Load().FindTenant(apiKey) }

// GetKeys returns the current keys, which a reload replaces. It returns nil for a nil KeyFile.
func (f *KeyFile) GetKeys() *Keys {
	if f == nil {
		return nil
	}
	return f.keys.Load()
}

// GetError returns the reason why the file is not applied in full, or "". It holds no key.
func (f *KeyFile) GetError() string {
	message, _ := f.reloadError.Load().(string)
	return message
}

// Watch reloads the file whenever its content changes, until ctx ends.
func (f *KeyFile) Watch(ctx context.Context) {
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			f.pollFile()
		}
	}
}

// pollFile applies a new version once two consecutive polls have read it, so a
// file that is being overwritten revokes nothing.
func (f *KeyFile) pollFile() {
	previous := f.lastRead
	f.lastRead = f.readVersion()
	if f.lastRead != previous || f.lastRead == f.lastApplied {
		return
	}
	f.lastApplied = f.lastRead
	keys, err := f.parseVersion(f.lastRead)
	if keys != nil && err != nil {
		// An invalid line must not keep a removed key valid, revoke its own key, or lift a quota.
		keys.inheritKeys(f.keys.Load())
		keys.inheritQuotas(f.keys.Load())
	}
	switch {
	case keys == nil || err != nil && !keys.hasKeyLine && len(keys.tenants) == 0: // The content is no key file.
		f.reloadError.Store(fmt.Sprintf("%v; the previous keys stay valid", err))
		f.logger.Error("API keys not reloaded", "error", f.GetError())
		return
	case err != nil:
		f.reloadError.Store(fmt.Sprintf("%v; only the valid lines apply", err))
		f.logger.Error("API key file has invalid lines", "error", f.GetError())
	default:
		f.reloadError.Store("")
	}
	f.keys.Store(keys)
	f.logger.Info("API keys reloaded", "path", f.path, "key_count", len(keys.tenants))
}

func (f *KeyFile) readVersion() fileVersion {
	content, err := os.ReadFile(f.path)
	if err != nil {
		return fileVersion{readError: err.Error()}
	}
	return fileVersion{content: string(content)}
}

// parseVersion returns nil keys only if the file could not be read.
func (f *KeyFile) parseVersion(version fileVersion) (*Keys, error) {
	if version.readError != "" {
		return nil, fmt.Errorf("read API key file: %s", version.readError)
	}
	keys, err := ParseKeys([]byte(version.content))
	if err != nil {
		return keys, fmt.Errorf("API key file %s: %w", f.path, err)
	}
	return keys, nil
}
