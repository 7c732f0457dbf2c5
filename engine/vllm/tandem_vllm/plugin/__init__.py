"""The parts that vLLM loads into its scheduler and workers."""
