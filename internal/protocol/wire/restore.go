package wire

// EngineRates tells a buddy the speeds that the sender's engine has shown. They stand in for those that
// the buddy's engine has not. A rate of 0 is unknown.
type EngineRates struct {
	// Prefill holds tokens a second for the first 16,384 positions, and then for each doubling of the context.
	Prefill []uint64 `cbor:"530,keyasint,omitempty"`
	// Import is in bytes a second.
	Import uint64 `cbor:"531,keyasint,omitempty"`
}
