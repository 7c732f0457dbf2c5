package sim

import (
	"fmt"
	"strings"
	"time"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/operations/workload"
	"github.com/caldera-inference/tandem/internal/protocol/prefix"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// poisonSeed marks an input on which every engine fails. The seed of any other session is
// below it, and equals the index of its tenant modulo maxTenantCount.
const (
	poisonSeed     = 1 << 20
	maxTenantCount = 8
)

func formatKey(tenantIndex int, sessionID string) string {
	return fmt.Sprint(tenantIndex, "/", sessionID)
}

// drawSeed returns a seed from which a simulatedEngine can tell the tenant of key.
func (w *world) drawSeed(key string) uint64 {
	var tenantIndex uint64
	if name, _, hasTenant := strings.Cut(key, "/"); hasTenant {
		tenantIndex = uint64(name[0] - '0')
	}
	return w.random.Uint64N(1000)*maxTenantCount + tenantIndex
}

// conversation is a client that resends its whole history with each turn.
type conversation struct {
	world    *world
	plan     workload.Session
	model    string
	lifetime wire.Lifetime
	// resendsTokens sends answers back as their tokens, as previous_response_id does.
	resendsTokens bool
	// eraseShare is the probability that the client erases a turn that has ended.
	eraseShare float64

	turnIndex int
	// messages is the system prompt, followed by an input and an answer for each turn.
	messages []engine.Message
	answer   engine.Message
}

func (w *world) newConversation(plan workload.Session, model string) *conversation {
	return &conversation{
		world: w, plan: plan, model: model, lifetime: wire.LifetimeEphemeral, eraseShare: 1,
		messages: []engine.Message{{Role: engine.RoleSystem, Text: plan.System.Generate()}},
	}
}

// startRandomConversations starts one conversation, or the same one for two clients, which
// may belong to different tenants. All tenants have the same system prompt.
func (w *world) startRandomConversations() {
	spec := workload.Spec{
		IsHeavyTailed: true, SystemTokens: w.systemTokens, PromptTokens: 20, InputTokens: 20, MaxTokens: 10, TurnCount: 6,
		MaxContextTokens: 1500, ThinkTime: 150 * time.Millisecond, TimeScale: 1, BranchShare: 0.3, TenantCount: 1,
	}
	plan, model := spec.PlanSession(w.random), drawElement(w, fake.Model, fake.RandomModel)
	for index := range plan.Turns {
		plan.Turns[index].MaxTokens = min(plan.Turns[index].MaxTokens, 120) // it must end within recoveryTimeout
	}
	for range drawElement(w, 1, 1, 1, 2) {
		plan.TenantIndex = drawElement(w, 0, 0, 1)
		c := w.newConversation(plan, model)
		c.resendsTokens = w.drawBool(0.4)
		c.eraseShare = 0.9
		if w.drawBool(0.5) && w.store == nil { // A storeCall is the client of a stored turn.
			c.lifetime = wire.LifetimeDefault
			c.eraseShare = 0.2
		}
		w.scheduleEvent(w.drawOffset(600*time.Millisecond), c.startTurn)
	}
}

// appendInput replaces the messages after the history of the current turn by its input.
func (c *conversation) appendInput() {
	turn := &c.plan.Turns[c.turnIndex]
	c.messages = append(c.messages[:1+2*turn.HistoryLength], engine.Message{Role: engine.RoleUser, Text: turn.Input.Generate()})
}

// startTurn sends the current turn as a new request.
func (c *conversation) startTurn() {
	w := c.world
	if w.workload.isStopped {
		return
	}
	c.appendInput()
	c.answer = engine.Message{Role: engine.RoleAssistant}
	request := wire.Request{
		Operation: wire.OperationCreate, Key: formatKey(c.plan.TenantIndex, fmt.Sprint("chat-", len(w.workload.calls))), KeyIsNew: true,
		Nonce: w.random.Uint64() | 1, Model: c.model, Lifetime: c.lifetime, MaxTokens: uint64(c.plan.Turns[c.turnIndex].MaxTokens),
		Input: wire.AppendMessages(nil, c.messages...), IsConversation: true,
	}
	request.Trace.RequestID = request.Key
	request.Seed = w.drawSeed(request.Key)
	request.Signature = prefix.ComputeSignature(&request)
	call := w.startCall(request)
	call.conversation = c
	call.prefillDuration = time.Duration(c.plan.Turns[c.turnIndex].Input.TokenCount) * w.prefillTokenDuration
}

func isConversationKey(key string) bool { return strings.Contains(key, "/chat-") }

func (c *conversation) appendToken(entry *wire.Entry) {
	c.answer.Text += string(entry.Text)
	if c.resendsTokens {
		c.answer.Tokens = append(c.answer.Tokens, entry.Token)
	}
}

// finishTurn follows the done event of the turn that follows event after in the session with key.
func (c *conversation) finishTurn(key string, after uint64) {
	w := c.world
	if w.drawBool(c.eraseShare) {
		w.scheduleRequest(w.drawDuration(100*time.Microsecond, 300*time.Millisecond), wire.Request{Operation: wire.OperationErase, Key: key, After: after})
	}
	c.messages = append(c.messages, c.answer)
	c.turnIndex++
	if c.turnIndex < len(c.plan.Turns) {
		w.scheduleEvent(c.plan.Turns[c.turnIndex].ThinkTime, c.startTurn)
	}
}
