package certs

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"
)

// reloadInterval is the longest time for which handshakes use outdated files.
const reloadInterval = time.Second

// Identity is the member certificate and the trusted CAs of a directory. Both
// are reloaded while the process runs; established connections are unaffected.
// A nil *Identity stands for plaintext and returns nil configurations.
type Identity struct {
	files *reloader[*credentials]
}

type credentials struct {
	certificate *tls.Certificate
	authorities *x509.CertPool
}

// LoadIdentity reads CAFile, MemberFile and MemberKeyFile in directory. It
// returns nil if directory is "". Failed reloads are reported to logger.
func LoadIdentity(directory string, logger *slog.Logger) (*Identity, error) {
	if directory == "" {
		return nil, nil
	}
	files, err := newReloader(logger, func() (*credentials, error) { return loadCredentials(directory) })
	if err != nil {
		return nil, fmt.Errorf("%w ('tandem certs --dir %s' creates and renews certificates)", err, directory)
	}
	return &Identity{files: files}, nil
}

// NewServerConfig returns a configuration that accepts only members.
func (i *Identity) NewServerConfig() *tls.Config {
	if i == nil {
		return nil
	}
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		SessionTicketsDisabled: true,
		GetCertificate:         func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return i.files.getValue().certificate, nil },
		ClientAuth:             tls.RequireAnyClientCert,
		VerifyConnection:       i.VerifyClient,
	}
}

// NewClientConfig returns a configuration that connects only to members.
func (i *Identity) NewClientConfig() *tls.Config {
	if i == nil {
		return nil
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		ServerName: MemberName,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return i.files.getValue().certificate, nil
		},
		// RootCAs cannot be replaced in a configuration that is in use, so
		// VerifyConnection does the whole verification against the current CAs.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			return i.files.getValue().verifyMember(state.PeerCertificates, x509.ExtKeyUsageServerAuth)
		},
	}
}

// VerifyClient returns nil if the client of a connection is a member.
func (i *Identity) VerifyClient(state tls.ConnectionState) error {
	return i.files.getValue().verifyMember(state.PeerCertificates, x509.ExtKeyUsageClientAuth)
}

func (c *credentials) verifyMember(chain []*x509.Certificate, usage x509.ExtKeyUsage) error {
	if len(chain) == 0 {
		return errors.New("peer sent no certificate")
	}
	intermediates := x509.NewCertPool()
	for _, certificate := range chain[1:] {
		intermediates.AddCert(certificate)
	}
	_, err := chain[0].Verify(x509.VerifyOptions{
		DNSName: MemberName, Roots: c.authorities, Intermediates: intermediates, KeyUsages: []x509.ExtKeyUsage{usage},
	})
	return err
}

func loadCredentials(directory string) (*credentials, error) {
	certificate, err := loadPair(directory, MemberFile, MemberKeyFile)
	if err != nil {
		return nil, err
	}
	caPath := filepath.Join(directory, CAFile)
	bundle, err := os.ReadFile(caPath)
	if err != nil {
		return nil, err
	}
	loaded := &credentials{certificate: certificate, authorities: x509.NewCertPool()}
	if !loaded.authorities.AppendCertsFromPEM(bundle) {
		return nil, fmt.Errorf("%s contains no PEM certificate", caPath)
	}
	chain, err := x509.ParseCertificates(slices.Concat(certificate.Certificate...))
	if err == nil {
		err = loaded.verifyMember(chain, x509.ExtKeyUsageClientAuth)
	}
	if err != nil {
		return nil, fmt.Errorf("%s is not a valid member certificate under %s: %w", MemberFile, caPath, err)
	}
	return loaded, nil
}

func loadPair(directory, certificateFile, keyFile string) (*tls.Certificate, error) {
	certificatePath, keyPath := filepath.Join(directory, certificateFile), filepath.Join(directory, keyFile)
	pair, err := tls.LoadX509KeyPair(certificatePath, keyPath)
	if err != nil {
		return nil, fmt.Errorf("load certificate %s with key %s: %w", certificatePath, keyPath, err)
	}
	return &pair, nil
}

// LoadHTTPSConfig returns a server configuration for a gateway's clients. It
// reloads the files while the process runs and reports failed reloads to logger.
func LoadHTTPSConfig(certificatePath, keyPath string, logger *slog.Logger) (*tls.Config, error) {
	files, err := newReloader(logger, func() (*tls.Certificate, error) { return loadPair("", certificatePath, keyPath) })
	if err != nil {
		return nil, err
	}
	return &tls.Config{
		MinVersion:     tls.VersionTLS12,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return files.getValue(), nil },
	}, nil
}

// reloader caches the result of load for reloadInterval. It keeps the last valid
// result, because a key and its certificate are not replaced at the same instant.
type reloader[T any] struct {
	load   func() (T, error)
	logger *slog.Logger

	mutex    sync.Mutex
	value    T
	loadTime time.Time
}

func newReloader[T any](logger *slog.Logger, load func() (T, error)) (*reloader[T], error) {
	value, err := load()
	return &reloader[T]{load: load, logger: logger, value: value, loadTime: time.Now()}, err
}

func (r *reloader[T]) getValue() T {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if time.Since(r.loadTime) >= reloadInterval {
		r.loadTime = time.Now()
		if value, err := r.load(); err != nil {
			r.logger.Warn("certificate reload failed; the previous certificates stay in use", "error", err)
		} else {
			r.value = value
		}
	}
	return r.value
}
