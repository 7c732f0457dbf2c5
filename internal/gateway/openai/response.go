package openai

import (
	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/gateway/completion"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Values of the status of a response or of an item.
const (
	statusInProgress = "in_progress"
	statusCompleted  = "completed"
	statusIncomplete = "incomplete"
	statusCancelled  = "cancelled"
	statusFailed     = "failed"
)

// response is the JSON representation of a turn.
type response struct {
	ID                string            `json:"id"`
	Object            string            `json:"object"`
	Status            string            `json:"status"`
	Error             *errorObject      `json:"error"`
	IncompleteDetails map[string]string `json:"incomplete_details"`
	// AccessPrograms is always null. The official Go SDK declares the field as required.
	AccessPrograms *struct{} `json:"access_programs"`
	// CompletedAt is always null, because a session's log holds no times.
	CompletedAt *int64 `json:"completed_at"`
	// Truncation has the same value in every response.
	Truncation  string `json:"truncation"`
	ServiceTier string `json:"service_tier"`
	TopLogprobs int    `json:"top_logprobs"`
	*smallOptions
	*largeOptions
	Seed   uint64         `json:"seed"`
	Output []responseItem `json:"output"`
	Usage  *responseUsage `json:"usage"`
}

// responseUsage is completionUsage under other names.
type responseUsage struct {
	PromptTokens     int           `json:"input_tokens"`
	CompletionTokens int           `json:"output_tokens"`
	TotalTokens      int           `json:"total_tokens"`
	InputDetails     inputDetails  `json:"input_tokens_details"`
	OutputDetails    outputDetails `json:"output_tokens_details"`
}

func (r *savedResponse) formatRunning() response {
	return response{
		ID: formatResponseID(r.turn), Object: "response", Status: statusInProgress, Truncation: "disabled", ServiceTier: r.metadata.Tier.String(),
		TopLogprobs: r.metadata.TopLogprobs, smallOptions: &r.metadata.Options, largeOptions: &r.large, Seed: r.callIDs.Seed, Output: []responseItem{},
	}
}

func (r *savedResponse) formatFinished(output completion.Output) response {
	result := r.formatRunning()
	result.Usage = new(responseUsage(newCompletionUsage(output.Summary)))
	for _, item := range append(r.listLeadingItems(), r.listOutputItems(&output)...) {
		result.Output = append(result.Output, r.formatItem(item, statusCompleted))
	}
	if firstIndex := len(result.Output) - len(output.Parts); !r.metadata.IsPrewarm && !r.metadata.IsCompaction {
		for index := range output.Parts {
			result.Output[firstIndex+index].setLogprobs(&output.Parts[index])
		}
	}
	switch {
	case output.Reason == wire.FinishLength && !r.metadata.IsPrewarm:
		result.Status = statusIncomplete
		result.IncompleteDetails = map[string]string{"reason": "max_output_tokens"}
	case output.Reason == wire.FinishCancelled:
		result.Status = statusCancelled
		// Without a reason, the Vercel AI SDK reports the finish reason "stop".
		result.IncompleteDetails = map[string]string{"reason": statusCancelled}
	default:
		result.Status = statusCompleted
	}
	if result.Status != statusCompleted && len(result.Output) > 0 {
		result.Output[len(result.Output)-1].Status = statusIncomplete
	}
	return result
}

func (r *savedResponse) formatFailed(output completion.Output, err *api.Error) response {
	output.Reason = wire.FinishCancelled
	result := r.formatFinished(output)
	result.Status = statusFailed
	result.Error = new(newErrorObject(err))
	result.IncompleteDetails = nil
	return result
}
