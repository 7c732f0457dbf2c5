// Package pacer measures traffic against a byte budget. It reads no clock.
package pacer

import "time"

// PayloadShare is the part of a full Ethernet frame that is not a header.
const PayloadShare = 1448.0 / 1514

// Bucket is a token bucket that may be overdrawn: traffic that cannot wait is
// charged regardless, and delays the traffic that can.
type Bucket struct {
	rate, burst float64
	balance     float64
	updatedAt   time.Duration
}

// NewBucket returns a full bucket that gains rate bytes a second, up to burst.
func NewBucket(rate, burst float64) Bucket {
	return Bucket{rate: rate, burst: burst, balance: burst}
}

// Charge removes byteCount bytes.
func (b *Bucket) Charge(now time.Duration, byteCount int) {
	if now > b.updatedAt {
		b.balance = min(b.balance+b.rate*(now-b.updatedAt).Seconds(), b.burst)
		b.updatedAt = now
	}
	b.balance -= float64(byteCount)
}

// SetRate changes the bytes a second that the bucket gains from now on.
func (b *Bucket) SetRate(now time.Duration, rate float64) {
	b.Charge(now, 0)
	b.rate = rate
}

// GetOverdraft returns the bytes by which the bucket is overdrawn.
func (b *Bucket) GetOverdraft(now time.Duration) float64 {
	b.Charge(now, 0)
	return max(-b.balance, 0)
}

// GetDelay returns the time until the bucket is no longer overdrawn.
func (b *Bucket) GetDelay(now time.Duration) time.Duration {
	return time.Duration(b.GetOverdraft(now) / b.rate * float64(time.Second))
}

const (
	windowSlotDuration = 10 * time.Millisecond
	// windowDuration has a margin for clock rate and transit time. Without it, two
	// bursts just over a second apart could fall into one second on the link.
	windowDuration = time.Second + 2*windowSlotDuration
)

// Window counts the bytes of the last windowDuration, rounded up to whole slots.
type Window struct {
	slots    [windowDuration/windowSlotDuration + 1]int
	lastSlot int
	total    int
}

// Add counts byteCount bytes at now.
func (w *Window) Add(now time.Duration, byteCount int) {
	slot := max(int(now/windowSlotDuration), w.lastSlot)
	for expired := max(w.lastSlot, slot-len(w.slots)) + 1; expired <= slot; expired++ {
		w.total -= w.slots[expired%len(w.slots)]
		w.slots[expired%len(w.slots)] = 0
	}
	w.lastSlot = slot
	w.slots[slot%len(w.slots)] += byteCount
	w.total += byteCount
}

// GetTotal returns the bytes counted in the second before now.
func (w *Window) GetTotal(now time.Duration) int {
	w.Add(now, 0)
	return w.total
}
