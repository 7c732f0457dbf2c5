package coordinator

import (
	"strings"
	"testing"
)

func FuzzParsePeers(f *testing.F) {
	f.Add("a=127.0.0.1:1, b=http://[::1],")
	f.Add("a=127.0.0.1:1,a=127.0.0.1:2,=")
	f.Fuzz(func(t *testing.T, text string) {
		c := &Coordinator{config: Config{Name: "a", PeerAdvertise: "127.0.0.1:1", InitialCluster: strings.Split(text, ",")}}
		if c.parsePeers() == nil && c.getPeerURL() != "http://127.0.0.1:1" {
			t.Fatalf("%q is parsed as %v, which lacks the coordinator's own address", text, c.peers)
		}
	})
}
