package cli

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/caldera-inference/tandem/internal/member/certs"
)

const certificateFiles = `  ca.pem, member.pem, member-key.pem   copy to every member, for --tls-dir
  https.pem, https-key.pem             for a gateway's --https-cert and --https-key
  ca-key.pem                           needed only to renew; do not copy to members`

func newCertsCommand() *cobra.Command {
	var directory string
	var hosts []string
	command := &cobra.Command{
		Use:   "certs --dir DIRECTORY",
		Short: "Create or renew a cluster's TLS certificates",
		Long: "Create a certificate authority (CA) and a cluster's certificates:\n\n" + certificateFiles + `

A second run renews the certificates under the same CA. Running members load
the new files without a restart.`,
		Example: "  tandem certs --dir tls --hosts api.example.com,10.0.0.1,10.0.0.2",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if directory == "" {
				return errors.New("--dir is required")
			}
			if err := certs.Issue(directory, hosts); err != nil {
				return err
			}
			expiry := time.Now().Add(certs.Validity).Format(time.DateOnly)
			fmt.Fprintf(command.OutOrStdout(), "The certificates in %s are valid until %s.\n%s\n", directory, expiry, certificateFiles)
			return nil
		},
	}
	command.Flags().StringVar(&directory, "dir", "", "output `directory`")
	command.Flags().StringSliceVar(&hosts, "hosts", nil, "DNS names and IP addresses besides loopback (default: those of the previous run)")
	return command
}
