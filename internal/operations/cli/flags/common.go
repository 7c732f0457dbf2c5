package flags

import (
	"errors"
	"log/slog"
	"path/filepath"
	"strings"

	"github.com/spf13/pflag"

	"github.com/caldera-inference/tandem/internal/member/address"
)

const defaultEtcdPort = "2379"

// Endpoints is a flag value: a list of etcd addresses, each as host:port.
type Endpoints []string

// AddEndpoints adds --etcd-endpoints, whose default is the current value of endpoints.
func AddEndpoints(set *pflag.FlagSet, endpoints *Endpoints) {
	set.Var(endpoints, "etcd-endpoints", "comma-separated client addresses of the coordinators, or of an existing etcd")
}

// Set implements pflag.Value. It replaces the list.
func (e *Endpoints) Set(text string) error {
	endpoints := strings.Fields(strings.ReplaceAll(text, ",", " "))
	if len(endpoints) == 0 {
		return errors.New("expected at least one HOST:PORT")
	}
	for index, endpoint := range endpoints {
		var err error
		if endpoints[index], err = address.Normalize(endpoint, defaultEtcdPort); err != nil {
			return err
		}
	}
	*e = endpoints
	return nil
}

func (e *Endpoints) String() string { return strings.Join(*e, ",") }

// Type implements pflag.Value.
func (*Endpoints) Type() string { return "addresses" }

// AddTLSDirectory adds --tls-dir.
func AddTLSDirectory(set *pflag.FlagSet, directory *string) {
	set.StringVar(directory, "tls-dir", "", "`directory` from 'tandem certs'; enables mutual TLS, which any address but loopback requires")
}

// AddLogLevel adds --log-level.
func AddLogLevel(set *pflag.FlagSet, level *slog.Level) {
	set.TextVar(level, "log-level", slog.LevelInfo, "lowest `level` to log: debug, info, warn or error")
}

// Path is a flag value: a file's path, made absolute so that it stays valid in the
// command of a local cluster's member.
type Path string

// Set implements pflag.Value. An empty text clears the path.
func (p *Path) Set(text string) (err error) {
	if text != "" {
		text, err = filepath.Abs(text)
	}
	*p = Path(text)
	return err
}

func (p *Path) String() string { return string(*p) }

// Type implements pflag.Value.
func (*Path) Type() string { return "file" }

// Location is a flag value: a URL, or a Path.
type Location string

// Set implements pflag.Value.
func (l *Location) Set(text string) error {
	if strings.Contains(text, "://") {
		*l = Location(text)
		return nil
	}
	return (*Path)(l).Set(text)
}

func (l *Location) String() string { return string(*l) }

// Type implements pflag.Value.
func (*Location) Type() string { return "URL" }
