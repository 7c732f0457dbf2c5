"""The out-of-tree KV connector. vLLM creates one in its scheduler and one in each worker."""

import threading
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from multiprocessing import current_process
from multiprocessing.connection import Client
from typing import Any

import torch
from vllm.config import VllmConfig
from vllm.distributed.kv_transfer.kv_connector.v1.base import KVConnectorBase_V1, KVConnectorMetadata, KVConnectorRole
from vllm.distributed.parallel_state import get_tensor_model_parallel_rank
from vllm.v1.core.kv_cache_manager import KVCacheBlocks, KVCacheManager
from vllm.v1.core.sched.output import SchedulerOutput
from vllm.v1.core.single_type_kv_cache_manager import FullAttentionManager
from vllm.v1.kv_cache_interface import KVCacheConfig
from vllm.v1.request import Request

from .staging import StagingLayout, WindowCopier, view_pages


@dataclass
class CompletedImports(KVConnectorMetadata):
    request_ids: set[str]


def serve_copies(address: str, window_index: int, copier: WindowCopier) -> None:
    """Execute the copies that windows.Window requests for one window, until the engine exits."""
    with suppress(EOFError), Client(address, authkey=current_process().authkey) as connection:
        connection.send(window_index)
        while True:
            direction, block_ids = connection.recv()
            if direction == "read":
                copier.import_blocks(block_ids)
            else:
                copier.export_blocks(block_ids)
            connection.send(None)


class TandemConnector(KVConnectorBase_V1):
    """Offers the node's blocks to the scheduler. The copies run on other threads, independently of steps."""

    # The adapter sets these on the scheduler's connector.
    get_stored_block_count: Callable[[Request], int]
    start_import: Callable[[Request, range], None]

    def __init__(self, vllm_config: VllmConfig, role: KVConnectorRole, kv_cache_config: KVCacheConfig) -> None:
        super().__init__(vllm_config, role, kv_cache_config)
        groups = kv_cache_config.kv_cache_groups
        specs = [spec for group in groups for spec in group.kv_cache_specs.values()]
        formats = sorted({(type(spec).__name__, spec.page_size_bytes) for spec in specs})
        if len(groups) != 1 or len(formats) != 1:
            raise ValueError(
                f"tandem-vllm cannot resume a model with {len(groups)} KV cache groups and the page formats "
                f"{formats}; expected one group of equal full-attention layers"
            )
        self._settings = self._kv_transfer_config.kv_connector_extra_config
        rank_count = vllm_config.parallel_config.tensor_parallel_size
        self.layout = StagingLayout(self._settings["staging_path"], rank_count, len(specs), specs[0].page_size_bytes)
        self.tokens_per_block: int = specs[0].block_size
        # The scheduler accepts the completion of an import only from the workers, so these IDs are sent to them.
        self.imported_request_ids: set[str] = set()

    def _take_imported_request_ids(self) -> set[str]:
        request_ids, self.imported_request_ids = self.imported_request_ids, set()
        return request_ids

    def bind_kv_cache_manager(self, kv_cache_manager: KVCacheManager) -> None:
        super().bind_kv_cache_manager(kv_cache_manager)
        manager_type = type(kv_cache_manager.coordinator.single_type_managers[0])
        if manager_type is not FullAttentionManager:
            raise ValueError(f"tandem-vllm cannot resume a cache with {manager_type.__name__}; expected full attention")

    def get_num_new_matched_tokens(self, request: Request, num_computed_tokens: int) -> tuple[int, bool]:
        token_count = max(self.get_stored_block_count(request) * self.tokens_per_block - num_computed_tokens, 0)
        return token_count, token_count > 0

    def update_state_after_alloc(self, request: Request, blocks: KVCacheBlocks, num_external_tokens: int) -> None:
        if num_external_tokens:
            end = self.get_stored_block_count(request)
            self.start_import(request, range(end - num_external_tokens // self.tokens_per_block, end))

    def has_pending_push_work(self) -> bool:
        return bool(self.imported_request_ids)

    def build_connector_meta(self, scheduler_output: SchedulerOutput) -> CompletedImports:
        return CompletedImports(self._take_imported_request_ids())

    def register_kv_caches(self, kv_caches: dict[str, torch.Tensor]) -> None:
        names = sorted(self._kv_cache_config.kv_cache_groups[0].kv_cache_specs)
        block_count = self._kv_cache_config.num_blocks
        layers = [view_pages(kv_caches[name], block_count, self.layout.page_size) for name in names]
        windows = self.layout.map_windows(get_tensor_model_parallel_rank(), layers[0].device)
        for index, window in enumerate(windows):
            arguments = (self._settings["address"], index, WindowCopier(layers, window))
            threading.Thread(target=serve_copies, args=arguments, daemon=True).start()

    def bind_connector_metadata(self, connector_metadata: KVConnectorMetadata) -> None:
        super().bind_connector_metadata(connector_metadata)
        assert isinstance(connector_metadata, CompletedImports)
        self.imported_request_ids |= connector_metadata.request_ids

    def get_finished(self, finished_req_ids: set[str]) -> tuple[None, set[str]]:
        return None, self._take_imported_request_ids()

    def start_load_kv(self, forward_context: object, **kwargs: Any) -> None:
        """A request is scheduled only after its import."""

    def wait_for_layer_load(self, layer_name: str) -> None:
        """A request is scheduled only after its import."""

    def save_kv_layer(self, layer_name: str, kv_layer: torch.Tensor, attn_metadata: object, **kwargs: Any) -> None:
        """Exports start after the step."""

    def wait_for_save(self) -> None:
        """Exports start after the step."""
