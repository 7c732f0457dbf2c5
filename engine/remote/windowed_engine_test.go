package remote

import (
	"context"
	"hash/crc32"
	"os"
	"strconv"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/caldera-inference/tandem/engine/fake"
)

// The windowed engine divides the staging memory as tandem-vllm does.
const (
	largeBlockSize     = 2 << 20
	stagingWindowCount = 8
	importWindowCount  = 6
)

// windowedEngine has the copies of an engine on a GPU, and no computation. A start with blocks
// imports them into cache, and then emits a token. An allow for that sequence emits the cache's
// checksum as a token. An allow for any other sequence emits a token, after the export of a block
// if the limit is at a block's end.
type windowedEngine struct {
	connection *connection
	staging    []byte
	cache      []byte
	// readDone has a channel for each window.
	readDone [importWindowCount]chan struct{}
}

// serveWindowed takes the number of blocks in the cache.
func serveWindowed(argument string) error {
	blockCount, err := strconv.Atoi(argument)
	if err != nil {
		return err
	}
	e := &windowedEngine{cache: make([]byte, blockCount*largeBlockSize)}
	if e.connection, err = newConnection(os.NewFile(socketDescriptor, "socket")); err != nil {
		return err
	}
	if e.staging, err = mapFile(os.NewFile(stagingDescriptor, "staging memory"), unix.PROT_READ|unix.PROT_WRITE); err != nil {
		return err
	}
	for window := range e.readDone {
		e.readDone[window] = make(chan struct{}, 1)
	}
	info := &encodedInfo{Models: []string{fake.Model}, Fingerprint: "windowed", BlockSize: largeBlockSize, TokensPerBlock: fake.TokensPerBlock}
	e.connection.sendMessages(&message{Type: typeHello, Version: blocksVersion, HeartbeatTimeoutMS: 600_000, Info: info})
	go e.receiveMessages()
	return e.connection.runWriter(context.Background())
}

func (e *windowedEngine) receiveMessages() {
	var importedID uint64
	windowSize := len(e.staging) / stagingWindowCount
	for {
		m, err := e.connection.receiveMessage()
		switch {
		case err != nil:
			os.Exit(0)
		case m.Type == typeReadDone:
			e.readDone[m.Offset/windowSize] <- struct{}{}
		case m.Type == typeStart && m.BlockCount > 0:
			importedID = m.ID
			go e.importBlocks(m, windowSize)
		case m.Type == typeAllow && m.ID == importedID:
			e.connection.sendMessages(&message{Type: typeToken, ID: m.ID, Token: crc32.ChecksumIEEE(e.cache)})
		case m.Type == typeAllow:
			if m.Limit%fake.TokensPerBlock == 0 {
				e.connection.sendMessages(&message{Type: typeWrite, ID: m.ID, BlockCount: 1, Offset: importWindowCount * windowSize})
			}
			e.connection.sendMessages(&message{Type: typeToken, ID: m.ID})
		}
	}
}

func (e *windowedEngine) importBlocks(start *message, windowSize int) {
	blocksPerWindow := windowSize / largeBlockSize
	var readCount atomic.Int64
	var windows sync.WaitGroup
	for window, done := range e.readDone {
		windows.Go(func() {
			for {
				index := int(readCount.Add(1)-1) * blocksPerWindow
				if index >= start.BlockCount {
					return
				}
				read := &message{Type: typeRead, ID: start.ID, BlockIndex: index, BlockCount: min(blocksPerWindow, start.BlockCount-index), Offset: window * windowSize}
				e.connection.sendMessages(read)
				<-done
				copy(e.cache[index*largeBlockSize:], e.staging[read.Offset:][:read.BlockCount*largeBlockSize])
			}
		})
	}
	windows.Wait()
	e.connection.sendMessages(&message{Type: typeToken, ID: start.ID})
}
