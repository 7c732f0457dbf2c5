package certs

import (
	"fmt"

	"github.com/caldera-inference/tandem/internal/member/address"
)

// CheckEncryption returns an error that names flagName if hostPort is not on
// loopback and identity is nil.
func CheckEncryption(flagName, hostPort string, identity *Identity) error {
	if identity == nil && !address.IsLoopback(hostPort) {
		return fmt.Errorf("--%s %s is not a loopback address, so --tls-dir is required; 'tandem certs' creates the certificates", flagName, hostPort)
	}
	return nil
}
