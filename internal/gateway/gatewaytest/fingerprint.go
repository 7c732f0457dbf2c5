package gatewaytest

import (
	"cmp"

	"github.com/caldera-inference/tandem/engine"
)

// fingerprintEngine reports fingerprint instead of its engine's, unless that is empty.
type fingerprintEngine struct {
	engine.Engine
	fingerprint string
}

func (e fingerprintEngine) Info() engine.Info {
	info := e.Engine.Info()
	info.Fingerprint = cmp.Or(e.fingerprint, info.Fingerprint)
	return info
}
