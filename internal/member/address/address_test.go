package address

import (
	"net"
	"testing"
	"time"
)

func TestNormalize(t *testing.T) {
	for text, expected := range map[string]string{
		"10.0.0.1:7000":             "10.0.0.1:7000",
		"HTTPS://Etcd.Example:1/\r": "etcd.example:1",
		"http://etcd":               "etcd:2379",
		":7000":                     ":7000",
		"::1":                       "[::1]:2379",
		"[::1]":                     "[::1]:2379",
		"[::1]:0":                   "[::1]:0",
		"":                          "",
		"8080":                      "",
		"etcd:65536":                "",
		"etcd:port":                 "",
		"etcd:1/path":               "",
		"user@etcd:1":               "",
		"a:1:2":                     "",
		"unix:///run/etcd":          "",
	} {
		if actual, err := Normalize(text, "2379"); actual != expected || (err != nil) != (expected == "") {
			t.Errorf("Normalize(%q) = %q, %v; expected %q", text, actual, err, expected)
		}
	}
	if actual, err := Normalize("etcd", ""); err == nil {
		t.Errorf("Normalize without a port or a default returned %q", actual)
	}
}

func TestAddToPort(t *testing.T) {
	for text, expected := range map[string]string{
		"10.0.0.1:2379": "10.0.0.1:2389", "https://[::1]:1/": "[::1]:11", ":65525": ":65535", "etcd:0": "etcd:0", "etcd:65526": "", "etcd": "",
	} {
		if actual, err := AddToPort(text, 10); actual != expected || (err != nil) != (expected == "") {
			t.Errorf("AddToPort(%q, 10) = %q, %v; expected %q", text, actual, err, expected)
		}
	}
}

func TestIsLoopback(t *testing.T) {
	for text, expected := range map[string]bool{
		"127.0.0.1:1": true, "127.1.2.3": true, "[::1]:1": true, "LocalHost:1": true,
		"": false, ":1": false, "0.0.0.0:1": false, "192.0.2.1:1": false, "localhost.example:1": false, "127.0.0.1.example": false,
	} {
		if IsLoopback(text) != expected {
			t.Errorf("IsLoopback(%q) is not %v", text, expected)
		}
	}
}

func FuzzNormalize(f *testing.F) {
	f.Add("http://[::1]:80/")
	f.Add("host")
	f.Add("]")
	f.Fuzz(func(t *testing.T, text string) {
		if normalized, err := Normalize(text, "1"); err == nil {
			if _, _, err := net.SplitHostPort(normalized); err != nil {
				t.Fatalf("Normalize(%q) = %q: %v", text, normalized, err)
			}
		}
	})
}

func TestListenWaitsForPreviousListener(t *testing.T) {
	previous, err := Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	time.AfterFunc(5*bindRetryInterval, func() { previous.Close() })
	next, err := Listen(previous.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	next.Close()
}
