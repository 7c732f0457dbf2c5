package api

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Model describes a model that some node serves; see engine.Info.
type Model struct {
	Name      string
	IsEndless bool
	// IsExact reports that every node that serves the model has an exact engine.
	IsExact bool
	// RendersSuffix, SupportsRaw and HasVision are likewise true of every such node.
	RendersSuffix, SupportsRaw, HasVision bool
	// Features is what all those nodes have in common.
	Features engine.Features
	// LimitedOptions joins those of the nodes.
	LimitedOptions []string
	// MaxContextTokens is the lowest limit that such a node tells, or 0.
	MaxContextTokens int
}

func collectModels(members []*wire.Member) *map[string]Model {
	models := map[string]Model{}
	for _, member := range members {
		for _, name := range member.Models {
			previous, isKnown := models[name]
			limitedOptions := slices.Concat(previous.LimitedOptions, member.LimitedOptions)
			slices.Sort(limitedOptions)
			if !isKnown {
				previous.Features = member.Features
			}
			models[name] = Model{
				Name:             name,
				IsEndless:        slices.Contains(member.EndlessModels, name),
				IsExact:          member.IsExact && (previous.IsExact || !isKnown),
				RendersSuffix:    member.RendersSuffix && (previous.RendersSuffix || !isKnown),
				SupportsRaw:      member.SupportsRaw && (previous.SupportsRaw || !isKnown),
				Features:         member.Features & previous.Features,
				HasVision:        slices.Contains(member.VisionModels, name) && (previous.HasVision || !isKnown),
				LimitedOptions:   slices.Compact(limitedOptions),
				MaxContextTokens: min(cmp.Or(previous.MaxContextTokens, member.MaxContextTokens), cmp.Or(member.MaxContextTokens, math.MaxInt)),
			}
		}
	}
	return &models
}

// GetModel returns the zero Model if no node serves name.
func (s *Service) GetModel(name string) Model { return (*s.models.Load())[name] }

// checkNodeFeatures refuses an operation that a node of its model would misinterpret.
func (s *Service) checkNodeFeatures(operation *wire.Request) *Error {
	switch model := s.GetModel(operation.Model); {
	case model.Name == "":
	case operation.PromptForm == wire.PromptTokens && !model.SupportsRaw:
		return NewFieldError("prompt", "must be a string, because an engine of model %q accepts no token IDs", model.Name)
	}
	return nil
}

// ListModels returns, by name, the models that a registered node serves, or a node that may return.
func (s *Service) ListModels() []Model {
	models := *collectModels(s.config.Cells.ListDepartedNodes())
	maps.Copy(models, *s.models.Load())
	return slices.SortedFunc(maps.Values(models), func(a, b Model) int { return cmp.Compare(a.Name, b.Name) })
}

// DescribeAbsentModel returns the error for a model that no registered node serves.
func (s *Service) DescribeAbsentModel(name string) *Error {
	if s.config.Cells.IsModelUnknown(name) {
		return NewError(wire.CodeModelNotFound, fmt.Sprintf("no node serves model %.128q", name))
	}
	return newCapacityError(wire.ResourceNodes, fmt.Sprintf("no available node serves model %.128q", name))
}
