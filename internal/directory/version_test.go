package directory

import (
	"bytes"
	"context"
	"log/slog"
	"net"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
)

// versionServer is an etcd without keys that reports a version.
type versionServer struct {
	pb.UnimplementedMaintenanceServer
	pb.UnimplementedKVServer
	version string
}

func (s *versionServer) Status(context.Context, *pb.StatusRequest) (*pb.StatusResponse, error) {
	return &pb.StatusResponse{Header: &pb.ResponseHeader{}, Version: s.version}, nil
}

func (*versionServer) Txn(_ context.Context, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	response := &pb.TxnResponse{Header: &pb.ResponseHeader{}}
	for range request.Success {
		response.Responses = append(response.Responses, &pb.ResponseOp{Response: &pb.ResponseOp_ResponseRange{ResponseRange: &pb.RangeResponse{}}})
	}
	return response, nil
}

func TestUnsupportedVersionIsReported(t *testing.T) {
	for version, isSupported := range map[string]bool{
		"3.4.40": false, "3.5.9": false, "3.5.33": true, "3.6.0-rc.1": false, "3.6.13": false, "3.6.14": true,
		"3.7.4": false, "3.7.10": true, "3.8.0": true, "4.0.0": true,
	} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		server, service := grpc.NewServer(), &versionServer{version: version}
		pb.RegisterMaintenanceServer(server, service)
		pb.RegisterKVServer(server, service)
		go func() { _ = server.Serve(listener) }()
		var log bytes.Buffer
		logger := slog.New(slog.NewTextHandler(&log, &slog.HandlerOptions{Level: slog.LevelError}))
		client, err := Open(Config{Endpoints: []string{listener.Addr().String()}, Logger: logger})
		if err != nil {
			t.Fatal(err)
		}
		client.LogUnsupportedVersions(t.Context())
		err = client.ProbeCoordinators(t.Context())[0].VersionError
		client.Close()
		server.Stop()
		if (err == nil) != isSupported || strings.Contains(log.String(), "etcd "+version) == isSupported {
			t.Errorf("version %s has error %v and log %q", version, err, log.String())
		}
	}
}
