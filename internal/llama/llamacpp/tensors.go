package llamacpp

import (
	"errors"
	"fmt"
	"runtime"
	"slices"

	"github.com/ebitengine/purego"
)

// findCacheTensors returns the key tensor of every layer, then the value tensors.
//
// llama.cpp has no accessor for them, but shows its computation graph to a backend
// sampler. Unlike the evaluation callback, a sampler can be removed again, so it
// costs nothing afterwards.
func findCacheTensors(context *Context) ([]*tensor, error) {
	api := context.api
	layerCount := context.model.Shape.LayerCount
	tensors := make([]*tensor, 2*layerCount)
	methods := &samplerInterface{
		BackendInit: purego.NewCallback(func(_, _ uintptr) bool { return true }),
		BackendApply: purego.NewCallback(func(_, _, graph, _ uintptr) {
			for layer := range layerCount {
				tensors[layer] = api.FindTensor(graph, fmt.Sprintf("cache_k_l%d", layer))
				tensors[layerCount+layer] = api.FindTensor(graph, fmt.Sprintf("cache_v_l%d", layer))
			}
		}),
	}
	var pinner runtime.Pinner
	pinner.Pin(methods)
	defer pinner.Unpin()
	chain := api.NewSamplerChain(true)
	defer api.FreeSampler(chain)
	api.AddSampler(chain, api.NewSampler(methods, 0))
	api.SetSampler(context.handle, 0, chain)
	defer api.SetSampler(context.handle, 0, 0)

	if _, err := context.Decode([]Chunk{{Tokens: []uint32{0}}}); err != nil {
		return nil, err
	}
	if slices.Contains(tensors, nil) {
		return nil, errors.New("a layer has no key or value tensor")
	}
	return tensors, nil
}
