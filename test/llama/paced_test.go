package llama

import (
	"context"
	"log"
	"os"
	"path/filepath"
	"testing"

	"github.com/spf13/pflag"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/engine/remote"
	"github.com/caldera-inference/tandem/internal/llama"
	"github.com/caldera-inference/tandem/internal/llama/llamatest"
)

const engineProgram = "tandem-llama"

// pacedEngine runs a random model at the node's --token-rate. Such a model is so small that its turns
// would otherwise end before a fault.
type pacedEngine struct{ engine.Engine }

func (e pacedEngine) Info() engine.Info {
	info := e.Engine.Info()
	info.NeedsPacing = true
	return info
}

// TestMain makes the test binary serve a pacedEngine when it has the name of engineProgram.
func TestMain(m *testing.M) {
	if filepath.Base(os.Args[0]) != engineProgram {
		m.Run()
		return
	}
	var config llama.Config
	config.AddAllFlags(pflag.CommandLine)
	pflag.Parse()
	instance, err := llama.Open(config)
	if err == nil {
		err = remote.Serve(context.Background(), pacedEngine{instance})
	}
	if err != nil {
		log.Fatal(err)
	}
}

// installPacedExecutable returns the path of a tandem whose --model runs in a pacedEngine.
func installPacedExecutable(t testing.TB) string {
	directory, err := os.MkdirTemp(llamatest.GetInstalledPath(t, "."), "paced") // A hard link cannot leave its file system.
	mustSucceed(t, err)
	t.Cleanup(func() { os.RemoveAll(directory) })
	testBinary, err := os.Executable()
	mustSucceed(t, err)
	mustSucceed(t, os.Symlink(testBinary, filepath.Join(directory, engineProgram)))
	mustSucceed(t, os.Link(getExecutablePath(t), filepath.Join(directory, "tandem")))
	return filepath.Join(directory, "tandem")
}
