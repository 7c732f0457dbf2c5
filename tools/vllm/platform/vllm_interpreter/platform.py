"""The interpreter's time grows with the number of programs, so kernels here take a row of logits in one."""

import os
from collections.abc import Callable
from typing import Any

from triton import next_power_of_2
from vllm.platforms.cpu import CpuPlatform

WORKER_PACKAGE = "vllm.v1.worker.gpu"


class WholeRowSampler:
    """Wraps vLLM's sampling kernel, whose grid has no heuristic. Its noise does not depend on the grid."""

    def __init__(self, kernel: Any) -> None:
        self._kernel = kernel

    def __getitem__(self, grid: object) -> Callable[..., None]:
        return self._sample_rows

    def _sample_rows(self, indexes: Any, index_stride: int, maxima: Any, *arguments: Any, **constants: Any) -> None:
        # The caller reduces over all columns of maxima, and one program writes only the first.
        row_count, column_count = maxima.shape
        maxima[:, 1:] = float("-inf")
        constants["BLOCK_SIZE"] *= next_power_of_2(column_count)
        self._kernel[row_count, 1](indexes, index_stride, maxima, *arguments, **constants)


class InterpreterPlatform(CpuPlatform):
    @classmethod
    def check_and_update_config(cls, vllm_config: Any) -> None:
        """Keep asynchronous scheduling and the choice of fork, as on a GPU. CpuPlatform overrides both."""
        start_method = os.environ.get("VLLM_WORKER_MULTIPROC_METHOD", "spawn")
        is_asynchronous = vllm_config.scheduler_config.async_scheduling
        super().check_and_update_config(vllm_config)
        vllm_config.scheduler_config.async_scheduling = is_asynchronous
        os.environ["VLLM_WORKER_MULTIPROC_METHOD"] = start_method

    @classmethod
    def register_triton_kernel_overrides(cls) -> None:
        # These modules import the current platform, which is not yet set when this one is loaded.
        from vllm.triton_utils.dispatcher import override_kernel_heuristics
        from vllm.v1.worker.gpu.sample import gumbel

        whole_row = {"BLOCK_SIZE": lambda arguments: next_power_of_2(arguments["vocab_size"])}
        kernel_names = ["sample.penalties._penalties_kernel", "structured_outputs._apply_grammar_bitmask_kernel"]
        override_kernel_heuristics({f"{WORKER_PACKAGE}.{name}": whole_row for name in kernel_names})
        gumbel._gumbel_sample_kernel = WholeRowSampler(gumbel._gumbel_sample_kernel)
