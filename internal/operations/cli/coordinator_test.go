package cli

import (
	"context"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/caldera-inference/tandem/internal/operations/cluster"
)

func TestEmptyCoordinatorDiskEndsStreamAsLost(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), commandTimeout)
	defer cancel()
	local, err := cluster.Start(ctx, cluster.Options{Directory: t.TempDir(), NodeCount: 3})
	requireNoError(t, err)
	defer local.Stop()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, local.Gateways[0].URL+"/v1/sessions",
		strings.NewReader(`{"model":"fake","prompt":"Hello","max_tokens":10000}`))
	requireNoError(t, err)
	response, err := http.DefaultClient.Do(request)
	requireNoError(t, err)
	defer response.Body.Close()
	requireContains(t, runTandem(t, 0, "coordinator", "defragment", "--etcd-endpoints", local.EtcdEndpoints[0]), "Defragmented coordinator-0")

	member := local.Coordinators[0]
	requireNoError(t, local.Signal(member, syscall.SIGKILL))
	requireNoError(t, local.WaitForExit(ctx, member))
	requireNoError(t, os.RemoveAll(filepath.Join(local.Directory, member.Name+".etcd")))
	requireNoError(t, local.Restart(ctx, member))
	events, err := io.ReadAll(response.Body)
	requireNoError(t, err)
	requireContains(t, string(events), "event: token", `"code":"session_lost"`)
}
