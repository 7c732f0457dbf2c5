package llama

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"

	"github.com/caldera-inference/tandem/internal/llama/llamacpp"
)

// The bounds of Config's defaults.
const (
	maxDefaultContextTokens = 16384
	defaultCacheSize        = 2 << 30
	minDefaultSlotCount     = 4
	maxDefaultSlotCount     = 16
	maxDefaultThreadCount   = 8
)

const (
	minContextTokens = 256
	maxContextTokens = 1 << 20
	// maxThreadCount is GGML_MAX_N_THREADS.
	maxThreadCount = 512
)

// Config is the argument of Open. Only ModelPath is required.
type Config struct {
	ModelPath string
	// LibraryDirectory has llama.cpp's shared libraries.
	LibraryDirectory string
	// SlotCount is the number of sequences, and ContextTokens the capacity of each.
	// Neither they nor ThreadCount change the output of an exact engine.
	SlotCount, ContextTokens int
	ThreadCount              int
	// IsInexact selects llama.cpp's default kernels, which prefill faster and accept
	// F16 weights. It is off because a stream then continues differently after a
	// failover. Turn it on if no client compares runs. See journal/llama-engine.md.
	IsInexact bool
}

func (c Config) validate() error {
	for _, limit := range []struct {
		flag             string
		value, low, high int
	}{
		{"--llama-slots", c.SlotCount, 2, llamacpp.MaxSlots},
		{"--llama-context", c.ContextTokens, minContextTokens, maxContextTokens},
		{"--llama-threads", c.ThreadCount, 1, maxThreadCount},
	} {
		if limit.value != 0 && (limit.value < limit.low || limit.value > limit.high) {
			return fmt.Errorf("%s is %d, but must be from %d to %d", limit.flag, limit.value, limit.low, limit.high)
		}
	}
	if c.ModelPath == "" {
		return errors.New("--model must name a GGUF file")
	}
	return nil
}

func (c Config) getContextOptions(trainedContextTokens, blockSize int) llamacpp.ContextOptions {
	slotTokens := cmp.Or(c.ContextTokens, min(trainedContextTokens, maxDefaultContextTokens))
	fittingSlotCount := defaultCacheSize / max(slotTokens*blockSize, 1)
	return llamacpp.ContextOptions{
		SlotTokens: slotTokens,
		SlotCount:  cmp.Or(c.SlotCount, min(max(fittingSlotCount, minDefaultSlotCount), maxDefaultSlotCount)),
		// The threads wait for each other after every operation, so each needs a core.
		ThreadCount: cmp.Or(c.ThreadCount, min(max(runtime.GOMAXPROCS(0)/2, 1), maxDefaultThreadCount)),
	}
}

// findLibraryDirectory looks where tools/llama/install puts the libraries, and then
// around the llama-server on PATH.
func (c Config) findLibraryDirectory() (string, error) {
	candidates := []string{c.LibraryDirectory, filepath.Join(c.LibraryDirectory, "lib")}
	problem := llamacpp.GetLibraryPath(c.LibraryDirectory) + " does not exist"
	if c.LibraryDirectory == "" {
		candidates = listDefaultDirectories()
		problem = "llama.cpp's libraries were not found"
	}
	for _, directory := range candidates {
		if _, err := os.Stat(llamacpp.GetLibraryPath(directory)); err == nil {
			return filepath.Abs(directory)
		}
	}
	return "", fmt.Errorf("%s; %s", problem, llamacpp.InstallAdvice)
}

func listDefaultDirectories() []string {
	var directories []string
	if program, err := os.Executable(); err == nil {
		directories = append(directories, filepath.Join(program, "../llama/lib"))
	}
	if server, err := exec.LookPath("llama-server"); err == nil {
		directories = append(directories, filepath.Join(server, "../../lib"), filepath.Dir(server))
	}
	return directories
}
