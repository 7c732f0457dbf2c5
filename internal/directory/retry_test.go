package directory

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

func TestExceededQuotaIsLoggedOnce(t *testing.T) {
	var logOutput strings.Builder
	client, err := Open(Config{Endpoints: []string{"127.0.0.1:0"}, Logger: slog.New(slog.NewTextHandler(&logOutput, nil))})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	refuseWrite := func(context.Context, *endpoint) (*pb.TxnResponse, error) { return nil, rpctypes.ErrGRPCNoSpace }
	for range 2 {
		if _, err := sendWrite(t.Context(), client, hedgeDelay, refuseWrite); !errors.Is(err, rpctypes.ErrGRPCNoSpace) {
			t.Fatalf("error is %v, expected %v", err, rpctypes.ErrGRPCNoSpace)
		}
	}
	if lineCount := strings.Count(logOutput.String(), "database space exceeded"); lineCount != 1 {
		t.Errorf("%d log lines name the exceeded quota, expected 1", lineCount)
	}
}
