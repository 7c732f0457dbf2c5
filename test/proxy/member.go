package proxy

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"net"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/caldera-inference/tandem/internal/member/transport"
	"github.com/caldera-inference/tandem/internal/node/blockstore"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/test/history"
)

// The parts of package transport's encoding that delimit its records.
const (
	helloPrefixSize  = 16
	helloSizeOffset  = 8
	blockChannel     = 1
	closeRecordSize  = math.MaxUint32
	recordHeaderOnly = 0
	recordWithBlock  = 1
)

type hello struct {
	From wire.Member   `cbor:"1,keyasint"`
	To   wire.MemberID `cbor:"2,keyasint"`
	Kind uint8         `cbor:"3,keyasint"`
}

// AddMemberProxy returns a proxy through which all others reach the named node
// or gateway, which listens at target without TLS.
func (n *Network) AddMemberProxy(member, address, target string) (listener *Listener) {
	return n.addListener(address, target, func(dialer, target net.Conn) {
		outbound := &direction{network: n, source: bufio.NewReader(dialer)}
		request, err := outbound.readHello()
		var fields hello
		if err != nil || cbor.Unmarshal(request[helloPrefixSize:], &fields) != nil {
			return
		}
		n.recorder.AddMember(fields.From)
		listener.dialers.Store(dialer, fields.From.Name)
		carriesBlocks := fields.Kind == blockChannel
		outbound.path, outbound.from, outbound.to = Path{fields.From.Name, member, carriesBlocks}, fields.From.ID, fields.To
		inbound := &direction{n, bufio.NewReader(target), Path{member, fields.From.Name, carriesBlocks}, fields.To, fields.From.ID}

		var directions sync.WaitGroup
		directions.Go(func() { inbound.copyTo(dialer, inbound.readHello) })
		// The dialer confirms the handshake with one byte.
		outbound.copyTo(target, func() ([]byte, error) { return request, nil }, func() ([]byte, error) { return outbound.readMore(nil, 1) })
		directions.Wait()
	})
}

// direction is one half of a connection between two members.
type direction struct {
	network  *Network
	source   *bufio.Reader
	path     Path
	from, to wire.MemberID
}

// copyTo forwards the results of handshake, and then frames or blocks.
func (d *direction) copyTo(destination net.Conn, handshake ...func() ([]byte, error)) {
	d.network.copyRecords(d.path, destination, func() ([]byte, error) {
		switch {
		case len(handshake) > 0:
			record, err := handshake[0]()
			handshake = handshake[1:]
			d.network.waitUntilConnected(d.path)
			return record, err
		case d.path.BlocksOnly:
			return d.readBlock()
		default:
			return d.readFrame()
		}
	})
}

// readMore appends size bytes of the source to record.
func (d *direction) readMore(record []byte, size int) ([]byte, error) {
	record = append(record, make([]byte, size)...)
	_, err := io.ReadFull(d.source, record[len(record)-size:])
	return record, err
}

func (d *direction) readHello() ([]byte, error) {
	prefix, err := d.readMore(nil, helloPrefixSize)
	if err != nil {
		return nil, err
	}
	return d.readMore(prefix, int(binary.LittleEndian.Uint32(prefix[helloSizeOffset:])))
}

func (d *direction) readFrame() ([]byte, error) {
	record, err := d.readMore(nil, transport.FrameOverhead)
	if err != nil {
		return nil, err
	}
	size := binary.LittleEndian.Uint32(record)
	if size == closeRecordSize {
		d.network.waitUntilConnected(d.path)
		return record, nil
	}
	record, err = d.readMore(record, int(size))
	if err != nil {
		return nil, err
	}
	frame, messages, err := d.network.recorder.DecodeFrame(d.from, d.to, record[transport.FrameOverhead:])
	if err != nil {
		d.network.setError(fmt.Errorf("frame from %s to %s: %w", d.path.From, d.path.To, err))
	}
	frame.Size += transport.FrameOverhead
	for index := range messages {
		d.network.interceptPacket(Packet{Path: d.path, Message: &messages[index]})
	}
	d.network.waitUntilConnected(d.path)
	d.network.recorder.AddFrame(frame, messages)
	return record, nil
}

func (d *direction) readBlock() ([]byte, error) {
	record, err := d.readMore(nil, transport.BlockOverhead)
	if err != nil || record[wire.BlockHeaderSize] != recordWithBlock {
		d.network.waitUntilConnected(d.path)
		return record, err
	}
	if record, err = d.readMore(record, d.network.blockSize); err != nil {
		return nil, err
	}
	block, content := history.Block{From: d.from, To: d.to, Size: len(record)}, record[transport.BlockOverhead:]
	if err := block.Header.Decode(record); err != nil {
		return nil, err
	}
	block.SessionID = d.network.recorder.GetSessionID(block.Header.UID)
	d.network.interceptPacket(Packet{Path: d.path, Block: &block, Data: content})
	time.Sleep(time.Duration(d.network.blockDelay.Load()))
	block.Corrupted = blockstore.ComputeChecksum(content) != block.Header.Checksum
	d.network.waitUntilConnected(d.path)
	if _, isWithheld := d.network.withheldBlocks.Load(BlockID{d.path.From, block.SessionID, block.Header.Index}); isWithheld {
		record = append(record[:wire.BlockHeaderSize], recordHeaderOnly)
		return binary.LittleEndian.AppendUint32(record, crc32.Checksum(record, crc32.MakeTable(crc32.Castagnoli))), nil
	}
	d.network.recorder.AddBlock(block)
	return record, nil
}
