package httpstream

import (
	"crypto/tls"
	"io"
	"net"
	"reflect"
	"strings"
	"testing"
)

func TestReleaseOfTLSBuffersLosesNoInput(t *testing.T) {
	clientEnd, serverEnd := net.Pipe()
	defer serverEnd.Close()
	expected := strings.Repeat("0123456", 10_000)
	go func() {
		_, _ = io.WriteString(tls.Client(clientEnd, &tls.Config{InsecureSkipVerify: true}), expected) // The reader reports a failure.
		clientEnd.Close()
	}()
	conn := tls.Server(serverEnd, newTestTLSConfig())
	var received strings.Builder
	for received.Len() < len(expected) {
		if _, err := io.CopyN(&received, conn, 1000); err != nil {
			t.Fatal(err)
		}
		releaseTLSBuffers(conn)
	}
	if received.String() != expected {
		t.Error("the received bytes differ from those sent")
	}
	if buffer := reflect.ValueOf(conn).Elem().FieldByName("rawInput"); !buffer.IsZero() {
		t.Error("the connection still has its input buffer")
	}
}
