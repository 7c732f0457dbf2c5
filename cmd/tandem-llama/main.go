// Command tandem-llama is the engine process that "tandem node --model" starts.
package main

import (
	"context"
	"fmt"
	"os"

	"github.com/spf13/pflag"

	"github.com/caldera-inference/tandem/engine/enginetest"
	"github.com/caldera-inference/tandem/engine/remote"
	"github.com/caldera-inference/tandem/internal/llama"
)

func main() {
	var config llama.Config
	config.AddAllFlags(pflag.CommandLine)
	pflag.Parse()
	if err := serveModel(context.Background(), config); err != nil {
		fmt.Fprintln(os.Stderr, "tandem-llama:", err)
		os.Exit(1)
	}
}

func serveModel(ctx context.Context, config llama.Config) error {
	instance, err := llama.Open(config)
	if err != nil {
		return err
	}
	info := instance.Info()
	if info.IsExact {
		if err := enginetest.CheckExactness(ctx, instance, info.Models[0]); err != nil {
			return fmt.Errorf("%s fails the self-test with this build of llama.cpp (%w); use a dense model with Q8_0 weights, or give up identical bytes with --llama-inexact",
				config.ModelPath, err)
		}
	}
	return remote.Serve(ctx, instance)
}
