package transport

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"strconv"
	"sync"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// A block connection with TLS leaves TLS's record layer after the handshake, because that copies each byte
// three more times and runs on one thread. Each record's prefix and each block is instead one message of
// AES-128-GCM. As in TLS, each direction has its own keys, and the nonce is the message's number.
// The keys come from the TLS session's exporter (RFC 8446, section 7.5). See journal/block-copies.md.
const (
	exporterLabel = "EXPERIMENTAL tandem blocks"
	keySize       = 16
	tagSize       = 16
	nonceSize     = 12
	// maxKeyBytes is the most data under one key. RFC 8446, section 5.5, allows five times as much.
	maxKeyBytes = 1 << 36
)

// sealSequence numbers the messages of one direction. It is not safe for concurrent use, but its results are independent.
type sealSequence struct {
	secret                       []byte
	messagesPerKey, messageCount uint64
	aead                         cipher.AEAD
}

// newSealSequence returns the sequence of the messages of the dialer, or of the acceptor.
func newSealSequence(conn *tls.Conn, isFromDialer bool, blockSize int) (*sealSequence, error) {
	state := conn.ConnectionState()
	secret, err := state.ExportKeyingMaterial(exporterLabel, []byte(strconv.FormatBool(isFromDialer)), sha256.Size)
	return &sealSequence{secret: secret, messagesPerKey: maxKeyBytes / uint64(max(blockSize, BlockOverhead))}, err
}

// seal encrypts or decrypts one message.
type seal struct {
	aead   cipher.AEAD
	number uint64
}

func (s *sealSequence) takeSeal() seal {
	if s.messageCount%s.messagesPerKey == 0 {
		s.aead = deriveAEAD(s.secret, s.messageCount)
	}
	s.messageCount++
	return seal{s.aead, s.messageCount}
}

func deriveAEAD(secret []byte, firstNumber uint64) (aead cipher.AEAD) {
	key, err := hkdf.Expand(sha256.New, secret, strconv.FormatUint(firstNumber, 10), keySize)
	var block cipher.Block
	if err == nil {
		block, err = aes.NewCipher(key)
	}
	if err == nil {
		aead, err = cipher.NewGCM(block)
	}
	if err != nil {
		panic(err) // The sizes are constant, and no member seals blocks in FIPS mode.
	}
	return aead
}

// sealBuffer is the memory for the ciphertext of one batch.
type sealBuffer struct {
	data  []byte
	nonce [nonceSize]byte
}

var sealBuffers = sync.Pool{New: func() any { return new(sealBuffer) }}

func (b *sealBuffer) formatNonce(s seal) []byte {
	binary.BigEndian.PutUint64(b.nonce[nonceSize-8:], s.number)
	return b.nonce[:]
}

func (b *sealBuffer) appendSealed(s seal, plaintext []byte) {
	b.data = s.aead.Seal(b.data, b.formatNonce(s), plaintext, nil)
}

// openInto decrypts the buffer's data, which is one message, into the start of plaintext.
func (b *sealBuffer) openInto(s seal, plaintext []byte) error {
	if _, err := s.aead.Open(plaintext[:0], b.formatNonce(s), b.data, nil); err != nil {
		return fmt.Errorf("message %d of a block connection is not authentic: %w", s.number, wire.ErrMalformed)
	}
	return nil
}
