package prefix

import (
	"cmp"
	"slices"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Candidate is a session that shares a prefix with the input of a Search.
type Candidate struct {
	Key    string
	Record wire.Record
	// SharedBytes is a lower bound of the common prefix.
	SharedBytes int
	// IsExtended reports that the input appears to be the session's next turn.
	IsExtended bool
	// IsParent reports that the input has an answer from the session's conversation.
	IsParent bool
}

// Search collects the answers of index nodes for one input. It asks first about the input's
// conversation, and only then about its root, which many conversations share.
type Search struct {
	// Candidates has the best first.
	Candidates []Candidate

	tenant    string
	signature wire.Signature
	anchors   []uint64
}

func hasHistory(signature *wire.Signature) bool {
	return signature.ConversationAnchor != 0 && signature.FirstTurnLength < signature.Length
}

// NewSearch returns a Search for the create with key and signature.
func NewSearch(key string, signature wire.Signature) Search {
	search := Search{tenant: GetTenant(key), signature: signature}
	if hasHistory(&signature) {
		search.anchors = append(search.anchors, signature.ConversationAnchor)
	}
	if signature.RootAnchor != 0 {
		search.anchors = append(search.anchors, signature.RootAnchor)
	}
	return search
}

// TakeAnchor returns the anchor whose index nodes to ask next, or 0 if the search has ended.
func (s *Search) TakeAnchor() uint64 {
	if len(s.anchors) == 0 || (len(s.Candidates) > 0 && s.Candidates[0].SharedBytes >= s.signature.FirstTurnLength) {
		return 0
	}
	anchor := s.anchors[0]
	s.anchors = s.anchors[1:]
	return anchor
}

// GetInputSize returns the wire.Signature.Length of the input.
func (s *Search) GetInputSize() int { return s.signature.Length }

// NewLookup returns the message for an index node.
func (s *Search) NewLookup(id uint64) *wire.Lookup {
	return &wire.Lookup{ID: id, Tenant: s.tenant, Hashes: s.signature.Hashes}
}

// HasContinuation reports whether the best candidate can be continued.
func (s *Search) HasContinuation() bool { return len(s.Candidates) > 0 && s.Candidates[0].IsExtended }

// HasLastTurn reports whether that candidate has the turn before the input, so that none can be better.
func (s *Search) HasLastTurn() bool {
	return s.HasContinuation() && s.Candidates[0].SharedBytes >= s.signature.LastTurnLength
}

// AddMatches merges the answer of one index node. It ignores the sessions of other tenants.
func (s *Search) AddMatches(matches []wire.Match) {
	for _, match := range matches {
		isValid := match.HashIndex >= 0 && match.HashIndex < len(s.signature.Offsets) && match.Record.Owner != 0 && match.Record.IsValid()
		if !isValid || GetTenant(match.Key) != s.tenant {
			continue
		}
		candidate := Candidate{Key: match.Key, Record: match.Record, SharedBytes: s.signature.Offsets[match.HashIndex], IsExtended: s.extendsMatch(&match)}
		candidate.IsParent = hasHistory(&s.signature) && candidate.SharedBytes >= s.signature.FirstTurnLength
		index := slices.IndexFunc(s.Candidates, func(other Candidate) bool { return other.Record.UID == match.Record.UID })
		if index < 0 {
			s.Candidates = append(s.Candidates, candidate)
		} else if known := &s.Candidates[index]; candidate.Record.Epoch > known.Record.Epoch || candidate.SharedBytes > known.SharedBytes {
			*known = candidate
		}
	}
	slices.SortStableFunc(s.Candidates, func(a, b Candidate) int { return cmp.Compare(b.getRank(), a.getRank()) })
}

// AddParent puts first the session that the client has named as that of the previous turn. Its
// hint does not cover the turns that were only appended to it.
func (s *Search) AddParent(key string, record wire.Record) {
	parent := Candidate{Key: key, Record: record, SharedBytes: s.signature.LastTurnLength, IsParent: true}
	if len(s.Candidates) == 0 || s.Candidates[0].SharedBytes < parent.SharedBytes {
		s.Candidates = slices.Insert(s.Candidates, 0, parent)
	}
}

func (c *Candidate) getRank() int {
	if c.IsExtended {
		return 2*c.SharedBytes + 1
	}
	return 2 * c.SharedBytes
}

// extendsMatch needs an equal hash at the end of a conversation's earlier input. Plain text
// has no such hash, so there it suffices that no hash differs.
func (s *Search) extendsMatch(match *wire.Match) bool {
	signature := &s.signature
	if !signature.IsContinuable || !match.IsContinuable || match.HashIndex == len(signature.Offsets)-1 {
		return false
	}
	if signature.ConversationAnchor != 0 {
		return signature.Offsets[match.HashIndex] == match.Length
	}
	return signature.Offsets[match.HashIndex+1] > match.Length
}
