package upstream

import (
	"cmp"
	"fmt"
	"time"

	"github.com/caldera-inference/tandem/engine"
)

const (
	// A prefill may keep a server from sending output for maxTokenPrefillTime a token, as with a
	// large model on a CPU, and for maxPrefillTime in all.
	maxTokenPrefillTime, maxPrefillTime = 50 * time.Millisecond, 10 * time.Minute
	// silenceOnset is the time after the server's last output in which a request can have caused its silence.
	silenceOnset     = time.Second
	progressInterval = 250 * time.Millisecond
)

// requestProgress is what the scheduler knows of a running request.
type requestProgress struct {
	// startedAt is the time of the latest attempt. It lies in the future while a busy server makes the request wait.
	startedAt time.Time
	// isPrefilling lasts from the start until output. A driver that repeats its request can set it again.
	isPrefilling bool
	// overtakenAt, unless zero, is the time since which a request that started later has completed its prefill.
	overtakenAt time.Time
	// refusedAt, unless zero, is the time of the first refusal since the last output, and refusal is the latest.
	refusedAt time.Time
	refusal   error
}

func computePrefillTimeout(tokenCount int) time.Duration {
	return min(time.Duration(tokenCount)*maxTokenPrefillTime, maxPrefillTime) + progressInterval
}

// recordOutput follows each chunk of current.
func (s *scheduler) recordOutput(current *sequence, isPrefilling bool) {
	if current.isPrefilling && !isPrefilling {
		for _, other := range s.sequences {
			if other.isPrefilling && other.startedAt.Before(current.startedAt) {
				other.overtakenAt = cmp.Or(other.overtakenAt, s.outputAt)
			}
		}
	}
	if isPrefilling && !current.isPrefilling {
		current.startedAt = s.outputAt
	}
	current.requestProgress = requestProgress{startedAt: current.startedAt, isPrefilling: isPrefilling}
}

// recordRefusal follows a busy server's refusal of current, which is repeated at retryAt.
func (s *scheduler) recordRefusal(current *sequence, refusal error, retryAt time.Time) {
	current.refusedAt, current.refusal = cmp.Or(current.refusedAt, time.Now()), refusal
	current.startedAt, current.overtakenAt = retryAt, time.Time{}
}

// reportProgress reports progress for the sequences that wait for a prefill, a slot or a busy server, because most
// servers send nothing meanwhile. It stops once output is overdue, and the node's ProgressTimeout then applies.
func (s *scheduler) reportProgress() {
	now, prefillTokens, hasRequest := time.Now(), 0, false
	for _, current := range s.sequences {
		if current.phase == phaseWaiting || current.phase == phaseComplete || current.startedAt.After(now) {
			continue
		}
		hasRequest = true
		if current.isPrefilling && current.startedAt.Sub(s.outputAt) < silenceOnset {
			prefillTokens += current.length
		}
	}
	if !hasRequest {
		s.outputAt = now
	}
	if now.Sub(s.outputAt) > computePrefillTimeout(prefillTokens) {
		return
	}
	for _, current := range s.sequences {
		isRefused := current.startedAt.After(now)
		isSkipped := !current.overtakenAt.IsZero() && now.Sub(current.overtakenAt) > computePrefillTimeout(current.length)
		if timeout := s.engine.config.ProgressTimeout; isRefused && now.Sub(current.refusedAt) > timeout {
			s.closeSequence(current, fmt.Errorf("%w: the server has been busy for %v: %w", engine.ErrUnavailable, timeout, current.refusal))
		} else if isRefused || current.phase == phaseWaiting || current.isPrefilling && !isSkipped {
			s.events = append(s.events, engine.Event{Kind: engine.EventProgress, ID: current.id})
		}
	}
}
