package openai

import "github.com/caldera-inference/tandem/internal/member/tenant"

// ListPendingSessions is api.Config.ListPendingSessions for the value of a conversation.
func ListPendingSessions(owner tenant.Tenant, value []byte) (keys []string) {
	var stored conversation
	_ = sourceDecoder.Unmarshal(value, &stored) // No response can complete another value.
	for _, pending := range stored.Pending {
		if turn, err := parseID(owner, responseIDPattern, pending.ID); err == nil {
			keys = append(keys, owner.MakeKey(turn.SessionID))
		}
	}
	return keys
}
