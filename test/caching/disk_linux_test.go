package caching_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/caldera-inference/tandem/client"
	"github.com/caldera-inference/tandem/internal/gateway/gatewaytest"
	"github.com/caldera-inference/tandem/internal/operations/cluster"
)

// Each of two nodes has a copy of all conversations, which take over five times its memory.
const (
	diskMemoryBytes       = 16 << 20
	diskConversationCount = 21
	diskContextTokens     = 8000
)

func startDiskCluster(t testing.TB, nodeCount int, cacheSize string) *testCluster {
	return startClusterWith(t, cluster.Options{
		Directory: t.TempDir(), NodeCount: nodeCount, NodeMemoryBytes: diskMemoryBytes,
		NodeArguments: []string{"--block-size=8192", "--token-rate=0", "--prefill-rate=200000", "--cache-size=" + cacheSize},
	})
}

func (c *testCluster) startIdleConversations() (conversations []*conversation) {
	for index := range diskConversationCount {
		conversations = append(conversations, &conversation{send: sendStoredResponse})
		c.addTurn(conversations[index], generateText(index, diskContextTokens))
	}
	return conversations
}

// expectUnchangedAnswers repeats the last turns on a cluster that has never seen them.
func (c *testCluster) expectUnchangedAnswers(conversations []*conversation) {
	reference := startDiskCluster(c.t, 2, "1")
	for index, v := range conversations {
		last := len(v.history) - 1
		if expected := v.send(reference, v.history[:last]).text; v.history[last] != expected {
			c.t.Errorf("conversation %d has the answer %q, expected %q", index, v.history[last], expected)
		}
	}
}

// openCacheFile opens the unlinked file of node through its descriptor.
func (c *testCluster) openCacheFile(node *cluster.Member) *os.File {
	paths, err := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", node.PID))
	c.checkError(err)
	for _, path := range paths {
		target, _ := os.Readlink(path)
		if strings.HasPrefix(target, filepath.Join(c.Directory, node.Name+".cache")) && strings.HasSuffix(target, "(deleted)") {
			file, err := os.OpenFile(path, os.O_RDWR, 0)
			c.checkError(err)
			c.t.Cleanup(func() { c.checkError(file.Close()) })
			return file
		}
	}
	c.t.Fatalf("%s has no unlinked cache file", node.Name)
	return nil
}

func (c *testCluster) statFile(file *os.File) (stats unix.Stat_t) {
	c.checkError(unix.Fstat(int(file.Fd()), &stats))
	return stats
}

func TestDiskKeepsFiveTimesTheMemory(t *testing.T) {
	c := startDiskCluster(t, 2, "128MiB")
	conversations := c.startIdleConversations()
	receivedBefore := c.sumNodeMetric("blocks_received_total")
	for _, v := range conversations {
		c.continueConversation(v, "from the disk")
	}
	if receivedCount := c.sumNodeMetric("blocks_received_total") - receivedBefore; receivedCount > receivedBefore/10 {
		t.Errorf("the buddies fetched %v of %v blocks again", receivedCount, receivedBefore)
	}
	c.expectUnchangedAnswers(conversations)

	for _, v := range conversations {
		c.sendRequest(http.MethodDelete, c.selectURL("/v1/sessions/"+v.answers[0].sessionID), nil)
	}
	for _, node := range c.Nodes {
		const sectorSize, maxMetadataBytes = 512, 64 << 10
		file := c.openCacheFile(node)
		gatewaytest.WaitUntil(t, node.Name+" has freed its disk", func() bool {
			return c.sumMetric("tandem_node_disk_bytes", node) == 0 && c.statFile(file).Blocks*sectorSize <= maxMetadataBytes
		})
	}
}

func TestDiskContextsSurviveCrashAndDrain(t *testing.T) {
	for _, signal := range []unix.Signal{unix.SIGKILL, unix.SIGTERM} {
		c := startDiskCluster(t, 3, "128MiB")
		conversations := c.startIdleConversations()
		// A turn ends while its buddy may still lack blocks, up to the restore limit. Only a drain must copy those.
		lastPath := "/v1/sessions/" + conversations[diskConversationCount-1].answers[0].sessionID
		gatewaytest.WaitUntil(t, "the last session has a second complete copy", func() bool {
			var status client.Status
			_, content := c.sendRequest(http.MethodGet, c.selectURL(lastPath), nil)
			c.checkError(json.Unmarshal(content, &status))
			return signal == unix.SIGTERM || status.CompleteCopies >= 2
		})
		c.stopMembers(signal, c.Nodes[0])
		for _, v := range conversations {
			c.continueConversation(v, fmt.Sprint("after signal ", signal))
		}
	}
}

func TestBranchLoadsItsPrefixFromDisk(t *testing.T) {
	c := startDiskCluster(t, 2, "128MiB")
	oldest := c.startIdleConversations()[0]
	expected, regenerated := oldest.answers[0], oldest.send(c, oldest.history[:1])
	if regenerated.text != expected.text || regenerated.cachedTokens < expected.inputTokens-maxLostTokens {
		t.Errorf("the regeneration is %+v, expected a hit with the text of %+v", regenerated, expected)
	}
}

func TestFaultyDiskChangesNoAnswer(t *testing.T) {
	const cacheBytes = 64 << 20 // less than the conversations take
	for name, test := range map[string]struct {
		injectFault func(c *testCluster, node *cluster.Member)
		// risingMetric shows that the fault had an effect.
		risingMetric string
	}{
		"full cache": {func(*testCluster, *cluster.Member) {}, "blocks_rebuilt_total"},
		"full file system": {func(c *testCluster, node *cluster.Member) {
			c.checkError(unix.Prlimit(node.PID, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: 1 << 20, Max: 1 << 20}, nil))
		}, "disk_errors_total"},
		"truncated": {func(c *testCluster, node *cluster.Member) {
			c.checkError(c.openCacheFile(node).Truncate(0))
		}, "disk_blocks_lost_total"},
		"corrupt": {func(c *testCluster, node *cluster.Member) {
			file := c.openCacheFile(node)
			for offset := int64(0); offset < cacheBytes; offset += 100_000 {
				_, err := file.WriteAt([]byte("corrupt"), offset)
				c.checkError(err)
			}
		}, "disk_blocks_lost_total"},
	} {
		t.Run(name, func(t *testing.T) {
			c := startDiskCluster(t, 2, fmt.Sprint(cacheBytes))
			conversations := c.startIdleConversations()
			for _, node := range c.Nodes {
				test.injectFault(c, node)
			}
			for index := range conversations {
				c.addTurn(conversations[len(conversations)-1-index], generateText(index, 200))
			}
			c.expectUnchangedAnswers(conversations)
			if c.sumNodeMetric(test.risingMetric) == 0 {
				t.Errorf("%s is 0", test.risingMetric)
			}
			if size := c.statFile(c.openCacheFile(c.Nodes[0])).Size; size > cacheBytes {
				t.Errorf("the cache file has %d bytes, limit %d", size, cacheBytes)
			}
		})
	}
}
