package buckettest

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/operations/cluster"
	"github.com/caldera-inference/tandem/internal/testtools/polling"
)

// SeaweedFSVariable names the environment variable with the path of SeaweedFS's program, weed.
const SeaweedFSVariable = "TEST_SEAWEEDFS"

// SetStaticCredentials keeps AWS's SDK, in this process and its children, from reading the user's files and from
// asking an instance's metadata service.
func SetStaticCredentials(t *testing.T) {
	for name, value := range map[string]string{
		"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test-secret", "AWS_SESSION_TOKEN": "", "AWS_PROFILE": "", "AWS_REGION": "us-east-1",
		"AWS_EC2_METADATA_DISABLED": "true", "AWS_CONFIG_FILE": os.DevNull, "AWS_SHARED_CREDENTIALS_FILE": os.DevNull,
	} {
		t.Setenv(name, value)
	}
}

// FormatS3URL returns the URL of prefix in the bucket "tandem" of the S3 server at endpoint.
func FormatS3URL(endpoint, prefix string) string {
	return fmt.Sprintf("s3://tandem/%s?endpoint=%s&use_path_style=true", prefix, endpoint)
}

// StartSeaweedFS starts an S3 server on loopback with the bucket "tandem", and returns its endpoint. It skips t
// without SeaweedFSVariable.
func StartSeaweedFS(t *testing.T) (endpoint string) {
	program := os.Getenv(SeaweedFSVariable)
	if program == "" {
		t.Skipf("needs %s, which .ci/checks/store sets", SeaweedFSVariable)
	}
	directory := t.TempDir()
	command := []string{
		program, "server", "-dir=" + directory, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-master.peers=none",
		"-master.volumeSizeLimitMB=256", "-volume.max=64", "-s3", "-s3.iam=false", "-s3.port.iceberg=0",
		"-filer.localSocket=" + filepath.Join(directory, "filer.sock"), "-s3.localSocket=" + filepath.Join(directory, "s3.sock"),
	}
	var ports cluster.PortSet
	t.Cleanup(ports.ReleaseAll)
	for _, flag := range []string{"master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc", "s3.port.grpc", "s3.port"} {
		address := ports.ReserveAddress()
		_, port, _ := net.SplitHostPort(address)
		command, endpoint = append(command, "-"+flag+"="+port), "http://"+address
	}
	requireError(t, ports.Err(), nil)
	// Without credentials in its environment, the server accepts any.
	command = append([]string{"env", "-u", "AWS_ACCESS_KEY_ID", "-u", "AWS_SECRET_ACCESS_KEY"}, command...)
	logPath := filepath.Join(directory, "weed.log")
	process, err := cluster.StartProcess(command, logPath)
	requireError(t, err, nil)
	t.Cleanup(func() {
		process.Kill()
		if t.Failed() {
			t.Log(cluster.ReadLogTail(logPath))
		}
	})
	SetStaticCredentials(t)
	polling.NewWaiter(time.Minute)(t, "SeaweedFS accepts writes", func() bool {
		return sendPut(t.Context(), endpoint+"/tandem") == http.StatusOK
	})
	return endpoint
}

func sendPut(ctx context.Context, url string) (status int) {
	request, _ := http.NewRequestWithContext(ctx, http.MethodPut, url, nil) // The URL is valid.
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0
	}
	response.Body.Close()
	return response.StatusCode
}
