package coordinator_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/caldera-inference/tandem/internal/directory/coordinator/coordinatortest"
	"github.com/caldera-inference/tandem/internal/testtools/knownissue"
)

// This is TestMemberWithLostDataDoesNotVote for a copy of the member directory of 6a90e0b, which has no stamp.
func TestCopyWithoutStampDoesNotVote(t *testing.T) {
	t.Parallel()
	backupDirectory := t.TempDir()
	members := coordinatortest.NewCluster(t, 3)
	members.Start()
	complete, lagging, damaged := members[0], members[1], members[2]
	putValue(t, complete, "earlier")
	assertValue(t, lagging, "earlier")
	assertValue(t, damaged, "earlier")
	damaged.Stop()
	lagging.Stop()
	copyData(t, damaged, backupDirectory)
	for _, name := range []string{"origin", "started", "member/stamp"} {
		assertNoError(t, os.Remove(filepath.Join(backupDirectory, name)))
	}
	members[2:].Start()
	putValue(t, complete, "latest")
	complete.Stop()
	damaged.Stop()

	damaged.Config.DataDirectory = backupDirectory
	members[1:].Start() // After a fix, they do not become ready.
	var violations []string
	if value := applyOperation(t, lagging, clientv3.OpGet("key")).Get().Kvs[0].Value; string(value) != "latest" {
		violations = append(violations, fmt.Sprintf("a quorum returns the value %q", value))
	}
	knownissue.Issue{Violation: `^a quorum returns the value "earlier"$`}.CheckViolations(t, violations...)
}
