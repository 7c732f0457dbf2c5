package harness

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"path"
	"strings"
	"sync"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/caldera-inference/tandem/internal/operations/cluster"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/test/history"
)

// The keys are those of internal/directory/README.md, except for markerKey.
const (
	keyPrefix     = "/tandem"
	sessionPrefix = keyPrefix + "/sessions/"
	memberPrefix  = keyPrefix + "/members/"
	markerKey     = keyPrefix + "-test/marker"
)

// directoryWatcher records every session record and member that etcd stores. It
// uses etcd's own client, so that it shares no defect with the members.
type directoryWatcher struct {
	client    *clientv3.Client
	revision  atomic.Int64 // of the last recorded value
	goroutine sync.WaitGroup
}

func watchDirectory(endpoints []string, tlsConfig *tls.Config, recorder *history.Recorder) (*directoryWatcher, error) {
	client, err := clientv3.New(clientv3.Config{Endpoints: endpoints, TLS: tlsConfig, Logger: zap.NewNop()})
	if err != nil {
		return nil, err
	}
	w := &directoryWatcher{client: client}
	w.goroutine.Go(func() {
		for response := range client.Watch(client.Ctx(), keyPrefix, clientv3.WithPrefix(), clientv3.WithRev(1), clientv3.WithFilterDelete()) {
			for _, event := range response.Events {
				var record wire.Record
				var member wire.Member
				switch key := string(event.Kv.Key); {
				case strings.HasPrefix(key, sessionPrefix) && json.Unmarshal(event.Kv.Value, &record) == nil:
					recorder.AddRecord(key, record)
				case strings.HasPrefix(key, memberPrefix) && json.Unmarshal(event.Kv.Value, &member) == nil:
					recorder.AddMember(member)
				}
				w.revision.Store(event.Kv.ModRevision)
			}
		}
	})
	return w, nil
}

// waitUntilCurrent returns once every earlier write has been recorded.
func (w *directoryWatcher) waitUntilCurrent(ctx context.Context) error {
	response, err := w.client.Put(ctx, markerKey, "")
	if err != nil {
		return err
	}
	return pollUntil(ctx, func(context.Context) error {
		if w.revision.Load() < response.Header.Revision {
			return errors.New("the directory watch is behind")
		}
		return nil
	})
}

// listSessionIDs returns the sessions that have a record.
func (w *directoryWatcher) listSessionIDs(ctx context.Context) (sessionIDs []string, err error) {
	response, err := w.client.Get(ctx, sessionPrefix, clientv3.WithPrefix(), clientv3.WithKeysOnly())
	if err != nil {
		return nil, err
	}
	for _, pair := range response.Kvs {
		sessionIDs = append(sessionIDs, path.Base(string(pair.Key)))
	}
	return sessionIDs, nil
}

// RaiseNoSpaceAlarm makes etcd behave as if it were over its quota, until the
// returned function is called.
func (s *Scenario) RaiseNoSpaceAlarm() (disarm func()) {
	setAlarm := func(action pb.AlarmRequest_AlarmAction) {
		_, err := pb.NewMaintenanceClient(s.directory.client.ActiveConnection()).Alarm(s.ctx,
			&pb.AlarmRequest{Action: action, MemberID: 1, Alarm: pb.AlarmType_NOSPACE})
		s.Require(err)
	}
	setAlarm(pb.AlarmRequest_ACTIVATE)
	return func() { setAlarm(pb.AlarmRequest_DEACTIVATE) }
}

func (w *directoryWatcher) close() {
	w.client.Close()
	w.goroutine.Wait()
}

// RecordExits makes members count as ended although they run, as ten minutes of silence would.
func (s *Scenario) RecordExits(members ...*cluster.Member) {
	for _, member := range members {
		key := keyPrefix + "/roster/node/" + member.Name
		response, err := s.directory.client.Get(s.ctx, key)
		s.Require(err)
		_, err = s.directory.client.Put(s.ctx, key, strings.TrimSuffix(string(response.Kvs[0].Value), "}")+`,"exited":true}`)
		s.Require(err)
	}
}
