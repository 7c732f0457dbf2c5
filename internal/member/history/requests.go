package history

import (
	"slices"
	"sync"
	"time"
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
	ended   []*Request // oldest first; stored elements are never modified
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

// FindRequests returns the latest request with id for each key. Clients may reuse an ID.
func (i *RequestIndex) FindRequests(id string) (found []*Request) {
	i.mutex.Lock()
	running, ended := i.running[id], i.ended
	i.mutex.Unlock()
	isFound := map[string]bool{}
	for _, request := range slices.Backward(append(slices.Clip(ended), running)) {
		if request != nil && request.ID == id && !isFound[request.Key] {
			isFound[request.Key] = true
			found = append(found, request)
		}
	}
	return found
}
