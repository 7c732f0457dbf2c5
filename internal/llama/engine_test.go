package llama

import (
	"testing"

	"github.com/caldera-inference/tandem/internal/llama/llamatest"
)

func openEngine(t testing.TB, model string, config Config) *Engine {
	t.Helper()
	config.ModelPath = llamatest.GetModelPath(t, model)
	config.LibraryDirectory = llamatest.GetInstalledPath(t, "lib")
	opened, err := Open(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(opened.Close)
	return opened
}
