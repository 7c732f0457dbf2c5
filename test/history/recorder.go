package history

import (
	"maps"
	"path"
	"slices"
	"sync"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Recorder accumulates the History of one cluster. It is safe for concurrent use.
type Recorder struct {
	origin time.Time

	mutex      sync.Mutex
	history    History
	sessionIDs map[wire.UID]string
	calls      map[callKey]callTarget
}

// NewRecorder returns an empty Recorder for nodes that have blockSize and linkBudget.
func NewRecorder(blockSize, linkBudget int) *Recorder {
	return &Recorder{
		origin:     time.Now(),
		history:    History{BlockSize: blockSize, LinkBudget: linkBudget, Members: map[wire.MemberID]wire.Member{}},
		sessionIDs: map[wire.UID]string{},
		calls:      map[callKey]callTarget{},
	}
}

// SetLayout sets History.Layout. It must precede all other calls.
func (r *Recorder) SetLayout(layout fake.Layout) { r.history.Layout = layout }

// GetOrigin returns the wall-clock time at which the Recorder's clock was 0.
func (r *Recorder) GetOrigin() time.Time { return r.origin }

// ReadClock returns the current time of the History.
func (r *Recorder) ReadClock() time.Duration { return time.Since(r.origin) }

// TakeHistory returns the History so far and starts a new one. The caller must
// have closed all response bodies.
func (r *Recorder) TakeHistory() *History {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	taken := r.history
	r.history = History{BlockSize: taken.BlockSize, Layout: taken.Layout, LinkBudget: taken.LinkBudget, Members: maps.Clone(taken.Members)}
	return &taken
}

// AddMember records an incarnation.
func (r *Recorder) AddMember(member wire.Member) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.history.Members[member.ID] = member
}

// GetName returns the name of the incarnation id.
func (r *Recorder) GetName(id wire.MemberID) string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.history.getName(id)
}

// AddRecord records a value of the directory key that ends with a session's ID.
func (r *Recorder) AddRecord(key string, record wire.Record) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.history.Records = append(r.history.Records, Record{r.ReadClock(), path.Base(key), record})
}

// AddFault records a fault of the named member.
func (r *Recorder) AddFault(kind FaultKind, member string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.history.Faults = append(r.history.Faults, Fault{r.ReadClock(), kind, member})
}

// AddFrame records a result of DecodeFrame that is about to be forwarded.
func (r *Recorder) AddFrame(frame Frame, messages []Message) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	frame.Time = r.ReadClock()
	r.history.Frames = append(r.history.Frames, frame)
	for _, message := range messages {
		message.Time = frame.Time
		r.history.Messages = append(r.history.Messages, message)
	}
}

// HasRecentMove reports whether a planned move of the session beyond epoch was prepared
// within maxAge.
func (r *Recorder) HasRecentMove(sessionID string, epoch uint64, maxAge time.Duration) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	oldestTime := r.ReadClock() - maxAge
	for _, message := range slices.Backward(r.history.Messages) {
		if message.Time < oldestTime {
			break
		}
		prepare, isPrepare := message.Body.(*wire.Prepare)
		if isPrepare && prepare.IsJoint && prepare.Next.Epoch > epoch && message.SessionID == sessionID {
			return true
		}
	}
	return false
}

// GetSessionID returns the ID of the session that was prepared with uid.
func (r *Recorder) GetSessionID(uid wire.UID) string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.sessionIDs[uid]
}

// AddBlock records a block that is about to be forwarded.
func (r *Recorder) AddBlock(block Block) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	block.Time = r.ReadClock()
	r.history.Blocks = append(r.history.Blocks, block)
}
