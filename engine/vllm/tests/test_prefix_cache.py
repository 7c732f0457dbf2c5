"""vLLM's own prefix cache."""

from mock_node import start_engine


def test_only_equal_scopes_share_the_cache() -> None:
    """A sequence imports the node's blocks only if vLLM's cache lacks them."""
    with start_engine("--max-model-len=512") as node:
        reference = node.create_sequence("A secret prompt. " * 20)
        reference.start_fields = {"cache_scope": "a"}
        node.run_sequences(2, reference)
        for scope, is_cached in [("b", False), ("a", True)]:
            repeated = node.copy_sequence(reference, 0)
            repeated.start_fields = {"cache_scope": scope}
            node.run_sequences(1, repeated)
            assert (repeated.read_count == 0) == is_cached
