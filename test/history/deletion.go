package history

import (
	"bytes"
	"errors"
	"net/http"
	"slices"
	"syscall"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// followsDeletion reports whether another request may have deleted the session
// before exchange ended.
func (c *checker) followsDeletion(exchange *Exchange) bool {
	end := exchange.getEndTime()
	return slices.ContainsFunc(c.sessionExchanges[exchange.Request.SessionID], func(other *Exchange) bool {
		return other != exchange && other.Operation == wire.OperationDelete && other.SentAt < end && c.mayHaveDeleted(other, end)
	})
}

// mayHaveDeleted reports whether the delete request can have taken effect before
// end. Without a response, or with status 503, a write to etcd may have been sent.
func (c *checker) mayHaveDeleted(request *Exchange, end time.Duration) bool {
	sessionID := request.Request.SessionID
	if request.Status != 0 && request.Status != http.StatusServiceUnavailable || errors.Is(request.Err, syscall.ECONNREFUSED) {
		return request.Status == http.StatusNoContent
	}
	// A gateway deletes a failed session itself, and sends the request for any other to a node.
	hasFailed := slices.ContainsFunc(c.Records, func(record Record) bool { return record.SessionID == sessionID && record.Failure != "" })
	return len(c.Messages) == 0 || hasFailed || slices.ContainsFunc(c.Messages, func(message Message) bool {
		body, isRequest := message.Body.(*wire.Request)
		return isRequest && body.Operation == wire.OperationDelete && message.SessionID == sessionID && message.Time > request.SentAt && message.Time < end
	})
}

// mayBeCreatedAfter reports whether a create of the session can take effect after
// start. One that has succeeded by then cannot.
func (c *checker) mayBeCreatedAfter(sessionID string, start time.Duration) bool {
	return slices.ContainsFunc(c.sessionExchanges[sessionID], func(exchange *Exchange) bool {
		return exchange.Operation == wire.OperationCreate && (exchange.Status != http.StatusOK || exchange.RespondedAt > start)
	})
}

// checkCreations checks that the directory stores no second session for a create
// that has succeeded, however briefly.
func (c *checker) checkCreations() {
	wasCreated := map[string]bool{}
	for _, record := range c.Records {
		if record.Epoch != 1 || record.Failure != "" {
			continue
		}
		// record.Time is only an upper bound, so the write's causes give the lower one.
		var writtenAfter time.Duration
		if wasCreated[record.SessionID] {
			exchanges := c.sessionExchanges[record.SessionID]
			// Before any delete, the node has removed a session whose creation had timed out.
			index := slices.IndexFunc(exchanges, func(e *Exchange) bool { return e.Operation == wire.OperationDelete && e.SentAt < record.Time })
			if index >= 0 {
				writtenAfter = exchanges[index].SentAt
			}
			if index := slices.IndexFunc(c.Messages, func(m Message) bool { return m.UID == record.UID }); index >= 0 {
				writtenAfter = max(writtenAfter, c.Messages[index].Time)
			}
		}
		if !c.mayBeCreatedAfter(record.SessionID, writtenAfter) {
			c.reportf(record.SessionID, "the directory stored UID %d at %v, although no create was pending after %v", record.UID, record.Time, writtenAfter)
		}
		wasCreated[record.SessionID] = true
	}
}

// checkRequestsAfterDeletion checks that no request finds a session whose delete
// has succeeded.
func (c *checker) checkRequestsAfterDeletion() {
	for sessionID, exchanges := range c.sessionExchanges {
		index := slices.IndexFunc(exchanges, func(e *Exchange) bool { return e.Operation == wire.OperationDelete && e.Status == http.StatusNoContent })
		if index < 0 || c.mayBeCreatedAfter(sessionID, exchanges[index].SentAt) {
			continue
		}
		deletedAt := exchanges[index].RespondedAt
		for _, exchange := range exchanges[index+1:] {
			isUndecided := exchange.Status == 0 || len(exchange.Events) <= 1 && exchange.parseOutcome().Error.Retryable
			if exchange.SentAt > deletedAt && exchange.Status != http.StatusNotFound && !isUndecided {
				c.reportf(sessionID, "the request at %v has status %d, although the session was deleted at %v", exchange.SentAt, exchange.Status, deletedAt)
			}
		}
	}
}

// checkRequestsAfterFailure checks that no request is served once a client has been told
// that the session has failed.
func (c *checker) checkRequestsAfterFailure() {
	finalCodes := []wire.Code{wire.CodeSessionLost, wire.CodeProtectionLost}
	for sessionID, exchanges := range c.sessionExchanges {
		index := slices.IndexFunc(exchanges, func(e *Exchange) bool { return slices.Contains(finalCodes, e.parseOutcome().Error.Code) })
		if index < 0 {
			continue
		}
		failedAt := exchanges[index].getEndTime()
		for _, exchange := range exchanges[index+1:] {
			hasEvent := len(exchange.Events) > 0 && exchange.Events[0].parseFields().kind != kindError
			isLive := exchange.Operation == wire.OperationStatus && exchange.Status == http.StatusOK && !bytes.Contains(exchange.Remainder, []byte(`"failed"`))
			if exchange.SentAt > failedAt && (hasEvent || isLive) {
				c.reportf(sessionID, "the request at %v was served, although the session had failed at %v", exchange.SentAt, failedAt)
			}
		}
	}
}
