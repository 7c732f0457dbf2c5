package main

import (
	"cmp"
	"encoding/gob"
	"encoding/json"
	"fmt"
	"net"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/caldera-inference/tandem/client"
)

const (
	redialInterval    = 50 * time.Millisecond
	keepAliveInterval = 5 * time.Second
	// maxQueuedAssignments exceeds what a benchmark sends to a node during one restore.
	maxQueuedAssignments = 1 << 16
	maxQueuedEvents      = 256
)

// gateway holds the tokens of its sessions, which are lost with it.
type gateway struct {
	streamCount atomic.Int64

	mutex    sync.Mutex // guards the following, and all their fields
	links    []*link
	sessions map[uint64]*session // by sequence ID
}

// link is a live connection to a node.
type link struct {
	assignments  chan *assignment
	sessionCount int
}

type session struct {
	// assignment is what a new node needs to continue after the last received token.
	assignment
	link        *link // nil while no node holds the sequence
	lastEventID uint64

	inputTokens, outputTokens int
	// events feeds the turn's handler, which ends when it is closed. It is nil if
	// there is no handler.
	events chan []byte
	// hasProgressed reports a token since the last keep-alive check.
	hasProgressed bool
}

// maintainLink connects to the node at address whenever it is up.
func (g *gateway) maintainLink(address string) {
	for ; ; time.Sleep(redialInterval) {
		connection, err := net.Dial("tcp", address)
		if err != nil {
			continue
		}
		l := &link{assignments: make(chan *assignment, maxQueuedAssignments)}
		go func() {
			encoder := gob.NewEncoder(connection)
			for message := range l.assignments {
				_ = encoder.Encode(message) // The decoder reports a broken connection.
			}
		}()
		g.addLink(l)
		for decoder := gob.NewDecoder(connection); ; {
			var tokens []token
			if decoder.Decode(&tokens) != nil {
				break
			}
			g.deliverTokens(tokens)
		}
		connection.Close()
		g.removeLink(l)
	}
}

func (g *gateway) addLink(l *link) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.links = append(g.links, l)
	g.migrateSessions(nil)
}

func (g *gateway) removeLink(l *link) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	close(l.assignments)
	g.links = slices.DeleteFunc(g.links, func(other *link) bool { return other == l })
	g.migrateSessions(l)
}

// migrateSessions moves the running turns of from to other nodes. An idle session
// moves with its next turn.
func (g *gateway) migrateSessions(from *link) {
	migratedCounts := map[*link]int{}
	for _, s := range g.sessions {
		if s.link != from {
			continue
		}
		// Even shares keep the longest queue of restores, and so the pause, short.
		if s.link = nil; s.MaxTokens > 0 {
			g.assignTurn(s, func(l *link) int { return migratedCounts[l] })
			migratedCounts[s.link]++
		}
	}
}

// assignTurn sends the running turn to its node, or else to the one with the least load.
func (g *gateway) assignTurn(s *session, getLoad func(*link) int) {
	message := s.assignment
	switch {
	case s.link != nil:
		message.Context, message.State = nil, nil
	case len(g.links) == 0:
		return
	default:
		s.link = slices.MinFunc(g.links, func(a, b *link) int { return cmp.Compare(getLoad(a), getLoad(b)) })
		s.link.sessionCount++
	}
	s.link.assignments <- &message
}

func (g *gateway) deliverTokens(tokens []token) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for len(tokens) > 0 {
		count := 1
		for count < len(tokens) && tokens[count].SequenceID == tokens[0].SequenceID {
			count++
		}
		if s := g.sessions[tokens[0].SequenceID]; s != nil {
			s.deliverStep(tokens[:count])
		}
		tokens = tokens[count:]
	}
}

// deliverStep sends the session's tokens of one step in one write.
func (s *session) deliverStep(tokens []token) {
	events := make([]byte, 0, 80*len(tokens))
	for _, t := range tokens {
		events = s.appendToken(events, t)
	}
	s.sendEvent(events)
	if s.MaxTokens == 0 {
		s.endResponse()
	}
}

// appendToken adds t to the session, and appends its events to events.
func (s *session) appendToken(events []byte, t token) []byte {
	s.Context, s.Input, s.State = append(append(s.Context, s.Input...), t.Value), nil, t.State
	s.MaxTokens--
	s.outputTokens++
	s.lastEventID++
	s.hasProgressed = true

	text, _ := json.Marshal(string(t.Text)) // A string always encodes.
	events = strconv.AppendUint(append(events, "id: "...), s.lastEventID, 10)
	events = strconv.AppendUint(append(events, "\nevent: token\ndata: {\"token\":"...), uint64(t.Value), 10)
	events = append(append(append(events, `,"text":`...), text...), "}\n\n"...)
	if s.MaxTokens == 0 {
		s.lastEventID++
		done, _ := json.Marshal(client.Done{FinishReason: "length", InputTokens: s.inputTokens, OutputTokens: s.outputTokens, ContextTokens: len(s.Context)})
		events = fmt.Appendf(events, "id: %d\nevent: done\ndata: %s\n\n", s.lastEventID, done)
	}
	return events
}

// sendEvent disconnects a client that is maxQueuedEvents behind.
func (s *session) sendEvent(event []byte) {
	select {
	case s.events <- event:
	default:
		s.endResponse()
	}
}

func (s *session) endResponse() {
	if s.events != nil {
		close(s.events)
		s.events = nil
	}
}

// sendKeepAlives keeps clients connected during a long restore. One ticker for all
// streams costs less than a timer in each handler.
func (g *gateway) sendKeepAlives() {
	for range time.Tick(keepAliveInterval) {
		g.mutex.Lock()
		for _, s := range g.sessions {
			if !s.hasProgressed {
				s.sendEvent([]byte(": keep-alive\n"))
			}
			s.hasProgressed = false
		}
		g.mutex.Unlock()
	}
}
