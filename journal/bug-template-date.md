# Templates told the model a wrong date

An independent model-run check found that chat templates read the node's clock, so a prompt differed between nodes. The first fix gave them 26 July 2024, which a review of it found to be a wrong answer too.

A prompt is rendered once and its tokens are saved, so a failover needs no fixed date. Only a request that is repeated on another node does. Engines now get the UTC day on which the request reached its gateway. For a token count, or behind a gateway of the previous release, it is the node's UTC day. The time of day stays at midnight, or no two turns would share a prefix.

The cost: with such a template, a conversation's first turn of each day misses the cache.

Tests: `TestTemplateReadsTheDateOfItsInput` and `TestRenderRequest`.
