package llama

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/spf13/pflag"

	"github.com/caldera-inference/tandem/internal/llama/llamacpp"
	"github.com/caldera-inference/tandem/internal/llama/tuning"
)

// The bounds of Config's defaults.
const (
	maxDefaultContextTokens = 16384
	defaultCacheSize        = 2 << 30
	minDefaultSlotCount     = 4
	maxDefaultSlotCount     = 16
)

// Config is the argument of Open. Only ModelPath is required.
type Config struct {
	ModelPath string
	// LibraryDirectory has llama.cpp's shared libraries.
	LibraryDirectory string
	tuning.Options
}

func (c Config) validate() error {
	if c.ModelPath == "" {
		return errors.New(`--model must name a GGUF file; "tandem node --model FILE" starts this program`)
	}
	return c.Validate()
}

func (c Config) getContextOptions(trainedContextTokens, blockSize int) llamacpp.ContextOptions {
	slotTokens := cmp.Or(c.ContextTokens, min(trainedContextTokens, maxDefaultContextTokens))
	fittingSlotCount := defaultCacheSize / max(slotTokens*blockSize, 1)
	return llamacpp.ContextOptions{
		SlotTokens:  slotTokens,
		SlotCount:   cmp.Or(c.SlotCount, min(max(fittingSlotCount, minDefaultSlotCount), maxDefaultSlotCount)),
		ThreadCount: cmp.Or(c.ThreadCount, tuning.GetDefaultThreadCount(1)),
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

// AddAllFlags binds c to the flags that a node passes to its engine process.
func (c *Config) AddAllFlags(set *pflag.FlagSet) {
	set.StringVar(&c.ModelPath, "model", "", "GGUF file to serve")
	set.StringVar(&c.LibraryDirectory, "llama-library", "", "directory of llama.cpp's shared libraries")
	c.AddFlags(set)
}
