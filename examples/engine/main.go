// Command toy-node is a Tandem node around a toy engine, built outside Tandem's module.
package main

import (
	"context"
	"os"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/nodecmd"
)

func main() {
	var modelName string
	command := nodecmd.New(func(context.Context) (engine.Engine, error) {
		return newToyEngine(modelName), nil
	})
	command.Flags().StringVar(&modelName, "model-name", "toy", "model name that clients request")
	if command.Execute() != nil {
		os.Exit(1)
	}
}
