"""These tests need only PyTorch, and use an accelerator if there is one."""

from pathlib import Path

import pytest
import torch

from tandem_vllm.staging import WINDOW_COUNT, StagingLayout, WindowCopier, view_pages

DEVICE = torch.accelerator.current_accelerator(check_available=True) or torch.device("cpu")


@pytest.mark.parametrize("rank_count", [1, 2])
def test_blocks_pass_through_one_window(tmp_path: Path, rank_count: int) -> None:
    path = tmp_path / "staging"
    layout = StagingLayout(str(path), rank_count, layer_count=32, page_size=32768)
    path.write_bytes(bytes(WINDOW_COUNT * 4 * layout.block_size))
    caches = torch.randint(256, (rank_count, 32, 8, 32768), dtype=torch.uint8).to(DEVICE)
    expected = caches[:, :, [0, 1, 2, 3, 2, 5, 0, 3]].cpu()
    copiers = [WindowCopier(list(caches[rank]), layout.map_windows(rank, DEVICE)[1]) for rank in range(rank_count)]
    for copier in copiers:
        copier.export_blocks([3, 0, 2])
    for copier in copiers:
        copier.import_blocks([7, 6, 4])
    assert torch.equal(caches.cpu(), expected)


def test_cache_with_split_pages_is_refused() -> None:
    with pytest.raises(ValueError, match="contiguous pages"):
        view_pages(torch.zeros(2, 4, 8).transpose(0, 1), block_count=4, page_size=64)
