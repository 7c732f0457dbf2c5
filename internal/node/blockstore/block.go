// Package blockstore keeps fixed-size blocks outside the Go heap.
package blockstore

import "github.com/zeebo/xxh3"

// Handle refers to a reference-counted block. Zero means no block.
type Handle uint32

// Block is a stored block with the checksum of its content.
type Block struct {
	Handle   Handle
	Checksum uint64
}

// ComputeChecksum returns the checksum that session logs record for data.
func ComputeChecksum(data []byte) uint64 { return xxh3.Hash(data) }
