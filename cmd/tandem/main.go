// Command tandem runs and operates a Tandem cluster.
package main

import (
	"os"

	"github.com/caldera-inference/tandem/internal/operations/cli"
)

func main() {
	if err := cli.NewCommand().Execute(); err != nil {
		os.Exit(1)
	}
}
