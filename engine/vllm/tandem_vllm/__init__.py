"""Runs an unmodified vLLM as the engine process of a Tandem node.

The first process speaks the engine protocol and drives vLLM's AsyncLLM. The package plugin runs in vLLM's processes.
"""

VLLM_VERSION = "0.36.0"
