package jsonsample

import (
	"bytes"

	"github.com/santhosh-tekuri/jsonschema/v6"
)

// maxSteps bounds the work for one value. A step applies one schema to one value.
const maxSteps = 100000

// bytesPerStep is the length of a candidate's text that costs one step.
const bytesPerStep = 16

// validator checks candidates within a budget, because a short schema can make both
// the search and a single validation take exponential time.
type validator struct{ remainingSteps int }

// consumeSteps reports whether the budget had count more steps.
func (v *validator) consumeSteps(count int) bool {
	v.remainingSteps -= count
	return v.remainingSteps >= 0
}

func (v *validator) isValid(text []byte, schemas constraints) bool {
	value, err := jsonschema.UnmarshalJSON(bytes.NewReader(bytes.ReplaceAll(text, []byte{Wildcard}, []byte("a"))))
	if err != nil || !v.consumeSteps(len(text)/bytesPerStep) || !v.reserveValidation(value, schemas) {
		return false
	}
	for _, s := range schemas {
		if s.Validate(value) != nil {
			return false
		}
	}
	return true
}

// reserveValidation consumes the steps that the validation of value can take.
func (v *validator) reserveValidation(value any, schemas constraints) bool {
	for _, s := range schemas {
		applied := constraints{}.addSchemas(s.Ref, s.RecursiveRef, s.DynamicRef, s.AllOf, s.AnyOf, s.OneOf, s.Not, s.If, s.Then, s.Else)
		object, _ := value.(map[string]any)
		array, _ := value.([]any)
		hasBudget := v.consumeSteps(1 + len(object) + len(array))
		for name, field := range object {
			applied = applied.addSchemas(s.DependentSchemas[name], s.Dependencies[name])
			nested := v.findPropertySchemas(s, name).addSchemas(s.UnevaluatedProperties, s.PropertyNames)
			hasBudget = hasBudget && v.reserveValidation(field, nested)
		}
		for index, item := range array {
			hasBudget = hasBudget && v.reserveValidation(item, findItemSchemas(s, index).addSchemas(s.Contains, s.UnevaluatedItems))
		}
		if !hasBudget || !v.reserveValidation(value, applied) {
			return false
		}
	}
	return true
}
