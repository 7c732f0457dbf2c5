# A recursive `$ref` with sibling keywords got 400

**Found by** a review of the schema compiler.

**How it showed.** `{"properties":{"next":{"$ref":"#","type":"object"}}}` was "too large" for llama.cpp's engine, even in a tool that is not strict. So were 63 of 20,000 generated schemas.

**Cause.** A `$ref` with siblings was merged with its target at each use, so the recursion ran to the limit on depth.

**Fix.** Inside its own target, it is compiled once for each distinct set of siblings. Three of those schemas still reach the limit. Each has `unevaluatedItems` beside a recursive `$ref`.

**Cost.** None for other schemas. `{"$ref":"#","type":"object"}` is now refused as "no value", like `{"$ref":"#"}`.

**Test.** `TestGrammarAgreesWithValidator`.
