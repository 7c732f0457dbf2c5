package transport

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"sync"

	"github.com/caldera-inference/tandem/internal/member/socket"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// FrameOverhead is the size of the prefix of a frame: its size, the complement
	// of its size and its CRC-32C. Without the complement, a corrupt size would
	// stall the reader instead of failing the checksum.
	FrameOverhead = 12
	// closeRecordSize is the size field of a close record.
	closeRecordSize = math.MaxUint32
	// maxQueuedFrameBytes is the backlog of one peer above which frames are dropped.
	maxQueuedFrameBytes = wire.MaxFrameSize
	// maxPooledBufferSize is the largest frame buffer that is reused.
	maxPooledBufferSize = 256 << 10
)

var (
	castagnoli   = crc32.MakeTable(crc32.Castagnoli)
	frameBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}
)

func recycleFrameBuffer(buffer *bytes.Buffer) {
	if buffer.Cap() <= maxPooledBufferSize {
		buffer.Reset()
		frameBuffers.Put(buffer)
	}
}

func appendFramePrefix(buffer []byte, size, checksum uint32) []byte {
	for _, field := range [...]uint32{size, ^size, checksum} {
		buffer = binary.LittleEndian.AppendUint32(buffer, field)
	}
	return buffer
}

func appendFrame(buffer, frame []byte) []byte {
	return append(appendFramePrefix(buffer, uint32(len(frame)), crc32.Checksum(frame, castagnoli)), frame...)
}

// frameWriter is the output of a control connection. It ignores write errors,
// because the connection's reader fails too.
type frameWriter struct {
	stream io.Writer // socket, or TLS over it
	socket *socket.BufferedConn
	mutex  sync.Mutex // keeps the writes of one record together
}

func (w *frameWriter) writeFrame(frame []byte) {
	if w.socket.GetBufferedSize() >= maxQueuedFrameBytes {
		return
	}
	if len(frame) > maxPooledBufferSize { // A second write costs less than a copy.
		w.writeEncoded(appendFramePrefix(nil, uint32(len(frame)), crc32.Checksum(frame, castagnoli)), frame)
		return
	}
	buffer := frameBuffers.Get().(*bytes.Buffer)
	defer recycleFrameBuffer(buffer)
	buffer.Grow(FrameOverhead + len(frame))
	w.writeEncoded(appendFrame(buffer.AvailableBuffer(), frame))
}

func (w *frameWriter) writeEncoded(parts ...[]byte) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, part := range parts {
		_, _ = w.stream.Write(part)
	}
}

func (w *frameWriter) finishOutput(sendCloseRecord bool) {
	if sendCloseRecord {
		w.writeEncoded(appendFramePrefix(nil, closeRecordSize, 0))
	} else {
		_ = w.socket.Close()
	}
}

// readFrames passes the frames of stream to deliver, in one call those that one
// read returned. It returns the error that ended the stream.
func readFrames(stream io.Reader, deliver func(frames [][]byte)) error {
	reader := bufio.NewReaderSize(stream, frameReadBufferSize)
	var batch [][]byte
	for {
		frame, buffer, err := readFrame(reader)
		if err == nil {
			batch = append(batch, frame)
		}
		// The next read from stream overwrites the batch.
		if len(batch) > 0 && (err != nil || buffer != nil || !hasBufferedFrame(reader)) {
			deliver(batch)
			clear(batch)
			batch = batch[:0]
		}
		if buffer != nil {
			recycleFrameBuffer(buffer)
		}
		if err != nil {
			return err
		}
	}
}

func hasBufferedFrame(reader *bufio.Reader) bool {
	buffered, _ := reader.Peek(reader.Buffered()) // It cannot fail.
	return len(buffered) >= FrameOverhead && uint64(binary.LittleEndian.Uint32(buffered)) <= uint64(len(buffered)-FrameOverhead)
}

// readFrame returns the next frame. One that exceeds the reader's buffer is in
// buffer, which the caller recycles.
func readFrame(reader *bufio.Reader) (frame []byte, buffer *bytes.Buffer, err error) {
	prefix, err := readBuffered(reader, FrameOverhead)
	if err != nil {
		return nil, nil, err
	}
	size, checksum := binary.LittleEndian.Uint32(prefix), binary.LittleEndian.Uint32(prefix[8:])
	switch {
	case size != ^binary.LittleEndian.Uint32(prefix[4:]):
		err = fmt.Errorf("frame size %d does not match its complement: %w", size, wire.ErrMalformed)
	case size == closeRecordSize:
		err = errRetired
	case size > wire.MaxFrameSize:
		err = fmt.Errorf("frame size %d exceeds %d: %w", size, wire.MaxFrameSize, wire.ErrMalformed)
	case size <= frameReadBufferSize:
		frame, err = readBuffered(reader, int(size))
	default:
		buffer = frameBuffers.Get().(*bytes.Buffer)
		err = readLargeFrame(buffer, reader, int(size))
		frame = buffer.Bytes()
	}
	if err == nil && crc32.Checksum(frame, castagnoli) != checksum {
		err = fmt.Errorf("frame of %d bytes has a wrong checksum: %w", size, wire.ErrMalformed)
	}
	return frame, buffer, err
}

// readLargeFrame reads size bytes into buffer, which grows with the bytes received, not
// with the announced size.
func readLargeFrame(buffer *bytes.Buffer, reader io.Reader, size int) error {
	const growthFactor = 64 // Doubling would allocate up to four times the frame.
	for buffer.Len() < size {
		count := min(size-buffer.Len(), max(growthFactor*buffer.Len(), maxPooledBufferSize/2))
		buffer.Grow(count + bytes.MinRead)
		if _, err := io.CopyN(buffer, reader, int64(count)); err != nil {
			return err
		}
	}
	return nil
}

// readBuffered consumes size bytes without copying them. They are valid until
// the next read.
func readBuffered(reader *bufio.Reader, size int) ([]byte, error) {
	data, err := reader.Peek(size)
	if err == nil {
		_, err = reader.Discard(size)
	}
	return data, err
}
