package router

import (
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// maxRequestStall is how long the process may be stalled during a directory
// request whose timeout still counts as a failure of the directory.
const maxRequestStall = 500 * time.Millisecond

// directoryClient owns the directory requests in progress, at most one for each route.
type directoryClient struct {
	environment Environment
	links       *linkTable
	ids         *idSequence

	pending map[uint64]directoryCall
}

// directoryCall is a directory request in progress.
type directoryCall struct {
	route  *route
	action wire.DirectoryAction
	// knownUID is that of the route's record when the request was issued. The
	// result says nothing about a session that the route learned of later.
	knownUID wire.UID
	// stallTime is the result of getStallTime when the request was issued.
	stallTime time.Duration
}

// getStallTime returns a value that grows only while the process is stalled.
func (c *directoryClient) getStallTime() time.Duration {
	return time.Duration(c.links.GetTime()) - time.Duration(c.links.GetRunTime())
}

func (c *directoryClient) readRecord(rt *route, action wire.DirectoryAction) {
	if !rt.directoryBusy {
		c.callDirectory(rt, wire.DirectoryRequest{Action: action})
	}
}

func (c *directoryClient) callDirectory(rt *route, request wire.DirectoryRequest) {
	request.ID = c.ids.allocateID()
	request.Key = rt.key
	rt.directoryBusy = true
	c.pending[request.ID] = directoryCall{rt, request.Action, rt.record.UID, c.getStallTime()}
	c.environment.CallDirectory(request)
}

// finishCall returns the request that result answers. isConclusive is false if a stall of
// this process can explain the result's error.
func (c *directoryClient) finishCall(result *wire.DirectoryResult) (request directoryCall, isConclusive bool) {
	request = c.pending[result.ID]
	delete(c.pending, result.ID)
	request.route.directoryBusy = false
	if result.Err == nil {
		return request, true
	}
	return request, c.getStallTime()-request.stallTime <= maxRequestStall
}
