"""Runs an unmodified vLLM as the engine process of a Tandem node."""

VLLM_VERSION = "0.36.0"
