package llama

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/engine/enginetest"
	"github.com/caldera-inference/tandem/internal/llama/llamacpp"
	"github.com/caldera-inference/tandem/internal/llama/llamatest"
	"github.com/caldera-inference/tandem/internal/llama/tuning"
)

func openEngine(t testing.TB, modelPath string, options tuning.Options) *Engine {
	t.Helper()
	opened, err := Open(Config{ModelPath: modelPath, LibraryDirectory: llamatest.GetInstalledPath(t, "lib"), Options: options})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(opened.Close)
	return opened
}

// quantizeModel returns the path of the random model with weights of typeName.
func quantizeModel(t *testing.T, typeName string, options ...string) string {
	path := filepath.Join(t.TempDir(), typeName+".gguf")
	arguments := slices.Concat(options, []string{"--allow-requantize", llamatest.GetModelPath(t, llamatest.RandomModel), path, typeName, "1"})
	if output, err := exec.Command(llamatest.GetInstalledPath(t, "bin/llama-quantize"), arguments...).CombinedOutput(); err != nil {
		t.Fatalf("llama-quantize: %v\n%s", err, output)
	}
	return path
}

func TestConformance(t *testing.T) {
	for _, typeName := range []string{"Q8_0", "Q4_0", "Q4_K_M", "Q5_K_M", "Q6_K"} {
		t.Run(typeName, func(t *testing.T) {
			path := quantizeModel(t, typeName)
			threadCount := 0
			enginetest.Run(t, func(t *testing.T) engine.Engine {
				threadCount++
				return openEngine(t, path, tuning.Options{ThreadCount: threadCount})
			})
		})
	}
}

func TestDefaultKernelsFailConformance(t *testing.T) {
	subject := openEngine(t, llamatest.GetModelPath(t, llamatest.RandomModel), tuning.Options{ThreadCount: 2, IsInexact: true})
	subject.info.IsExact = true
	if err := enginetest.Check(t.Context(), subject, subject); !errors.Is(err, enginetest.ErrInexact) {
		t.Errorf("error is %v, expected %v", err, enginetest.ErrInexact)
	}
}

func TestUnsupportedSetupGetsAdvice(t *testing.T) {
	library := llamatest.GetInstalledPath(t, "lib")
	model := llamatest.GetModelPath(t, llamatest.RandomModel)
	otherLibrary := t.TempDir()
	if err := os.Symlink(filepath.Join(library, "libggml-base.so"), llamacpp.GetLibraryPath(otherLibrary)); err != nil {
		t.Fatal(err)
	}
	for expected, config := range map[string]Config{
		"F16 weights.*llama-quantize":          {ModelPath: quantizeModel(t, "F16"), LibraryDirectory: library},
		"unsupported model.*such as Llama":     {ModelPath: quantizeModel(t, "Q8_0", "--override-kv", "llama.attention.causal=bool:false"), LibraryDirectory: library},
		"invalid magic.*complete GGUF file":    {ModelPath: "engine_test.go", LibraryDirectory: library},
		"missing.gguf: no such file":           {ModelPath: "missing.gguf", LibraryDirectory: library},
		"does not exist.*llama.cpp=9222":       {ModelPath: model, LibraryDirectory: t.TempDir()},
		"unsupported version.*llama.cpp=9222":  {ModelPath: model, LibraryDirectory: otherLibrary},
		"--llama-slots is 1000.*from 2 to 256": {ModelPath: model, Options: tuning.Options{SlotCount: 1000}},
	} {
		if _, err := Open(config); err == nil || !regexp.MustCompile(expected).MatchString(err.Error()) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}

func TestOnlyForeignReasoningIsRefused(t *testing.T) {
	messages := []engine.Message{{Role: engine.RoleUser, Text: "Hello"}}
	inputs := []engine.Input{
		{Text: "Hello", IsRaw: true}, {Messages: messages}, {Messages: messages, Parameters: engine.Parameters{Tools: []engine.Tool{{Name: "f"}}}},
	}
	for markup, acceptedCount := range map[string]int{"[THINK]": 1, "tools [TOOL_CALLS]": 3, "tools <tool_call>": 3} {
		template := "{# " + markup + " #}{% for m in messages %}{{ m.content }}{% endfor %}"
		subject := openEngine(t, quantizeModel(t, "Q8_0", "--override-kv", "tokenizer.chat_template=str:"+template), tuning.Options{ThreadCount: 1})
		for index, input := range inputs {
			if _, err := subject.Render(t.Context(), input); index < acceptedCount && err != nil || index >= acceptedCount && !errors.Is(err, engine.ErrInvalidInput) {
				t.Errorf("with %s, input %d has the error %v, expected only the first %d to be accepted", markup, index, err, acceptedCount)
			}
		}
	}
}

func TestOverwrittenWeightsStopTheEngine(t *testing.T) {
	path := quantizeModel(t, "Q8_0")
	subject := openEngine(t, path, tuning.Options{ThreadCount: 1})
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	if _, err := file.WriteAt(make([]byte, 1000), 1<<20); err != nil {
		t.Fatal(err)
	}
	if err := enginetest.CheckExactness(t.Context(), subject, "Q8_0"); err == nil || !strings.Contains(err.Error(), "was modified") {
		t.Errorf("error is %v", err)
	}
}

func BenchmarkImport(b *testing.B) {
	const tokenCount = 8000
	subject := openEngine(b, llamatest.GetModelPath(b, llamatest.TrainedModel), tuning.Options{SlotCount: 2, ThreadCount: 4})
	size := subject.info.BlockSize
	// As with the engine protocol, each block has just been copied into the processor's cache.
	block := make([]byte, size)
	b.SetBytes(int64(tokenCount * size))
	for b.Loop() {
		if err := subject.context.Cache.ImportBlocks(0, tokenCount, func(int) []byte { return block }); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkRender(b *testing.B) {
	subject := openEngine(b, llamatest.GetModelPath(b, llamatest.TrainedModel), tuning.Options{SlotCount: 2})
	text := strings.Repeat("The build failed again, so read the log and try the next fix. ", 8)
	messages := slices.Repeat([]engine.Message{{Role: engine.RoleUser, Text: text}, {Role: engine.RoleAssistant, Text: text}}, 33)
	for b.Loop() {
		tokens, err := subject.Render(b.Context(), engine.Input{Messages: messages})
		if err != nil {
			b.Fatal(err)
		}
		b.ReportMetric(float64(len(tokens)), "tokens")
	}
}
