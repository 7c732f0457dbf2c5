package openai

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/gateway/completion"
	"github.com/caldera-inference/tandem/internal/gateway/jsonbody"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// temporaryChangePrefix starts the ID of a change that only its own request can repeat. A Unix time follows.
	temporaryChangePrefix = "at_"
	// changeRetention exceeds the duration of such a request and the difference between gateways' clocks.
	changeRetention = 10 * time.Minute
)

var conversationIDPattern = regexp.MustCompile(`^conv_[A-Z2-7]{26}$`)

// conversation is a list of items in the store, which is prepended to the input of the responses that name it.
type conversation struct {
	ID        string             `json:"id" cbor:"-"`
	Object    string             `json:"object" cbor:"-"`
	CreatedAt int64              `json:"created_at" cbor:"1,keyasint"`
	Metadata  map[string]string  `json:"metadata" cbor:"2,keyasint"`
	Items     []conversationItem `json:"-" cbor:"3,keyasint,omitempty"`
	// Pending has the responses whose items are not among Items yet. The next request after a response's end adds them,
	// so that needs neither its client nor its gateway.
	Pending []pendingResponse `json:"-" cbor:"4,keyasint,omitempty"`
	// ChangeIDs has the IDs of all responses that have been Pending, and those of newChangeID, so that no change applies twice.
	ChangeIDs []string `json:"-" cbor:"5,keyasint,omitempty"`
	// Revision tells the changes of two requests apart, which the store would take for one if their bytes were equal.
	Revision string `json:"-" cbor:"6,keyasint"`

	// isChanged reports that the conversation differs from its stored value, and hasRemovedText that it lacks text of that.
	isChanged, hasRemovedText bool
	// hasAddedText subjects the change to the tenant's quota.
	hasAddedText bool
}

type pendingResponse struct {
	ID    string            `cbor:"1,keyasint"`
	Input []completion.Item `cbor:"2,keyasint,omitempty"`
	// InputForms is empty, or has an element for each of Input.
	InputForms []itemForm `cbor:"3,keyasint,omitempty"`
}

// conversationEdit reads or changes a conversation. After an error, nothing is stored.
type conversationEdit func(*conversation) *api.Error

// newChangeID returns the ID of the change that request makes. A repetition with the same idempotency key has the same.
func newChangeID(request *api.Request) string {
	if completion.HasIdempotencyKey(request) {
		return fmt.Sprintf("key_%s_%x", completion.GetKeyedTurnID(request).SessionID, completion.HashRequest(request))
	}
	return fmt.Sprintf("%s%d_%.13s", temporaryChangePrefix, time.Now().Unix(), rand.Text())
}

// recordChange reports whether the change with id is new. The caller must then apply it.
func (c *conversation) recordChange(id string) (isNew bool) {
	if slices.Contains(c.ChangeIDs, id) {
		return false
	}
	oldestTime := time.Now().Add(-changeRetention).Unix()
	c.ChangeIDs = slices.DeleteFunc(c.ChangeIDs, func(earlierID string) bool {
		suffix, isTemporary := strings.CutPrefix(earlierID, temporaryChangePrefix)
		digits, _, _ := strings.Cut(suffix, "_")
		changeTime, _ := strconv.ParseInt(digits, 10, 64) // newChangeID has written a temporary one.
		return isTemporary && changeTime < oldestTime
	})
	c.ChangeIDs, c.isChanged = append(c.ChangeIDs, id), true
	return true
}

// newChange returns what stores c.
func (c *conversation) newChange() api.DocumentChange {
	c.Revision = rand.Text()
	value, _ := cbor.Marshal(c) // Its fields cannot fail.
	return api.DocumentChange{Value: value, AddsText: c.hasAddedText, RemovesText: c.hasRemovedText}
}

// byteCounter is an io.Writer that counts its bytes.
type byteCounter int

func (c *byteCounter) Write(data []byte) (int, error) {
	*c += byteCounter(len(data))
	return len(data), nil
}

// checkSize refuses a conversation that exceeds its limit. Only a response's output is added without this check.
func (c *conversation) checkSize() *api.Error {
	var size byteCounter
	_ = cbor.NewEncoder(&size).Encode(c) // Its fields cannot fail.
	return completion.CheckSize("the conversation's items would", int(size), wire.MaxSourceSize)
}

func newAbsentConversationError(id string) *api.Error {
	return api.NewError(wire.CodeNotFound, fmt.Sprintf("Conversation with id '%.160s' not found. It was deleted, or has expired.", id))
}

// editConversation applies edit, which may be nil, to the conversation with id, which then has the items of all its
// finished responses. It returns the result. edit is called again after a failed write; see recordChange.
func (h handlers) editConversation(request *api.Request, id string, edit conversationEdit) (*conversation, *api.Error) {
	return h.editStoredConversation(request, id, func(c *conversation) *api.Error {
		for _, pending := range slices.Clone(c.Pending) {
			if err := h.settleResponse(request, c, pending.ID); err != nil {
				return err
			}
		}
		if edit == nil {
			return nil
		}
		return edit(c)
	})
}

// editStoredConversation is editConversation without a read of the pending responses.
func (h handlers) editStoredConversation(request *api.Request, id string, edit conversationEdit) (c *conversation, err *api.Error) {
	if !conversationIDPattern.MatchString(id) {
		return nil, newAbsentConversationError(id)
	}
	err = h.service.UpdateDocument(request, id, func(value []byte) (none api.DocumentChange, err *api.Error) {
		if value == nil {
			return none, newAbsentConversationError(id)
		}
		c = &conversation{ID: id, Object: "conversation"}
		if err := sourceDecoder.Unmarshal(value, c); err != nil {
			return none, api.NewError(wire.CodeStoreCorrupt, "decode the conversation: "+err.Error())
		}
		restoreForms(c.Items)
		if err := edit(c); err != nil || !c.isChanged {
			return none, err
		}
		return c.newChange(), nil
	})
	return c, err
}

func (c *conversation) findPending(responseID string) int {
	return slices.IndexFunc(c.Pending, func(pending pendingResponse) bool { return pending.ID == responseID })
}

// dropPending removes the response with responseID and its input, if it is pending.
func (c *conversation) dropPending(responseID string) {
	if index := c.findPending(responseID); index >= 0 {
		c.Pending, c.isChanged, c.hasRemovedText = slices.Delete(c.Pending, index, index+1), true, true
	}
}

// provesNoOutput reports whether err, the result of reading a response, shows that it was deleted, has expired, was
// lost, or was refused by its engine. Any other error leaves open whether it has completed.
func provesNoOutput(err *api.Error) bool {
	return err.Status == http.StatusNotFound || err.Status == http.StatusGone || err.Code == wire.CodeInvalidRequest
}

// settleResponse moves the items of the response with id into c if it is pending and has ended, or drops it if it has no output.
func (h handlers) settleResponse(request *api.Request, c *conversation, id string) *api.Error {
	index := c.findPending(id)
	if index < 0 {
		return nil
	}
	query := responseQuery{owner: request.Tenant, pattern: responseIDPattern, id: id, isFromPath: true, isPoll: true}
	stored, call, err := h.openResponse(request.Context(), query)
	if err == nil && call.Reply.Turn.DoneID == 0 {
		call.Close()
		return nil
	}
	var output completion.Output
	if err == nil {
		output, err = completion.CollectOutput(request.Context(), call, stored.metadata.Options.Stop)
	}
	if err == nil && stored.metadata.StartsWithSummary {
		query.needsSource = true
		stored, err = h.findResponse(request.Context(), query)
	}
	switch {
	case err == nil:
		c.addResponse(c.Pending[index].listInput(), stored, output)
		c.Pending = slices.Delete(c.Pending, index, index+1)
	case provesNoOutput(err):
		c.dropPending(id)
	default:
		described := *err
		described.Message = fmt.Sprintf("the conversation needs the items of its response %s: %s", id, err.Message)
		return &described
	}
	return nil
}

// addResponse adds the input and the output of a finished response.
func (c *conversation) addResponse(input []conversationItem, response *storedResponse, output completion.Output) {
	earlierCount := len(c.Items)
	c.addItems(input)
	items := append(response.listLeadingItems(), response.listOutputItems(&output)...)
	formatted, outputItems := response.formatFinished(output).Output, make([]conversationItem, len(items))
	var outputSize byteCounter
	jsonbody.Write(&outputSize, formatted)
	for index, item := range items {
		if outputSize > wire.MaxSourceSize { // The log probabilities stay in the response.
			formatted[index] = response.formatItem(item, formatted[index].Status)
		}
		outputItems[index] = conversationItem{Item: item, itemForm: itemForm{JSON: jsonbody.Append(nil, formatted[index])}}
	}
	c.addItems(outputItems)
	c.limitSummaries(earlierCount, response.metadata.ConversationPrefix)
}

func newPendingResponse(id string, input []conversationItem) pendingResponse {
	pending := pendingResponse{ID: id}
	for _, item := range input {
		if item.isReference() {
			continue
		}
		item.moveFormIntoItem()
		pending.Input, pending.InputForms = append(pending.Input, item.Item), append(pending.InputForms, item.itemForm)
	}
	return pending
}

func (p *pendingResponse) listInput() []conversationItem {
	input := make([]conversationItem, len(p.Input))
	for index := range input {
		input[index].Item = p.Input[index]
		if index < len(p.InputForms) {
			input[index].itemForm = p.InputForms[index]
		}
	}
	restoreForms(input)
	return input
}
