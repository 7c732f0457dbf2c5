# A recursive `$ref` with sibling keywords got 400

**Found by** a review of the schema compiler. An independent model-run check of the APIs found the case of mutual recursion.

**How it showed.** `{"properties":{"next":{"$ref":"#","type":"object"}}}` was "too large" for llama.cpp's engine, even in a tool that is not strict. So were 63 of 20,000 generated schemas.

**Cause.** A `$ref` with siblings was merged with its target at each use, so the recursion ran to the limit on depth. `unevaluatedItems` and `unevaluatedProperties` replaced a `$ref` beside them with its target, to the same effect.

**Failed attempt.** The first fix memoized a `$ref` only inside its own target. With k definitions that refer to each other, the first uses still took about k! compilations, so eight were too large.

**Fix.** Each `$ref` is compiled once for each distinct set of siblings. The two `unevaluated` keywords copy only the evaluated names and items, and leave the `$ref`. None of the 20,000 schemas reaches the limit.

**Cost.** None for other schemas. `{"$ref":"#","type":"object"}` is now refused as "no value", like `{"$ref":"#"}`. The exponential schema of `TestInvalidSchemaIsRefused` became linear and valid, so it now has different siblings on each branch.

**Tests.** `TestGrammarAgreesWithValidator` and `TestMutualRecursionWithSiblingsIsCompiled`.
