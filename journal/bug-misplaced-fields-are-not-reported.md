# Misplaced fields of tools and formats were dropped without a report

**Found by** an independent model-run check of the clients.

**How it showed.** A chat tool had its `parameters` beside `function`, or a `json_object` format had a `json_schema`. The model never got the schema, and `Tandem-Ignored-Options` was empty.

**Cause.** Only the innermost object of a function was checked for unread fields.

**Fix.** The header also lists the unread fields of a tool's wrapper, a namespace, a tool search and an output format. A refusal was rejected, because 6a90e0b accepts such requests. Unknown fields in `tool_choice`, in a custom tool's grammar, and in the input items of reasoning, loaded tools and built-in calls are still not listed.

**Cost.** None.

**Test.** `TestMisplacedFieldsOfToolsAndFormatsAreReported`.
