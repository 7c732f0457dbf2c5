package sessionapi

import (
	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/gateway/jsonbody"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// status is the JSON representation of a session.
type status struct {
	ID             string     `json:"id"`
	Model          string     `json:"model,omitempty"`
	State          string     `json:"state"`
	Cell           string     `json:"cell"`
	Epoch          uint64     `json:"epoch"`
	Owner          string     `json:"owner"`
	Buddies        []string   `json:"buddies"`
	Standby        *string    `json:"standby"`
	CompleteCopies int        `json:"complete_copies"`
	Protection     string     `json:"protection,omitempty"`
	SameRack       bool       `json:"same_rack"`
	LastEventID    uint64     `json:"last_event_id"`
	ContextTokens  uint64     `json:"context_tokens"`
	Failure        *api.Error `json:"failure,omitempty"`
}

// newStatus describes a live session, or a failed one if failure is set.
func newStatus(sessionID string, reply *wire.Reply, failure *api.Error) status {
	result := status{
		ID:             sessionID,
		Model:          reply.Status.Model,
		State:          "idle",
		Cell:           reply.Cell.String(),
		Epoch:          reply.Record.Epoch,
		Owner:          reply.Status.Owner,
		Buddies:        append([]string{}, reply.Status.Buddies...),
		Standby:        jsonbody.MakeNullable(reply.Status.Standby),
		CompleteCopies: reply.Status.CompleteCopies,
		Protection:     string(wire.DescribeProtection(reply.Status.IsLogOnly, reply.Status.Repairing)),
		SameRack:       reply.Status.SameRack,
		LastEventID:    reply.Status.LastEventID,
		ContextTokens:  reply.Status.ContextTokens,
		Failure:        failure,
	}
	if reply.Status.Generating {
		result.State = "generating"
	}
	if reply.IsFromStore {
		result.Cell, result.Protection = "", "stored"
	}
	if failure != nil {
		result.State, result.Protection = "failed", ""
	}
	return result
}
