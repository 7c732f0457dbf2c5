package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"hash/maphash"
	"net"
	"net/http"
	"os"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/engine/fake"
)

const maxRequestSize = 32 << 20

// sequenceSeed turns session IDs into sequence IDs that differ between gateways.
var sequenceSeed = maphash.MakeSeed()

// turnRequest is the body of a request that creates a session or starts a later turn.
type turnRequest struct {
	ID        string `json:"id"`
	Model     string `json:"model"`
	Seed      uint64 `json:"seed"`
	Prompt    string `json:"prompt"`
	After     uint64 `json:"after"`
	Input     string `json:"input"`
	MaxTokens int    `json:"max_tokens"`
}

// runGateway serves the part of the session API that a benchmark needs: create, turn
// and delete. All other requests get 404.
func runGateway(s *settings) error {
	listener, err := net.Listen("tcp", s.listen)
	if err != nil {
		return err
	}
	g := &gateway{sessions: map[uint64]*session{}}
	for _, address := range s.nodeAddresses {
		go g.maintainLink(address)
	}
	go g.sendKeepAlives()
	isReady := func() bool {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		return len(g.links) == len(s.nodeAddresses)
	}
	gauges := map[string]func() float64{"tandem_gateway_streams": func() float64 { return float64(g.streamCount.Load()) }}
	if err := startAdminServer(s.adminListen, os.Getpid(), isReady, gauges); err != nil {
		return err
	}
	mux := http.NewServeMux()
	mux.HandleFunc("POST /v1/sessions", g.serveTurn)
	mux.HandleFunc("POST /v1/sessions/{id}/turns", g.serveTurn)
	mux.HandleFunc("GET /v1/sessions/{id}", g.serveStatus)
	mux.HandleFunc("DELETE /v1/sessions/{id}", g.serveDelete)
	mux.HandleFunc("/", http.NotFound)
	return http.Serve(listener, mux)
}

func (g *gateway) serveTurn(writer http.ResponseWriter, request *http.Request) {
	turn := turnRequest{ID: request.PathValue("id")}
	var events <-chan []byte
	err := json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxRequestSize)).Decode(&turn)
	if err == nil {
		events, err = g.startTurn(&turn)
	}
	if err != nil {
		writer.WriteHeader(http.StatusBadRequest)
		_ = json.NewEncoder(writer).Encode(map[string]any{"error": map[string]string{"code": "invalid_request", "message": err.Error()}})
		return
	}
	g.streamCount.Add(1)
	defer g.streamCount.Add(-1)
	writer.Header().Set("Content-Type", "text/event-stream")
	writer.Header().Set("Tandem-Session-Id", turn.ID)
	flusher := writer.(http.Flusher)
	flusher.Flush()
	for event := range events {
		if _, err := writer.Write(event); err != nil {
			return
		}
		if len(events) == 0 {
			flusher.Flush()
		}
	}
}

func (g *gateway) startTurn(turn *turnRequest) (<-chan []byte, error) {
	input, err := fake.RenderInput(engine.Input{Model: cmp.Or(turn.Model, fake.Model), Text: turn.Prompt + turn.Input})
	if err != nil {
		return nil, err
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	sequenceID := maphash.String(sequenceSeed, turn.ID)
	s := cmp.Or(g.sessions[sequenceID], &session{assignment: assignment{SequenceID: sequenceID, Model: turn.Model, Seed: turn.Seed}})
	if s.Model == "" || s.MaxTokens > 0 || turn.After != s.lastEventID || turn.MaxTokens <= 0 {
		return nil, errors.New("a turn requires a model, an idle session at the event after, and a positive max_tokens")
	}
	g.sessions[sequenceID] = s
	s.Input, s.MaxTokens, s.inputTokens, s.outputTokens = input, turn.MaxTokens, len(input), 0
	s.events = make(chan []byte, maxQueuedEvents)
	g.assignTurn(s, func(l *link) int { return l.sessionCount })
	return s.events, nil
}

// serveStatus answers the request that the Go client sends before a delete.
func (g *gateway) serveStatus(writer http.ResponseWriter, request *http.Request) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	sessionID := request.PathValue("id")
	s := g.sessions[maphash.String(sequenceSeed, sessionID)]
	if s == nil {
		http.NotFound(writer, request)
		return
	}
	_ = json.NewEncoder(writer).Encode(map[string]any{"id": sessionID, "model": s.Model, "last_event_id": s.lastEventID})
}

func (g *gateway) serveDelete(writer http.ResponseWriter, request *http.Request) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	s := g.sessions[maphash.String(sequenceSeed, request.PathValue("id"))]
	if s == nil {
		http.NotFound(writer, request)
		return
	}
	delete(g.sessions, s.SequenceID)
	s.endResponse()
	if s.link != nil {
		s.link.sessionCount--
		s.link.assignments <- &assignment{SequenceID: s.SequenceID, Delete: true}
	}
	writer.WriteHeader(http.StatusNoContent)
}
