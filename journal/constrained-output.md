# Templates, sampling and grammars that resume exactly

**Problem.** A successor has only a turn's tokens and parameters. Everything between the logits and the client's
text has to be a function of those: the random draw, penalties, a JSON grammar, a half-written tool call and a
half-written character.

**Decision.** All of it is Go, in `internal/llama`, and a new sequence replays the turn's tokens through it.
`turn_test.go` compares each event with that of a turn that was restored just before it. These packages need no
library, so `go test ./...` covers them.

## Sampling

llama.cpp's sampler has a running generator that cannot be saved. Ours draws one uniform number from SHA-256 of
the seed and the position, and walks the cumulative weights. A prototype used Gumbel noise for each candidate,
which takes two logarithms where this takes one exponential.

One draw from 49,152 normally distributed logits takes 0.9 ms with the defaults, 1.6 ms with `top_p` 0.95 and
0.1 ms with `min_p` 0.05 (`BenchmarkDrawToken`, a busy Xeon). The sequences of a step draw in parallel. A
vectorized exponential would help small models with the default parameters, and was not tried.

## Grammars

| Option | Finding |
|---|---|
| llama.cpp's GBNF sampler | Its schema converter is C++ only, so we would write that anyway. Read in its source: it aborts or throws on a token that it does not expect, and keeps one stack for each ambiguous parse. A client's schema could then end the engine on every node that takes the session over. |
| **Brzozowski derivatives with shared nodes** | About 300 lines. The state is one integer, a tag may start in the middle of a token, and 200 levels of ambiguous nesting stay polynomial. |

The drawn token is checked first, and the whole vocabulary is masked only if it fails. That is the exact
conditional distribution without truncation, and close to it with `top_k` or `top_p`.

The first version cached a derivative for every node and byte that it was asked about. The test that generates
documents and gives them to an independent validator took 26.6 s. A bit set of possible first bytes in each node
cut that to 3.7 s by itself.

Numeric bounds and `multipleOf` are not compiled to patterns. A lazy node asks whether any allowed number starts
with the digits so far.

A second list of schemas, written for the fake agent, found one unsound case: `items` and `prefixItems` from two
parts of an `allOf`. It is now refused. It also found two needless refusals, an unanchored pattern with
`minLength`, and integers of 20 digits.

### Generated schemas

Written examples test one keyword at a time, but the faults were where keywords meet. `TestGeneratedSchemas`
draws schemas from 37 keywords and a few names and values, walks each grammar at random, and gives the documents
to an independent validator. Of 3,000 schemas, the compiler accepted 1,945, and **269 of those gave an invalid
document**.

| Cause | Now |
|---|---|
| `enum` and `const` ignored every sibling but `type` | Each value is validated against the siblings. |
| `oneOf` acted as `anyOf` | It is refused unless types, values, ranges, lengths or required properties prove the options disjoint. |
| `unevaluatedProperties` and `unevaluatedItems` were unknown | They become `additionalProperties` and `items` after `$ref` and `allOf` are merged, and are refused beside a union. |
| A merge let one schema's properties escape the other's `additionalProperties` | Each property gets both schemas. |
| `propertyNames` skipped listed properties, and `"if": false` and `"contains": false` counted as absent | Enforced, and refused. |
| `^` and `$` inside a pattern were dropped | Refused. |

Afterwards, 12,663 of 20,000 schemas were accepted, and none gave an invalid document in 10 walks:

```sh
go test ./internal/llama/schema -run Generated -v -schemas 20000
```

Two more causes came from reading, since the generator cannot show them. The validator shares Go's `\s`, which
lacks ECMAScript's Unicode spaces, and a nested `$id` changes what a `$ref` means. `format` stays an annotation,
as in the standard. These changes can alter tokens, so they raised the engine's fingerprint.

### A maintained library instead

These options were judged from llguidance's documentation and by reasoning. None was built.

| Option | Finding |
|---|---|
| llguidance | The best candidate. It has the same rule for `oneOf`, and enforces more: `patternProperties`, and property counts in part. But it is Rust, so each node would need a second native library, which is part of the fingerprint, and `go test ./...` could no longer test a turn. |
| XGrammar | It is C++, with the same cost. |
| Validate the finished answer | Its tokens have already been streamed. |
| Intersection and complement of derivatives, for an exact `oneOf` and `not` | A state could be impossible to complete without being `Nothing`, so a model could write itself into a dead end. |
| The test's validator, for the values of an `enum` | Merged subschemas would each need compiling, and its work cannot be counted against the request's limit. |

The fix took about 400 lines. If users need the keywords that are still refused, switch to llguidance rather
than add them here.

## Templates

A client's text passes through the Jinja template with a noncharacter after each character that could start a
special token. Escaping only whole tokens would miss one that forms where the template joins two fields.
llama.cpp also matches *added* tokens such as `<tool_response>` when it is told to parse no special ones, so
the text is cut inside them before it is tokenized.

That escaping also hid a client's tags from the template's own tests. Qwen3's looks for `</think>` in an earlier
answer to drop its reasoning, so resent reasoning stayed in the prompt as plain text. Leaving those two tags
unescaped would turn a client's text into special tokens. Escaping the template's string literals instead would
break Nemotron's, which splits text that it has written itself. The renderer now moves such reasoning to
`reasoning_content` first. It also closes the reasoning for the effort `none` if a template ignores
`enable_thinking`.

Templates read the clock through `strftime_now`, so the first tokens of a conversation changed at midnight and
between time zones, and every cached context missed at once. The time of the session's creation would make a
resent history's output depend on whether its session was still cached. An undefined function fails the
templates of Mistral and gpt-oss. It now returns a constant, the date that Llama 3's templates fall back to. The
price is that such a model is told a past date unless a message states the real one.

A probe at start-up renders a tool call and system messages to learn what the template supports. Of 17 published
templates that the Jinja library ships for its tests, all rendered a tool conversation: 3 natively, and 14
through the fallback that describes the tools in the system message. Their native call formats are not parsed.
No trained model with tools or reasoning was available, so the quality of its calls is unmeasured.

**A wrong guess:** resent histories were expected to need a cache of tokenized messages. Rendering 8,374 tokens
in 66 messages takes 24 ms (`BenchmarkRender`, a busy Xeon), and one decoding step at that length takes 60 ms
there. Both grow linearly. A cache would also let tenants time each other's messages, so there is none.

A model can spell a text with other tokens than the tokenizer would. With `previous_response_id`, the log's
tokens replace the text if they spell exactly what the template wrote. A resent history is always tokenized,
because its output would otherwise depend on whether its session was still cached. Its hit ends at the first
such token.
