// Package llamacpp binds llama.cpp's shared libraries without cgo.
//
// It depends on details that llama.cpp changes between builds: the layout of its
// parameter structs, the names of the cache's tensors and the format of a saved
// sequence. Each is checked before it is used.
package llamacpp

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"runtime"
	"strings"
	"sync"

	"github.com/ebitengine/purego"
	"golang.org/x/sys/unix"
)

const (
	// SupportedBuild is the release of llama.cpp that this package was written for.
	SupportedBuild = "9222"
	// InstallAdvice tells a user how to get SupportedBuild.
	InstallAdvice = "install llama.cpp b" + SupportedBuild + ` with tools/llama/install, or with "micromamba create -p DIR -c conda-forge llama.cpp=` +
		SupportedBuild + `" and --llama-library DIR/lib`
	// ggmlVersion is the version of ggml in SupportedBuild. Packaged libraries do not
	// know their build number.
	ggmlVersion = "0.12.0"
)

// Library is a loaded llama.cpp. Its backends and logger are global to the process.
type Library struct {
	api       functions
	directory string
	isExact   bool

	mutex    sync.Mutex
	errorLog []string
}

// GetLibraryPath returns the path that llama.cpp's main library has in directory.
func GetLibraryPath(directory string) string {
	return filepath.Join(directory, "libllama"+getLibrarySuffix())
}

func getLibrarySuffix() string {
	if runtime.GOOS == "darwin" {
		return ".dylib"
	}
	return ".so"
}

// Load loads the libraries in directory. With isExact, models use only kernels whose
// results are independent of the batch and the thread count; see journal/llama-engine.md.
func Load(directory string, isExact bool) (*Library, error) {
	handle, err := purego.Dlopen(GetLibraryPath(directory), purego.RTLD_NOW)
	if err != nil {
		return nil, fmt.Errorf("load llama.cpp: %w; %s", err, InstallAdvice)
	}
	library := &Library{directory: directory, isExact: isExact}
	if err := library.api.bind(handle); err != nil {
		return nil, fmt.Errorf("the llama.cpp in %s is an unsupported version (%w); %s", directory, err, InstallAdvice)
	}
	library.api.SetLogger(purego.NewCallback(library.recordLog), 0)
	if library.api.FindBackend("CPU") == 0 {
		// Upstream's releases have one CPU backend for each instruction set.
		library.api.LoadBackends(directory)
	}
	library.api.InitBackends()
	// BLAS would take over the matrix products of batches with 32 tokens or more.
	if blas := library.api.FindBackend("BLAS"); isExact && blas != 0 {
		library.api.UnloadBackend(blas)
	}
	return library, nil
}

// bind resolves all functions, and checks that the library has the expected ABI.
func (f *functions) bind(handle uintptr) error {
	for field, value := range reflect.ValueOf(f).Elem().Fields() {
		symbol, err := purego.Dlsym(handle, field.Tag.Get("c"))
		if err != nil {
			return fmt.Errorf("it lacks %s", field.Tag.Get("c"))
		}
		purego.RegisterFunc(value.Addr().Interface(), symbol)
	}
	if version := f.GetVersion(); version != ggmlVersion {
		return fmt.Errorf("it has ggml %s, expected %s", version, ggmlVersion)
	}
	// Several builds share a ggml version. Spare has room for a larger struct.
	var getDefaults func() struct {
		Parameters contextParameters
		Spare      [32]uint64
	}
	purego.RegisterLibFunc(&getDefaults, handle, "llama_context_default_params")
	defaults := getDefaults().Parameters
	if defaults.FlashAttention != -1 || defaults.Type != 0 || defaults.KeyType != typeF16 || defaults.ValueType != typeF16 || !defaults.FullWindow {
		return errors.New("llama_context_params has another layout")
	}
	return nil
}

// DescribePlatform returns what changes logits besides the files of ListFiles: the
// instruction sets in use, an option of the quantized cache, and glibc's math library.
func (l *Library) DescribePlatform() string {
	description := l.api.GetSystemInfo() + os.Getenv("LLAMA_ATTN_ROT_DISABLE")
	symbol, err := purego.Dlsym(purego.RTLD_DEFAULT, "gnu_get_libc_version")
	if err != nil {
		return description
	}
	var getLibcVersion func() string
	purego.RegisterFunc(&getLibcVersion, symbol)
	return description + " glibc " + getLibcVersion()
}

// ListFiles returns the libraries whose code computes logits.
func (l *Library) ListFiles() ([]string, error) {
	backends, err := filepath.Glob(filepath.Join(l.directory, "libggml-cpu*"+getLibrarySuffix()))
	base := filepath.Join(l.directory, "libggml-base"+getLibrarySuffix())
	return append(backends, base, GetLibraryPath(l.directory)), err
}

func (l *Library) recordLog(level int32, text *byte, _ uintptr) {
	if level != logLevelError {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.errorLog = append(l.errorLog, strings.TrimSpace(unix.BytePtrToString(text)))
}

// takeErrorLog returns the errors that llama.cpp has logged since the last call.
func (l *Library) takeErrorLog() string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	text := strings.Join(l.errorLog, "; ")
	l.errorLog = nil
	return text
}
