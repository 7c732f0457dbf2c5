# Fields and events that were dropped or changed

An independent model-run check of the clients found these. None of the fixes has a cost.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A namespace's `description`, `input_examples` and unknown fields beside a message's text were dropped without notice. | Only names on a list were examined. | `Tandem-Ignored-Options` names every other one. Refusing them would break SDKs that annotate earlier output. | `TestHistoryIsKept/unapplied_fields` |
| `input_items` returned a custom tool's items as a function's. | The type was derived from the request's tools. | The item saves it. | `TestHistoryIsKept/items_of_a_custom_tool` |
| A stored response's stream lacked `response.failed` when its session was lost. | The error had been made retryable for the SDKs, and the encoder took that for resumable. | The encoder decides by the code. | `TestLostSessionFailsItsResponseEvenIfTheRequestIsRetryable` |
