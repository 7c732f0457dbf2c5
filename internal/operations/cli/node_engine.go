package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/spf13/pflag"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/engine/remote"
	"github.com/caldera-inference/tandem/internal/llama/tuning"
	"github.com/caldera-inference/tandem/internal/operations/cli/flags"
	"github.com/caldera-inference/tandem/internal/upstream"
	"github.com/caldera-inference/tandem/nodecmd"
)

// llamaProgram is the engine process of --model. It receives that flag and every flag
// that starts with llamaFlagPrefix.
const llamaProgram, llamaFlagPrefix = "tandem-llama", "llama-"

// engineSettings holds the flags that choose a node's engine.
type engineSettings struct {
	set         *pflag.FlagSet
	command     string
	upstream    upstream.Config
	fake        fake.Config
	blockSize   flags.Size
	stateSize   flags.Size
	stagingSize flags.Size
}

func addEngineFlags(set *pflag.FlagSet) *engineSettings {
	s := &engineSettings{set: set, blockSize: fake.DefaultBlockSize, stateSize: fake.DefaultRecurrentSize, stagingSize: remote.DefaultStagingSize}
	addLlamaFlags(set)
	addEngineCommandFlag(set, &s.command)
	addUpstreamFlags(set, &s.upstream)
	set.Var(&s.stagingSize, "engine-staging-size", "shared memory through which blocks pass to and from an engine process")
	set.Var(&s.blockSize, "block-size", "bytes in a block of the fake engine; a multiple of 16")
	set.StringVar((*string)(&s.fake.Layout), "fake-layout", string(fake.LayoutFull), "cache of the fake engine: full, or hybrid to add a window and recurrent state")
	set.Var(&s.stateSize, "fake-state-size", "bytes of recurrent state with --fake-layout hybrid; a multiple of 16")
	set.Float64Var(&s.fake.PrefillRate, "prefill-rate", fake.DefaultPrefillRate, "known tokens a second that a node's fake engine turns into blocks")
	set.IntVar(&s.fake.TokensPerStep, "tokens-per-step", 1, "tokens that the fake engine emits at once, as with a drafter, at the same mean rate")
	set.BoolVar(&s.fake.InstantPrompts, "instant-prompts", false, "exempt prompts and turn inputs, but not rebuilds, from --prefill-rate")
	return s
}

func addEngineCommandFlag(set *pflag.FlagSet, command *string) {
	set.StringVar(command, "engine-command", "", "shell `command` that starts an engine process, in place of the fake engine")
}

func addLlamaFlags(set *pflag.FlagSet) {
	set.Var(new(flags.Path), "model", "GGUF model to serve with "+llamaProgram+", in place of the fake engine")
	set.Var(new(flags.Path), "llama-library", "`directory` of llama.cpp's shared libraries (default: llama/lib beside "+llamaProgram+", or those of the llama-server on PATH)")
	new(tuning.Options).AddFlags(set)
}

// formatLlamaArguments returns the flags of addLlamaFlags that are set.
func formatLlamaArguments(set *pflag.FlagSet) (arguments []string) {
	set.Visit(func(flag *pflag.Flag) {
		if flag.Name == "model" || strings.HasPrefix(flag.Name, llamaFlagPrefix) {
			arguments = append(arguments, "--"+flag.Name+"="+flag.Value.String())
		}
	})
	return arguments
}

func (s *engineSettings) startEngine(ctx context.Context) (engine.Engine, error) {
	hasModel := s.set.Lookup("model").Value.String() != ""
	switch {
	case hasModel && s.command != "":
		return nil, errors.New("--model and --engine-command each choose the engine; pass only one")
	case len(listUpstreams(s.set)) > 0 && (hasModel || s.command != ""):
		return nil, errors.New("--upstream chooses the engine, so it excludes --model and --engine-command")
	case len(listUpstreams(s.set)) > 0:
		return s.openUpstream(ctx)
	case hasModel:
		return s.startLlama(ctx, formatLlamaArguments(s.set))
	case s.command != "":
		// exec makes the engine the node's own child, and env permits NAME=VALUE prefixes.
		return remote.Start(ctx, remote.Config{
			Command: []string{"/bin/sh", "-c", "exec env " + s.command}, StagingSize: int64(s.stagingSize), BlockMemorySize: nodecmd.GetBlockMemorySize(s.set),
		})
	default:
		s.fake.BlockSize, s.fake.RecurrentSize = int(s.blockSize), int(s.stateSize)
		return fake.New(s.fake)
	}
}

func (s *engineSettings) startLlama(ctx context.Context, arguments []string) (engine.Engine, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	program, err := exec.LookPath(filepath.Join(filepath.Dir(executable), llamaProgram))
	if err != nil {
		program, err = exec.LookPath(llamaProgram)
	}
	if err != nil {
		return nil, fmt.Errorf(`--model needs the program %s in %s or on PATH; "go build ./cmd/%[1]s" builds it`, llamaProgram, filepath.Dir(executable))
	}
	return remote.Start(ctx, remote.Config{
		Command:     append([]string{program}, arguments...),
		StagingSize: int64(s.stagingSize),
		// Huge pages shorten both a restore and the exit of a crashed process.
		DefaultEnvironment: []string{"GLIBC_TUNABLES=glibc.malloc.hugetlb=1"},
	})
}
