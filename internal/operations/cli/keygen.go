package cli

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/caldera-inference/tandem/internal/member/tenant"
)

func newKeygenCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "keygen [TENANT [streams=N] [context-bytes=SIZE] [protection=full|log] [tier=flex|default|priority]]",
		Short: "Generate an API key",
		Long:  "Print a random API key. With a tenant, print a whole line for the file of --api-keys.",
		Example: `  key=$(tandem keygen)
  tandem keygen acme streams=200 | tee -a keys.txt`,
		RunE: func(command *cobra.Command, arguments []string) error {
			line := strings.Join(append([]string{tenant.GenerateKey()}, arguments...), " ")
			if _, err := tenant.ParseKeys([]byte(line)); err != nil && len(arguments) > 0 {
				return errors.New(strings.TrimPrefix(err.Error(), "line 1: "))
			}
			_, err := fmt.Fprintln(command.OutOrStdout(), line)
			return err
		},
	}
}
