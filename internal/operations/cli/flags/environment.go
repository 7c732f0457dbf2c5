// Package flags holds the flag types and conventions that all commands share.
package flags

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/caldera-inference/tandem/internal/member/logging"
)

// EnvironmentPrefix starts the name of every environment variable that sets a flag.
const EnvironmentPrefix = "TANDEM_"

// ConfigureRoot makes root and its subcommands read unset flags from the
// environment, accept LauncherLock, and report errors without the usage text.
func ConfigureRoot(root *cobra.Command) {
	root.SilenceUsage = true
	root.SetErr(logging.NewWriter(os.Stderr, logging.ExitTimeout))
	lockPath := root.PersistentFlags().String(LauncherLock, "", "exit when the launcher releases this lock file")
	root.PersistentFlags().Lookup(LauncherLock).Hidden = true
	root.PersistentPreRunE = func(command *cobra.Command, _ []string) error {
		if *lockPath != "" {
			go exitWithLauncher(*lockPath)
		}
		return applyEnvironment(command.Flags())
	}
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w\nRun '%s --help' for usage", err, command.CommandPath())
	})
}

func applyEnvironment(set *pflag.FlagSet) error {
	var problems []error
	set.VisitAll(func(flag *pflag.Flag) {
		variable := EnvironmentPrefix + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_"))
		value := strings.TrimSpace(os.Getenv(variable))
		// TANDEM_VERSION=1.2 in a container image does not refer to --version.
		_, isBuiltIn := flag.Annotations[cobra.FlagSetByCobraAnnotation]
		if value == "" || flag.Changed || isBuiltIn {
			return
		}
		if err := set.Set(flag.Name, value); err != nil {
			problems = append(problems, fmt.Errorf("environment variable %s: %w", variable, err))
		}
	})
	return errors.Join(problems...)
}
