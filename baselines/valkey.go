package main

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"strconv"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/caldera-inference/tandem/internal/operations/cluster"
)

const (
	commandTimeout = 10 * time.Second
	// connectionBufferSize lets the blocks of a step leave in one system call.
	connectionBufferSize = 1 << 20
	// blockBatchSize is the number of blocks in a pipeline of a prefill or a restore.
	blockBatchSize = 16
)

// startValkey starts a primary, or a replica of the server at primaryAddress. The
// settings that were tried are in journal/baselines.md.
func (l *launcher) startValkey(ctx context.Context, member *cluster.Member, primaryAddress string) error {
	host, port, _ := net.SplitHostPort(member.Address)
	member.Command = []string{
		l.valkeyServer, "--bind", host, "--port", port, "--dir", l.directory, "--save", "", "--appendonly", "no",
		"--repl-diskless-sync-delay", "0", "--repl-diskless-load", "swapdb", "--client-output-buffer-limit", "replica 0 0 0",
	}
	if primaryAddress != "" {
		primaryHost, primaryPort, _ := net.SplitHostPort(primaryAddress)
		member.Command = append(member.Command, "--replicaof", primaryHost, primaryPort)
	}
	client := redis.NewClient(&redis.Options{Addr: member.Address})
	defer client.Close()
	err := l.startProcess(ctx, member, func() error {
		replication, err := client.Info(ctx, "replication").Result()
		if strings.Contains(replication, "master_link_status:down") {
			return errors.New("the replica is not connected")
		}
		return err
	})
	if err != nil {
		return err
	}
	return startAdminServer(getAdminAddress(member), member.PID, isAlwaysReady, nil)
}

// valkeyStore keeps each block under its own key, and a node's tokens in one stream.
type valkeyStore struct {
	client    *redis.Client
	streamKey string
}

func newValkeyStore(address, streamKey string) *valkeyStore {
	return &valkeyStore{streamKey: streamKey, client: redis.NewClient(&redis.Options{
		Addr: address, ReadTimeout: 2 * commandTimeout, ReadBufferSize: connectionBufferSize, WriteBufferSize: connectionBufferSize,
	})}
}

// saveTokens writes the new blocks of sequences, and tokens, in one round trip, and
// returns once the replica has them.
func (v *valkeyStore) saveTokens(ctx context.Context, sequences []*sequence, tokens []token) error {
	pipeline := v.client.Pipeline()
	for _, s := range sequences {
		for ; s.savedBlockCount < s.blocks.Len(); s.savedBlockCount++ {
			pipeline.Set(ctx, formatBlockKey(s, s.savedBlockCount), s.blocks.At(s.savedBlockCount), 0)
		}
	}
	if len(tokens) > 0 {
		pipeline.XAdd(ctx, &redis.XAddArgs{Stream: v.streamKey, Values: []any{"tokens", encodeTokens(tokens)}})
	}
	wait := pipeline.Do(ctx, "WAIT", 1, commandTimeout.Milliseconds())
	if _, err := pipeline.Exec(ctx); err != nil {
		return err
	}
	if wait.Val() == int64(0) {
		return fmt.Errorf("the replica did not acknowledge within %v", commandTimeout)
	}
	return nil
}

func encodeTokens(tokens []token) []byte {
	encoded := make([]byte, 0, 96*len(tokens))
	for _, t := range tokens {
		encoded = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(encoded, t.SequenceID), t.Value)
		for _, field := range [][]byte{t.Text, t.State} {
			encoded = append(binary.AppendUvarint(encoded, uint64(len(field))), field...)
		}
	}
	return encoded
}

// loadBlocks reads the first blockCount blocks of s into the node's memory.
func (v *valkeyStore) loadBlocks(ctx context.Context, s *sequence, blockCount int) error {
	for s.savedBlockCount = blockCount; s.blocks.Len() < blockCount; {
		pipeline := v.client.Pipeline()
		for index := s.blocks.Len(); index < min(s.blocks.Len()+blockBatchSize, blockCount); index++ {
			pipeline.Get(ctx, formatBlockKey(s, index))
		}
		replies, err := pipeline.Exec(ctx)
		if err != nil {
			return err
		}
		for _, reply := range replies {
			block, err := s.blocks.Append()
			if err != nil {
				return err
			}
			copy(block, reply.(*redis.StringCmd).Val())
		}
	}
	return nil
}

func (v *valkeyStore) deleteBlocks(ctx context.Context, s *sequence) error {
	if s.savedBlockCount == 0 {
		return nil
	}
	keys := make([]string, s.savedBlockCount)
	for index := range keys {
		keys[index] = formatBlockKey(s, index)
	}
	return v.client.Unlink(ctx, keys...).Err()
}

func formatBlockKey(s *sequence, index int) string {
	return strconv.FormatUint(s.id, 36) + ":" + strconv.Itoa(index)
}
