# The JSON grammar changed valid values

**Found by** a model-run check of the clients, with SmolLM2. `1e-5` became `1.0`, `\u00e9` became `\u001b`, and `http://localhost:3000/api` with `format: uri` became `http://localhost3000api.com/api`. With `pattern: "@"` and a `maxLength`, an address lost its mailbox.

**Cause.** The grammar was designed to have only valid documents, but not all of them, and was tested only in that direction. A token that is forbidden inside a value makes the model continue with another value. The same mistake was in `[Yy]`, which allowed only `Y`, in negated classes, which lacked spaces such as U+3000, in `^a|b$`, in integers of over 20 digits, and in an `enum` with 1 and 1.5, where `1.0` became `1.5`.

**Fix.** Numbers have exponents within their bounds, and characters have their escapes. Formats follow their RFCs, and apply only to strict schemas. A pattern with lengths runs as an automaton with a counter, which `llama-server` gets [only near the current position](bug-grammar-drops-properties.md).

**Rejected.**

- *Exponents and `.0` for an `integer`.* They are valid, but typed clients cannot decode them.
- *No `format` at all.* The model does not see a response's schema, so clients that parse dates would break.
- *Escapes in a `const` without alternatives.* A random model chose them for most characters, and a stop string no longer matched. No other value is possible there.

**Cost.** A model that wants 8 for a number up to 1 can now continue with `8e-1`, where it had to start with 0 or 1, because `3e-4` must be possible. SmolLM2, which was not told the range, wrote `9.267717666666665652114099E-128`. The engine's fingerprint changes. With `llama-server`, a turn that has used a new spelling ends with an error if it moves to a node of the last release. Tools now share their common expressions. For 20 tools of six properties on a loaded host, one run each: compiling took 4 ms instead of 7 (strict: 12 instead of 15), and the server's grammar 34 ms and 79 kB instead of 228 ms and 400 kB.

**Tests.** Those of `schema/valid_test.go` compare the grammar with an independent validator in both directions. A search of 8,000 generated schemas found one more case, `unevaluatedItems` with `contains`.

## What the fix broke

A model-run check found two regressions with `llama-server`. Both are open, and the fix stays, because it ends silently wrong values.

- A running turn that moves between the releases ends with an error if the other grammar rejects its earlier output. Another fingerprint, as for `--model`, was considered: that of an upstream server declares no vocabulary, so the two releases' nodes could then share no session at all.
- The exported grammar of a large automaton is a superset. If the model picks a token outside the schema, the node repeats its request, which joins the end of a full server's queue. Streams paused for 24 and 34 s, against 0.4 s before. Dividing a server's slots among its nodes would remove that queue, and was not tried.
