package history

import (
	"path"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

type callKey struct {
	gateway wire.MemberID
	callID  uint64
}

type callTarget struct {
	sessionID string
	uid       wire.UID
}

// DecodeFrame returns the messages of data with their sessions identified. They
// alias data. A relayed message is returned only on the last hop of its path.
func (r *Recorder) DecodeFrame(from, to wire.MemberID, data []byte) (Frame, []Message, error) {
	header, messages, err := appendMessages(nil, from, to, data)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index := range messages {
		r.identifySession(&messages[index])
	}
	return Frame{From: from, To: to, SenderTime: time.Duration(header.SentAt), Size: len(data)}, messages, err
}

func appendMessages(messages []Message, from, to wire.MemberID, frame []byte) (wire.Header, []Message, error) {
	var reader wire.FrameReader
	header, err := reader.ReadHeader(frame)
	for err == nil {
		var body wire.Message
		if body, err = reader.ReadMessage(); body == nil || err != nil {
			break
		}
		// The reader reuses the messages of these types.
		switch packed := body.(type) {
		case *wire.Append:
			body = new(*packed)
		case *wire.Ack:
			body = new(*packed)
		case *wire.Events:
			body = new(*packed)
		case *wire.Fetch:
			body = new(*packed)
		case *wire.Chunk:
			body = new(*packed)
		case *wire.Relay:
			if packed.Destination == to {
				_, messages, err = appendMessages(messages, packed.Source, to, packed.Frame)
			}
			continue
		}
		messages = append(messages, Message{From: from, To: to, Body: body})
	}
	return header, messages, err
}

// identifySession sets message.SessionID and message.UID.
func (r *Recorder) identifySession(message *Message) {
	var target callTarget
	switch body := message.Body.(type) {
	case *wire.Request:
		target = callTarget{path.Base(body.Key), body.UID}
		key := callKey{message.From, body.CallID}
		r.calls[key] = callTarget{target.sessionID, r.calls[key].uid}
	case *wire.Reply:
		key := callKey{message.To, body.CallID}
		if target = (callTarget{r.calls[key].sessionID, body.Record.UID}); body.Code == wire.CodeOK {
			r.calls[key] = target
		}
	case *wire.Events:
		target = r.calls[callKey{message.To, body.CallID}]
	case *wire.Flow:
		target = r.calls[callKey{message.From, body.CallID}]
	case *wire.Locate:
		target.sessionID = path.Base(body.Key)
	case *wire.Prepare:
		target = callTarget{path.Base(body.Key), body.Next.UID}
		r.sessionIDs[target.uid] = target.sessionID
	default:
		uid := getUID(body)
		target = callTarget{r.sessionIDs[uid], uid}
	}
	message.SessionID, message.UID = target.sessionID, target.uid
}

func getUID(body wire.Message) wire.UID {
	switch body := body.(type) {
	case *wire.Append:
		return body.UID
	case *wire.Ack:
		return body.UID
	case *wire.Reject:
		return body.UID
	case *wire.Fetch:
		return body.UID
	case *wire.Chunk:
		return body.UID
	case *wire.Follow:
		return body.Record.UID
	case *wire.Reserve:
		return body.UID
	case *wire.ReserveReply:
		return body.UID
	case *wire.PrepareReply:
		return body.UID
	case *wire.Abort:
		return body.UID
	case *wire.Notice:
		return body.Record.UID
	case *wire.Fence:
		return body.Record.UID
	case *wire.FenceAck:
		return body.UID
	}
	return 0
}

// DecodeEntries returns the entries of a part of a log, up to any malformed one.
func DecodeEntries(data []byte) (entries []wire.Entry) {
	for len(data) > 0 {
		var entry wire.Entry
		var err error
		if data, err = entry.Decode(data); err != nil {
			break
		}
		entries = append(entries, entry)
	}
	return entries
}
