"""Measures the copies between the staging memory and a KV cache. It needs only PyTorch and an accelerator."""

import statistics
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import torch

from tandem_vllm.staging import WINDOW_COUNT, StagingLayout, WindowCopier

# These are the sizes of Llama 3.1 8B with 100,000 tokens.
LAYER_COUNT, PAGE_SIZE, BLOCK_COUNT = 32, 65536, 6250
IMPORT_WINDOW_COUNT = 6
DEVICE = torch.accelerator.current_accelerator()


def measure_seconds(function: Callable[[], object]) -> float:
    start = time.perf_counter()
    function()
    torch.accelerator.current_stream().synchronize()
    return time.perf_counter() - start


def measure_staging(staging_size: int, layers: list[torch.Tensor]) -> torch.Tensor:
    """Return the windows, which must stay mapped because they are pinned."""
    with tempfile.NamedTemporaryFile(dir="/dev/shm") as file:
        file.truncate(staging_size)
        layout = StagingLayout(file.name, 1, LAYER_COUNT, PAGE_SIZE)
        windows = layout.map_windows(0, layers[0].device)
    copiers = [WindowCopier(layers, window) for window in windows]
    batches = [batch.tolist() for batch in torch.randperm(BLOCK_COUNT).split(windows.shape[1])]
    threads = ThreadPoolExecutor(WINDOW_COUNT)

    def import_share(index: int) -> None:
        for block_ids in batches[index::IMPORT_WINDOW_COUNT]:
            copiers[index].import_blocks(block_ids)

    def import_context() -> None:
        list(threads.map(import_share, range(IMPORT_WINDOW_COUNT)))

    # A step that reads 16 GiB of weights, as an 8B model's does, in one launch for each layer.
    weights = torch.zeros(LAYER_COUNT, 1 << 27, device=DEVICE)

    def run_step() -> None:
        for layer in weights:
            layer.sum()

    idle_step = statistics.median(measure_seconds(run_step) for _ in range(50))
    rates = [BLOCK_COUNT * layout.block_size / measure_seconds(import_context) / 1e9 for _ in range(3)]
    restore, steps = threads.submit(measure_seconds, import_context), []
    while not restore.done():
        steps.append(measure_seconds(run_step))
    export = statistics.median(measure_seconds(lambda: copiers[-1].export_blocks([1])) for _ in range(50))
    print(
        f"{staging_size >> 20} MiB: imports at {min(rates):.1f} to {max(rates):.1f} GB/s, {restore.result():.2f} s"
        f" beside steps; a step takes {idle_step * 1000:.1f} ms alone, and meanwhile a median of"
        f" {statistics.median(steps) * 1000:.1f} ms and at most {max(steps) * 1000:.1f} ms;"
        f" one block's export takes {export * 1000:.2f} ms"
    )
    return windows


def main() -> None:
    pinned = torch.empty(1 << 30, dtype=torch.uint8, pin_memory=True)
    destination = pinned.to(DEVICE)
    seconds = min(measure_seconds(lambda: destination.copy_(pinned, non_blocking=True)) for _ in range(3))
    print(f"One copy from pinned memory: {pinned.nbytes / seconds / 1e9:.1f} GB/s")
    layers = list(torch.zeros(LAYER_COUNT, BLOCK_COUNT, PAGE_SIZE, dtype=torch.uint8, device=DEVICE))
    mappings = [measure_staging(size << 20, layers) for size in (128, 512, 2048)]
    assert all(windows.is_pinned() for windows in mappings)


if __name__ == "__main__":
    main()
