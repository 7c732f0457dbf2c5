package harness

import (
	"fmt"
	"os"
	"os/exec"
)

const module = "github.com/caldera-inference/tandem"

// binaryDirectory is set by BuildBinaries.
var binaryDirectory string

// BuildBinaries compiles the members' programs into directory. Call it once,
// before any scenario. With detectRaces, a data race ends its member.
func BuildBinaries(directory string, detectRaces bool) error {
	binaryDirectory = directory
	if err := runGoBuild(fmt.Sprint("-race=", detectRaces), "-o", directory, module+"/cmd/tandem", module+"/test/faultynode"); err != nil {
		return err
	}
	return os.Setenv("GORACE", "halt_on_error=1")
}

func runGoBuild(arguments ...string) error {
	if output, err := exec.Command("go", append([]string{"build", "-ldflags=-w"}, arguments...)...).CombinedOutput(); err != nil {
		return fmt.Errorf("go build: %w\n%s", err, output)
	}
	return nil
}
