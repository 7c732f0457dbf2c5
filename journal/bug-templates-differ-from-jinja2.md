# With llama.cpp, templates lost text and whitespace

**Found by** a model-run check that compared Tandem with the stock server. SmolVLM's template rendered no message, and GLM-5's lost spaces.

**Cause.** Content was always a string, and nothing checked that it was rendered. The Jinja library trimmed whitespace across expressions, and its `tojson` sorted indented keys and changed numbers.

**Fix.** A probe decides between a string and a list of parts, and a template that omits a user's text with both is refused. The renderer applies whitespace control itself, and has its own `tojson`. The library's later releases fix some of this, but need Go 1.27.

**What failed.** The first probe was two words in a lone message. A model-run check showed that it refused or garbled templates that capitalize text, replace spaces or need a system message. It is now a number, also after a system message (`TestTemplateMayChangeOrSkipText`).

**Result.** Of 201 renderings of TRL's and vLLM's templates, 173 equal Jinja2's. In 24, a float such as `1.0` that is printed without `tojson` still becomes `1`. Two templates use syntax that the library refuses.

**Cost.** The prompts of the affected templates change, so their first turn after an upgrade misses the cache.

**Tests.** `TestTemplatesRenderAsInJinja2` and `TestTemplateThatCannotRenderIsRefused`.

**A regression.** A model-run check of this fix found that the text of a `{% raw %}` block reached the prompt as the placeholder that replaces it, and that `tojson` ignored a string as its indent. A raw block is now one text. `TestTemplatesRenderAsInJinja2` has both.
