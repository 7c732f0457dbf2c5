package daemon

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net"
	"os"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/directory"
	"github.com/caldera-inference/tandem/internal/member/certs"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// exitReportProgram is the program name under which a node's companion executes the node's binary.
const exitReportProgram = "tandem-exit-report"

// exitReport tells etcd that a node's process has ended. A refused connection cannot prove that,
// because a firewall refuses in the same way (rule 13).
type exitReport struct {
	Node         wire.Member
	Endpoints    []string
	TLSDirectory string
}

// The report precedes main, which in a program with its own engine could load a model.
func init() {
	if len(os.Args) != 2 || os.Args[0] != exitReportProgram {
		return
	}
	var report exitReport
	if json.Unmarshal([]byte(os.Args[1]), &report) != nil || report.send() != nil {
		os.Exit(1)
	}
	os.Exit(0)
}

// formatCommand returns the arguments with which the running binary sends r.
func (r *exitReport) formatCommand() []string {
	encoded, _ := json.Marshal(r) // Integers, strings and booleans cannot fail.
	return []string{exitReportProgram, string(encoded)}
}

// send outlasts an election, but not the stop of the whole cluster.
func (r *exitReport) send() error {
	identity, err := certs.LoadIdentity(r.TLSDirectory, slog.New(slog.DiscardHandler))
	if err != nil {
		return err
	}
	client, err := directory.Open(directory.Config{Endpoints: r.Endpoints, TLS: identity.NewClientConfig()})
	if err != nil {
		return err
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(context.Background(), wire.RegistrationTTL)
	defer cancel()
	for ctx.Err() == nil && slices.ContainsFunc(r.Endpoints, acceptsConnections) {
		if client.MarkExited(ctx, &r.Node) == nil {
			return nil
		}
	}
	return errors.New("etcd is unavailable")
}

func acceptsConnections(address string) bool {
	connection, err := net.DialTimeout("tcp", address, time.Second)
	return err == nil && connection.Close() == nil
}
