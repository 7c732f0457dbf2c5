package socket

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"go.uber.org/goleak"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func connectPair(t *testing.T) (*BufferedConn, net.Conn) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	local, dialErr := net.Dial("tcp", listener.Addr().String())
	remote, acceptErr := listener.Accept()
	if err := errors.Join(dialErr, acceptErr, listener.Close()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = local.Close(), remote.Close() })
	return NewBufferedConn(local), remote
}

// fillBuffer writes more than the kernel's buffers hold and returns the bytes.
func fillBuffer(t *testing.T, conn *BufferedConn) []byte {
	t.Helper()
	data := make([]byte, 16<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	for chunk := range slices.Chunk(data, 70001) {
		if err := conn.WriteVectors(chunk[:51], nil, chunk[51:30000], chunk[30000:]); err != nil {
			t.Fatal(err)
		}
	}
	if conn.GetBufferedSize() == 0 {
		t.Fatalf("nothing is buffered after %d unread bytes", len(data))
	}
	return data
}

func watchDrain(t *testing.T, conn *BufferedConn) <-chan struct{} {
	t.Helper()
	drained := make(chan struct{})
	if !conn.NotifyWhenDrained(func() { close(drained) }) {
		t.Fatal("NotifyWhenDrained returned false with buffered bytes")
	}
	return drained
}

func TestCloseSendsBufferedBytesInOrder(t *testing.T) {
	tcpConn, tcpRemote := connectPair(t)
	pipe, pipeRemote := net.Pipe()
	for conn, remote := range map[*BufferedConn]net.Conn{tcpConn: tcpRemote, NewBufferedConn(pipe): pipeRemote} {
		expected := fillBuffer(t, conn)
		drained := watchDrain(t, conn)
		if err := conn.Close(); err != nil {
			t.Fatal(err)
		}
		if _, err := conn.Write([]byte{1}); !errors.Is(err, net.ErrClosed) {
			t.Errorf("Write after Close returned %v", err)
		}
		if _, err := conn.Read(make([]byte, 1)); err == nil {
			t.Error("Read after Close succeeded")
		}
		if actual, err := io.ReadAll(remote); err != nil || !bytes.Equal(actual, expected) {
			t.Errorf("received %d bytes and error %v, expected the %d written", len(actual), err, len(expected))
		}
		<-drained
		if conn.GetBufferedSize() != 0 || conn.NotifyWhenDrained(func() {}) {
			t.Error("bytes are buffered after the drain callback")
		}
	}
}

func TestFailureDiscardsBuffer(t *testing.T) {
	for name, fail := range map[string]func(*BufferedConn, net.Conn){
		"abort": func(conn *BufferedConn, _ net.Conn) { conn.Abort() },
		"reset": func(_ *BufferedConn, remote net.Conn) { _ = remote.Close() },
	} {
		conn, remote := connectPair(t)
		fillBuffer(t, conn)
		drained := watchDrain(t, conn)
		fail(conn, remote)
		<-drained
		if _, err := conn.Write([]byte{1}); err == nil || conn.GetBufferedSize() != 0 {
			t.Errorf("after %s: Write returned %v and %d bytes are buffered", name, err, conn.GetBufferedSize())
		}
	}
}

func TestSmallReadsAndWritesDoNotAllocate(t *testing.T) {
	conn, remote := connectPair(t)
	reader, data := NewBufferedConn(remote), make([]byte, 60)
	count := testing.AllocsPerRun(100, func() {
		_, writeErr := conn.Write(data)
		if _, readErr := io.ReadFull(reader, data); writeErr != nil || readErr != nil {
			t.Fatal(writeErr, readErr)
		}
	})
	if count != 0 {
		t.Errorf("Write and Read made %v allocations", count)
	}
}

func TestReadReportsTimeoutAndEndOfFile(t *testing.T) {
	conn, remote := connectPair(t)
	expectError := func(deadline time.Time, expected error) {
		t.Helper()
		deadlineErr := conn.SetDeadline(deadline)
		if _, err := conn.Read(make([]byte, 1)); deadlineErr != nil || !errors.Is(err, expected) {
			t.Errorf("SetDeadline returned %v and Read %v, expected nil and %v", deadlineErr, err, expected)
		}
	}
	expectError(time.Now().Add(10*time.Millisecond), os.ErrDeadlineExceeded)
	_ = remote.Close()
	expectError(time.Time{}, io.EOF)
}

func TestReadFullLeavesNoLowWaterMark(t *testing.T) {
	conn, peer := connectPair(t)
	sizes := []int{maxLowWaterMark - 1, 1000, maxLowWaterMark / 2, 1}
	go func() {
		for index, size := range sizes {
			time.Sleep(20 * time.Millisecond) // The reader waits for each part.
			_, _ = peer.Write(bytes.Repeat([]byte{byte(index)}, size))
		}
	}()
	buffer := make([]byte, sizes[0]+sizes[1]+sizes[2])
	if err := errors.Join(conn.SetReadDeadline(time.Now().Add(10*time.Second)), conn.ReadFull(buffer)); err != nil || buffer[len(buffer)-1] != 2 {
		t.Fatalf("ReadFull returned %v and the last byte %d, expected 2", err, buffer[len(buffer)-1])
	}
	if size, err := conn.Read(buffer); size != 1 || err != nil {
		t.Errorf("the next Read returned %d bytes and %v, expected 1 byte", size, err)
	}
}
