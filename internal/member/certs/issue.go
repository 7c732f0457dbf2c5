// Package certs creates and loads the certificates of a cluster.
//
// All members share one identity: a certificate for MemberName, signed by the
// cluster's certificate authority (CA). The gateways' HTTPS certificate has the
// same CA but not that name, so it cannot authenticate a member.
package certs

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/google/renameio/v2"
)

// MemberName is the DNS name that members verify in each other's certificates.
const MemberName = "tandem-member"

// The files of a certificate directory.
const (
	CAFile        = "ca.pem"
	CAKeyFile     = "ca-key.pem"
	MemberFile    = "member.pem"
	MemberKeyFile = "member-key.pem"
	HTTPSFile     = "https.pem"
	HTTPSKeyFile  = "https-key.pem"
)

const (
	// Validity is the lifetime of the member and HTTPS certificates.
	Validity   = 365 * 24 * time.Hour
	caValidity = 10 * Validity
	// maxClockSkew backdates certificates for hosts whose clocks are behind.
	maxClockSkew = time.Hour
)

var dnsNamePattern = regexp.MustCompile(`^(\*\.)?[a-z0-9_-]+(\.[a-z0-9_-]+)*$`)

// Issue writes a member certificate and an HTTPS certificate to directory, valid
// for loopback and hosts. It creates the CA only if directory has none. If hosts
// is empty, a renewal keeps the hosts of the previous certificates.
func Issue(directory string, hosts []string) error {
	leaf, err := newLeafTemplate(hosts)
	if err != nil {
		return err
	}
	if previous, err := loadPair(directory, HTTPSFile, HTTPSKeyFile); err == nil && len(hosts) == 0 {
		leaf.DNSNames, leaf.IPAddresses = previous.Leaf.DNSNames, previous.Leaf.IPAddresses
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	authority, err := loadOrCreateAuthority(directory)
	if err != nil {
		return err
	}

	leaf.Subject.CommonName = "tandem-gateway"
	if _, err := writePair(directory, HTTPSFile, HTTPSKeyFile, leaf, authority); err != nil {
		return err
	}
	leaf.Subject.CommonName = MemberName
	leaf.DNSNames = append(leaf.DNSNames, MemberName)
	leaf.ExtKeyUsage = append(leaf.ExtKeyUsage, x509.ExtKeyUsageClientAuth)
	_, err = writePair(directory, MemberFile, MemberKeyFile, leaf, authority)
	return err
}

func newLeafTemplate(hosts []string) (*x509.Certificate, error) {
	template := &x509.Certificate{
		NotAfter:    time.Now().Add(Validity),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	for _, host := range slices.Concat([]string{"localhost", "127.0.0.1", "::1"}, hosts) {
		host = strings.TrimSuffix(strings.ToLower(strings.TrimSpace(host)), ".")
		switch address := net.ParseIP(strings.Trim(host, "[]")); {
		case host == "":
		case address != nil:
			template.IPAddresses = append(template.IPAddresses, address)
		case host == MemberName:
			return nil, fmt.Errorf("host %q is reserved for the member certificate", host)
		case dnsNamePattern.MatchString(host):
			template.DNSNames = append(template.DNSNames, host)
		default:
			return nil, fmt.Errorf("host %q must be a DNS name or an IP address, without scheme or port", host)
		}
	}
	return template, nil
}

func loadOrCreateAuthority(directory string) (*tls.Certificate, error) {
	if isAbsent(filepath.Join(directory, CAFile)) && isAbsent(filepath.Join(directory, CAKeyFile)) {
		return writePair(directory, CAFile, CAKeyFile, &x509.Certificate{
			Subject:               pkix.Name{CommonName: "Tandem CA"},
			NotAfter:              time.Now().Add(caValidity),
			KeyUsage:              x509.KeyUsageCertSign,
			IsCA:                  true,
			BasicConstraintsValid: true,
			MaxPathLenZero:        true,
		}, nil)
	}
	authority, err := loadPair(directory, CAFile, CAKeyFile)
	if err != nil {
		return nil, fmt.Errorf("the existing CA cannot sign and is never overwritten: %w", err)
	}
	if expiry := authority.Leaf.NotAfter; time.Now().After(expiry) {
		return nil, fmt.Errorf("the CA in %s expired on %s; create a new one in an empty directory", directory, expiry.Format(time.DateOnly))
	}
	return authority, nil
}

func isAbsent(path string) bool {
	_, err := os.Lstat(path)
	return errors.Is(err, fs.ErrNotExist)
}

// writePair writes a new key and its certificate, which is self-signed if
// authority is nil.
func writePair(directory, certificateFile, keyFile string, template *x509.Certificate, authority *tls.Certificate) (*tls.Certificate, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	if authority == nil {
		authority = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore = time.Now().Add(-maxClockSkew)
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, authority.Leaf, key.Public(), authority.PrivateKey)
	if err != nil {
		return nil, fmt.Errorf("sign %s: %w", certificateFile, err)
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, err
	}
	if err := writePEM(filepath.Join(directory, keyFile), "PRIVATE KEY", keyDER, 0o600); err != nil {
		return nil, err
	}
	if err := writePEM(filepath.Join(directory, certificateFile), "CERTIFICATE", certificateDER, 0o644); err != nil {
		return nil, err
	}
	return loadPair(directory, certificateFile, keyFile)
}

func writePEM(path, blockType string, der []byte, mode fs.FileMode) error {
	return renameio.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: der}), mode)
}
