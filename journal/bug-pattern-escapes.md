# An escaped backslash before `u` changed a strict pattern

**Found by** an independent model-run check of the clients, with llama.cpp.

**How it showed.** The pattern `^\\u0041$` gave the string `\x{0041}`, which does not match it.

**Cause.** The translation to Go's syntax replaced each `\uXXXX`, even if its backslash was itself escaped. It also translated the halves of a surrogate pair separately.

**Fix.** It skips escaped backslashes, and joins surrogate pairs. There is no cost.

**Test.** `TestTranslatePattern`.
