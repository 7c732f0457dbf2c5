package history

import (
	"slices"
	"sync"
	"time"

	"github.com/caldera-inference/tandem/internal/member/tenant"
)

// maxEndedRequestCount limits the ended requests that a RequestIndex keeps.
const maxEndedRequestCount = 65536

// Request links a request's ID to its session or its refusal. It is immutable.
type Request struct {
	ID   string    `json:"id"`
	Time time.Time `json:"time"`
	// Key is the session's key. That of a refused request may have only a tenant.
	Key string `json:"key"`
	// Refusal is the error code of a refused request.
	Refusal string `json:"refusal,omitempty"`
}

// RequestIndex holds a gateway's running requests and its latest ended ones. The zero value
// is ready for concurrent use.
type RequestIndex struct {
	mutex   sync.Mutex
	running map[string]*Request
	// Both lists are ordered oldest first, and stored elements are never modified.
	ended, unauthenticated []*Request
}

// AddRunning keeps request at least until AddEnded.
func (i *RequestIndex) AddRunning(request *Request) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.running == nil {
		i.running = map[string]*Request{}
	}
	i.running[request.ID] = request
}

// AddEnded keeps request until maxEndedRequestCount later ones have ended.
func (i *RequestIndex) AddEnded(request *Request) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.running[request.ID] == request {
		delete(i.running, request.ID)
	}
	i.ended = appendBounded(i.ended, request, maxEndedRequestCount)
}

// AddUnauthenticated is AddEnded for a request without a valid API key, which displaces no request of a tenant.
func (i *RequestIndex) AddUnauthenticated(request *Request) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.unauthenticated = appendBounded(i.unauthenticated, request, maxEndedRequestCount)
}

// FindRequests returns, for each key, the latest request whose ID or session ID is id. Clients may reuse an ID.
func (i *RequestIndex) FindRequests(id string) (found []*Request) {
	i.mutex.Lock()
	running, ended, unauthenticated := i.running[id], i.ended, i.unauthenticated
	i.mutex.Unlock()
	isFound := map[string]bool{}
	for _, request := range slices.Backward(slices.Concat(unauthenticated, ended, []*Request{running})) {
		if request != nil && request.hasID(id) && !isFound[request.Key] {
			isFound[request.Key] = true
			found = append(found, request)
		}
	}
	return found
}

func (r *Request) hasID(id string) bool {
	_, sessionID := tenant.SplitKey(r.Key)
	return id != "" && (r.ID == id || sessionID == id)
}
