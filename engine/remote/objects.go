package remote

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/caldera-inference/tandem/engine/cachelayout"
)

const offsetSize = 8

// objectExchange is the node's side of the messages of version 2 that concern objects.
type objectExchange struct {
	connection *connection
	staging    []byte
	memory     *blockMemory
	layout     *cachelayout.Layout
}

// listObjects sets the fields of a start or located message for the restore point at position.
func (x *objectExchange) listObjects(sequence *openSequence, position int, m *message) error {
	m.RestorePosition = position
	for groupIndex, group := range x.layout.ListGroups() {
		first, end := x.layout.FindSnapshotRange(groupIndex, position)
		if group.Retention == cachelayout.RetainAll {
			first, end = 0, x.layout.CountTokens(sequence.blocks.Len())/group.TokensPerObject
		}
		list := encodedObjects{FirstIndex: first, SegmentSize: min(group.ObjectSize, x.layout.GetBlockSize())}
		list.Offsets = make([]byte, 0, (end-first)*x.layout.CountObjectBlocks(groupIndex)*offsetSize)
		for index := first; index < end; index++ {
			for _, segment := range sequence.objects.GetObject(cachelayout.Object{Group: groupIndex, Index: index}) {
				offset, err := x.memory.findOffset(segment)
				if err != nil {
					return err
				}
				list.Offsets = binary.LittleEndian.AppendUint64(list.Offsets, offset)
			}
		}
		m.Objects = append(m.Objects, list)
	}
	return nil
}

func (x *objectExchange) handleLocate(sequence *openSequence, m *message) error {
	reply := &message{Type: typeLocated, ID: m.ID}
	if err := x.listObjects(sequence, sequence.objects.SelectLatest(), reply); err != nil {
		return err
	}
	x.connection.sendMessages(reply)
	return nil
}

func (x *objectExchange) handleWrite(sequence *openSequence, m *message) error {
	groups := x.layout.ListGroups()
	if m.Group < 0 || m.Group >= len(groups) || m.ObjectIndex < 0 || m.ObjectIndex > math.MaxInt32 {
		return fmt.Errorf("write message for object %d of group %d, but the engine has %d groups", m.ObjectIndex, m.Group, len(groups))
	}
	objectSize := groups[m.Group].ObjectSize
	if err := checkStagingRange(x.staging, m, m.ObjectCount, objectSize); err != nil {
		return err
	}
	var destinations, sources [][]byte
	for index := 0; index < m.ObjectCount && sequence.appendError == nil; index++ {
		object := cachelayout.Object{Group: m.Group, Index: m.ObjectIndex + index}
		segments, err := sequence.objects.AddObject(object)
		if err != nil {
			sequence.failAppend(x.connection, m.ID, fmt.Errorf("add object %d of group %d: %w", object.Index, object.Group, err))
		}
		source := x.staging[m.Offset+index*objectSize:]
		for _, segment := range segments {
			destinations, sources, source = append(destinations, segment), append(sources, source), source[len(segment):]
		}
	}
	fillSegments(sequence.objects, destinations, sources)
	x.connection.sendMessages(&message{Type: typeWriteDone, ID: m.ID, Group: m.Group, ObjectIndex: m.ObjectIndex, ObjectCount: m.ObjectCount, Offset: m.Offset})
	return nil
}
