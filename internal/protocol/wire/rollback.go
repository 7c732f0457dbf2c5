package wire

import "time"

// RollbackKey is the etcd key that counts the rollbacks of the directory, in hexadecimal.
// Nodes and gateways write it, and coordinators compare it with their leader's.
const RollbackKey = "/tandem/rollback"

// IsLostByReset reports whether a restore or rollback of the directory has ended the session.
// No member proposes that failure, so the owner reports it.
func (r *Record) IsLostByReset() bool { return r.Failure == CodeSessionLost && r.Proposer == 0 }

// KnownSession is a session that a node has known for Age, and whose record has existed.
type KnownSession struct {
	UID UID           `cbor:"1,keyasint,omitempty"`
	Age time.Duration `cbor:"2,keyasint,omitempty"`
}
