# The JSON grammar dropped valid properties

**Found by** a model-run check of the clients. `{"path": "/data", "dry_run": true}` became `{"path": "/data/data.csv.gz"}` if `dry_run` was declared before `path`, or was allowed by `additionalProperties`.

**Cause.** Properties had to come in the schema's order, and an object with named properties got no others. The token `",` was forbidden, so the value before it changed too.

**Fix.** An object has a state for each set of written properties, which is built when the output reaches it. Required properties keep their order in strict schemas, as OpenAI documents for keys, because users put reasoning before an answer.

`llama-server` needs the whole grammar as text, and the states are exponentially many. It gets the nearest 1,024 exactly, and a superset for the others. The node already checks each token, and sends a new grammar after an invalid one.

**Rejected.**

- *Other names without `additionalProperties`.* A model that does not see the schema would invent names instead of being led to the listed ones.
- *Any number of other names before a required one.* Such a model would never end the object, so the limit is 8.

**Cost.** SmolLM2, which was not told the schema, invented 8 properties before the required one of an object with `additionalProperties: true`. A token that only the superset allows costs one more request to the server. An object of `n` optional properties takes memory in proportion to `n` for each that is written. A strict `oneOf` whose options differ only in the required names of nested objects without `properties` now gets a 400, and so does a `propertyNames` pattern beside both named and other properties.

**Tests.** `TestObjectsHaveOptionalAndOtherPropertiesInAnyOrder`, `TestGeneratedSchemasHaveTheirValidDocuments` and `TestGBNFOfManyStatesIsExactForTheNextToken`.
