package session

import (
	"math"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/pacer"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Shares of the link budget. In any second, paced traffic can reach pacedShare
// plus burstShare, and on receipt also windowShare. The rest covers the headers of
// 1,500-byte packets (4.6%), TCP's acknowledgements of the opposite direction (up
// to 2.3%) and the variation of the traffic that is not paced.
const (
	pacedShare  = 0.88
	burstShare  = 0.01
	windowShare = 0.02
	// However large the bursts, paced traffic keeps minPacedShare beside the streams.
	minPacedShare = 0.1
	// Optional copies leave room for a failover's logs, but get at least
	// minOptionalShare of what the streams leave.
	minOptionalShare = 0.5
	// admittedShare bounds the steady traffic of the admitted streams.
	admittedShare = 0.75
	// liveShare and liveBurstShare bound generation where admission does not.
	liveShare      = 0.8
	liveBurstShare = 0.05
)

const (
	// tokenOverhead estimates the bytes of one token's Append and Ack, with an engine
	// state of 64 bytes, and of its copy to a standby. See journal/framing.md for this
	// and frameHeaderSize.
	tokenOverhead = 82 + 12
	// frameOverhead estimates the transport's and TCP/IP's bytes for one frame.
	frameOverhead = 78
	// frameHeaderSize estimates the encoding of a wire.Header.
	frameHeaderSize = 40
	// partnerBytes is what each partner in use adds to a step: an Append frame and an Ack frame.
	partnerBytes = 2 * (frameHeaderSize + frameOverhead)
	// maxWindowBytes bounds the requested blocks that can precede a live one.
	maxWindowBytes = 4 << 20
	// minPacingDelay batches paced writes, which cost more when small.
	minPacingDelay = 2 * time.Millisecond
)

// budget accounts the traffic between nodes. Tokens and their blocks normally
// do not wait for it; they are charged, and the logs and older blocks take what is left.
type budget struct {
	sent, received meter
	// liveSent counts only generated tokens and their blocks. Such traffic from others
	// may take liveReceivedRate bytes a second.
	liveSent         pacer.Bucket
	liveReceivedRate float64
	// optional paces the received copies that only improve placement.
	optional pacer.Bucket
	// tokenBytes is the traffic of one token to one buddy.
	tokenBytes int
	// streamCount is the number of streams that one direction carries.
	streamCount int
	// windowBlocks bounds the blocks that are requested and not yet received.
	windowBlocks int
	// A log needs a grant from offerSize bytes on, and is split at fragmentSize.
	offerSize, fragmentSize int
	// tailSize is the most of a log that needs no standby; see setTailSize. All logs
	// together may exceed twice that by maxExposedBytes.
	tailSize, maxExposedBytes int
	// wholeLogs counts what admitWholeLog has admitted.
	wholeLogs pacer.Window
	// sentPhases and receivedPhases are counted anew at each tick.
	sentPhases, receivedPhases phaseHistogram
	// runningLogBytes sums the logs of the runningCount turns that were counted.
	runningLogBytes, runningCount int
}

// meter measures one direction.
type meter struct {
	pacer.Bucket
	lastSecond pacer.Window
	// generated estimates the part of lastSecond that is tokens and their blocks.
	generated pacer.Window
	// isBlockWaiting reports that a live block has no room, which suspends other blocks.
	isBlockWaiting bool
	// largeBurstUntil is the time until which lastSecond may hold a large burst.
	largeBurstUntil wire.Instant
	logMeter
}

func (m *meter) chargeMessage(now wire.Instant, byteCount int) {
	m.Charge(now, byteCount+frameOverhead)
	m.lastSecond.Add(now, byteCount+frameOverhead)
}

func (m *meter) hasRoomForBlocks(now wire.Instant) bool {
	return !m.isLogWaiting && now >= m.reservedUntil && m.GetDelay(now) == 0
}

func newBudget(config *Config) budget {
	rate, info := config.GetLinkBudget(), config.Engine
	blockBytes := info.BlockSize + wire.BlockHeaderSize + frameOverhead
	paced, live := pacer.NewBucket(rate*pacedShare, rate*burstShare), pacer.NewBucket(rate*liveShare, rate*liveBurstShare)
	logs := logMeter{
		requests:      pacer.NewBucket(rate*liveShare, rate*requestBurstShare),
		shortRequests: pacer.NewBucket(rate*shortRequestShare, 0),
		standbys:      paced,
	}
	return budget{
		sent: meter{Bucket: paced, logMeter: logs}, received: meter{Bucket: paced, logMeter: logs}, liveSent: live, optional: paced,
		liveReceivedRate: rate * liveShare,
		tokenBytes:       (blockBytes+info.TokensPerBlock-1)/info.TokensPerBlock + tokenOverhead, streamCount: math.MaxInt32,
		windowBlocks: int(min(rate*windowShare, maxWindowBytes)) / max(info.BlockSize, 1024),
		offerSize:    max(int(rate*offerShare), minOfferSize), fragmentSize: max(int(min(rate*fragmentShare, maxFragmentSize)), minOfferSize),
	}
}

// setPartnerCount computes how many streams the budget carries.
func (h *Host) setPartnerCount(partnerCount int) {
	b := &h.budget
	b.streamCount = int(min(h.config.GetLinkBudget()*maxBurstShare/float64(h.config.Engine.BlockSize), math.MaxInt32))
	if float64(h.config.Engine.BlockSize) > maxBlockShare*h.config.GetLinkBudget() {
		b.streamCount = 0
	} else if h.config.TokenRate > 0 {
		stepBytes := int(h.config.GetLinkBudget() * admittedShare / h.config.TokenRate)
		b.streamCount = min(max((stepBytes-partnerCount*partnerBytes)/b.tokenBytes, stepBytes/(b.tokenBytes+partnerBytes)), b.streamCount)
	}
}

func (h *Host) isNode(id wire.MemberID) bool {
	return h.links.GetPeer(id).Member.Kind != wire.KindGateway
}

func (h *Host) chargeSent(byteCount int) {
	h.counters.BytesSent += uint64(byteCount)
	h.budget.sent.chargeMessage(h.now, byteCount)
}

func (h *Host) chargeReceived(byteCount int) {
	h.counters.BytesReceived += uint64(byteCount)
	h.budget.received.chargeMessage(h.now, byteCount)
}

// getPacingTime returns when traffic that waits for m should be tried again.
func (h *Host) getPacingTime(m *meter) wire.Instant {
	return h.now + max(m.GetDelay(h.now), minPacingDelay)
}

// meteredNetwork charges the frames that the Host's links send.
type meteredNetwork Host

func (n *meteredNetwork) SendFrame(id wire.MemberID, frame []byte) {
	if h := (*Host)(n); h.isNode(id) {
		h.chargeSent(len(frame))
	}
	n.environment.SendFrame(id, frame)
}

func (n *meteredNetwork) IsSending(id wire.MemberID, period time.Duration) bool {
	return n.environment.IsSending(id, period)
}

func (n *meteredNetwork) Disconnect(id wire.MemberID) { n.environment.Disconnect(id) }
