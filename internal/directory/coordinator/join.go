package coordinator

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/client/pkg/v3/types"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"golang.org/x/time/rate"
)

const (
	// membersPath is where etcd's peer listener lists the cluster's members.
	membersPath       = "/members"
	maxMemberListSize = 1 << 20
	probeTimeout      = time.Second
	quorumTimeout     = 3 * time.Second
	joinRetryDelay    = 50 * time.Millisecond
	joinLogInterval   = 5 * time.Second
)

// prepareJoin waits until a member without current data can start safely, and
// adjusts config for that. It bootstraps a cluster only after every other
// member has confirmed that it knows no earlier run of this one.
func (c *Coordinator) prepareJoin(ctx context.Context, state dataState, config *embed.Config) error {
	ownToken, err := loadOrCreateToken(c.config.DataDirectory)
	if err == nil && !fileutil.Exist(getOriginPath(c.config.DataDirectory)) {
		err = markOutdated(c.config.DataDirectory) // for a member directory that is copied here during the wait
	}
	if err != nil {
		return fmt.Errorf("--data-dir: %w", err)
	}
	// Members that wait for each other must be able to confirm.
	stopServing, err := c.serveMembersPath(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set(tokenHeader, ownToken)
		_, _ = io.WriteString(writer, "[]")
	})
	if err != nil {
		return err
	}
	defer stopServing()

	start, logLimiter := time.Now(), rate.Sometimes{Interval: joinLogInterval}
	for {
		known, token, err := c.probePeers(ctx, ownToken)
		config.InitialClusterToken = token
		if state == dataOutdated || !c.isFirstStart(known) || err == nil && !c.matchesToken(known, token) {
			err = c.replaceSelf(ctx, known, config)
		}
		if err == nil {
			return deleteData(c.config.DataDirectory)
		}
		if time.Since(start) > probeTimeout {
			logLimiter.Do(func() {
				c.config.Logger.Warn("waiting for the other coordinators: a new cluster needs all of them, an existing one a quorum",
					"data", state, "error", err)
			})
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(joinRetryDelay):
		}
	}
}

// isFirstStart reports whether known, the peers' member lists, is empty or has
// this member only as an initial one that never ran. A member has client URLs
// once it has run, and no name until then if it was added later.
func (c *Coordinator) isFirstStart(known []membership.Member) bool {
	isListed := false
	for _, other := range known {
		if c.isSelf(other.Name, other.PeerURLs) {
			if len(other.ClientURLs) > 0 || other.Name == "" {
				return false
			}
			isListed = true
		}
	}
	return isListed || len(known) == 0
}

func (c *Coordinator) isSelf(name string, peerURLs []string) bool {
	return name == c.config.Name || slices.Contains(peerURLs, c.getPeerURL())
}

// serveMembersPath answers the peers' probes before etcd starts. stopServing frees the peer port.
func (c *Coordinator) serveMembersPath(handler http.HandlerFunc) (stopServing func(), err error) {
	listener, err := net.Listen("tcp", c.config.PeerListen)
	if err != nil {
		return nil, fmt.Errorf("--peer-listen: %w", err)
	}
	mux := http.NewServeMux()
	mux.HandleFunc(membersPath, handler)
	server := &http.Server{Handler: mux, ReadHeaderTimeout: probeTimeout, ErrorLog: slog.NewLogLogger(c.config.Logger.Handler(), slog.LevelDebug)}
	if c.identity != nil {
		listener = tls.NewListener(listener, c.identity.NewServerConfig())
	}
	go func() { _ = server.Serve(listener) }() // ends at Close
	return func() { _, _ = server.Close(), listener.Close() }, nil
}

// probePeers concatenates the member lists of the peers that respond, and returns the
// token for a bootstrap. The error names the peers that a bootstrap has to wait for.
func (c *Coordinator) probePeers(ctx context.Context, ownToken string) (known []membership.Member, token string, err error) {
	tokens := map[string]string{c.config.Name: ownToken}
	var failures []error
	for name, urls := range c.peers {
		if name != c.config.Name {
			members, header, err := c.fetchMemberList(ctx, urls.String())
			tokens[name] = header.Get(tokenHeader)
			if err == nil && len(members) == 0 && name < c.config.Name {
				// Two etcd members that bootstrap at once block each other for a second.
				err = fmt.Errorf("%s has not started yet", name)
			}
			known, failures = append(known, members...), append(failures, err)
		}
	}
	return known, tokens[c.getTokenSource()], errors.Join(failures...)
}

// fetchMemberList also returns the header, with an error, of a peer that waits in confirmData.
func (c *Coordinator) fetchMemberList(ctx context.Context, peerURL string) (members []membership.Member, header http.Header, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, peerURL+membersPath, nil)
	if err != nil {
		return nil, nil, err
	}
	client := http.Client{
		Timeout:   probeTimeout,
		Transport: &http.Transport{TLSClientConfig: c.identity.NewClientConfig(), DisableKeepAlives: true},
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusServiceUnavailable && response.Header.Get(clusterIDHeader) != "" {
		return nil, response.Header, fmt.Errorf("the coordinator at %s has restored a snapshot, and waits for a majority that has", peerURL)
	}
	if err := json.NewDecoder(io.LimitReader(response.Body, maxMemberListSize)).Decode(&members); err != nil {
		return nil, nil, fmt.Errorf("%s is not the peer address of a coordinator: %w", peerURL, err)
	}
	return members, response.Header, nil
}

// replaceSelf removes this member's previous ID from the cluster, adds a new
// one, and makes config join under it. It can be repeated after any failure.
func (c *Coordinator) replaceSelf(ctx context.Context, known []membership.Member, config *embed.Config) error {
	var endpoints []string
	for _, other := range known {
		if !c.isSelf(other.Name, other.PeerURLs) {
			endpoints = append(endpoints, other.ClientURLs...)
		}
	}
	if len(endpoints) == 0 {
		return fmt.Errorf("no other coordinator is running; if this copy is the member's latest data, delete %s and restart",
			getOriginPath(c.config.DataDirectory))
	}
	client, err := clientv3.New(newClientConfig(c.identity, endpoints...))
	if err != nil {
		return err
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, quorumTimeout)
	defer cancel()

	current, err := client.MemberList(ctx)
	if err != nil {
		return fmt.Errorf("read the member list from a quorum: %w", err)
	}
	for _, previous := range current.Members {
		if !c.isSelf(previous.Name, previous.PeerURLs) {
			continue
		}
		for _, peerURL := range previous.PeerURLs {
			if members, _, _ := c.fetchMemberList(ctx, peerURL); len(members) > 0 {
				return fmt.Errorf("a coordinator named %q is still running at %s", c.config.Name, peerURL)
			}
		}
		if _, err := client.MemberRemove(ctx, previous.ID); err != nil {
			return fmt.Errorf("remove the previous member %x: %w", previous.ID, err)
		}
	}
	added, err := client.MemberAdd(ctx, []string{c.getPeerURL()})
	if err != nil {
		return fmt.Errorf("add this member: %w", err)
	}
	config.ClusterState, config.InitialCluster = embed.ClusterStateFlagExisting, c.config.Name+"="+c.getPeerURL()
	for _, other := range added.Members {
		for _, peerURL := range other.PeerURLs {
			if peerURL != c.getPeerURL() {
				config.InitialCluster += fmt.Sprintf(",%x=%s", other.ID, peerURL)
			}
		}
	}
	c.config.Logger.Info("joining the cluster as a new member")
	return c.waitForPeersToList(ctx, types.ID(added.Member.ID))
}

// waitForPeersToList waits until every responding peer lists memberID. etcd
// takes its own ID from the list of any one peer, and a peer that has not
// applied the replacement yet would give it the previous ID.
func (c *Coordinator) waitForPeersToList(ctx context.Context, memberID types.ID) error {
	for _, urls := range c.peers {
		for {
			members, _, _ := c.fetchMemberList(ctx, urls.String()) // empty once ctx has ended
			if len(members) == 0 || slices.ContainsFunc(members, func(other membership.Member) bool { return other.ID == memberID }) {
				break
			}
			time.Sleep(joinRetryDelay)
		}
	}
	return ctx.Err()
}
