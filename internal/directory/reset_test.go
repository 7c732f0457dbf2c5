package directory

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/directory/coordinator/coordinatortest"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

func TestEmptyDisksLoseOnlyEarlierSessions(t *testing.T) {
	t.Parallel()
	for _, coordinatorCount := range []int{1, 3} {
		t.Run(fmt.Sprint(coordinatorCount), func(t *testing.T) {
			t.Parallel()
			coordinators := coordinatortest.NewCluster(t, coordinatorCount)
			coordinators.Start()
			client := openClient(t, coordinators.ListEndpoints()...)
			assertAbsenceCause := func(expected wire.Code, sessionStart time.Time) {
				t.Helper()
				result := client.readRecord("t/s")
				assertEqual(t, expected, result.GetAbsenceCause(time.Since(sessionStart)))
			}
			earlierStart := time.Now()
			client.registerNode(1, "a")
			registration := client.getRegistration()
			assertAbsenceCause(wire.CodeSessionDeleted, earlierStart)

			for _, member := range coordinators {
				member.Stop()
				assertNoError(t, os.RemoveAll(member.Config.DataDirectory))
			}
			coordinators.Start()
			client.waitForNewRegistration(registration)
			assertAbsenceCause(wire.CodeSessionDeleted, time.Now())
			assertAbsenceCause(wire.CodeSessionLost, earlierStart)
		})
	}
}
