"""The entry points of vLLM's offloading interface."""

import os

from vllm.config import VllmConfig
from vllm.distributed.kv_transfer.kv_connector.v1.base import KVConnectorRole
from vllm.distributed.kv_transfer.kv_connector.v1.offloading_connector import OffloadingConnector
from vllm.utils.math_utils import cdiv
from vllm.v1.kv_cache_interface import KVCacheConfig
from vllm.v1.kv_offload.base import CanonicalKVCaches, OffloadingSpec
from vllm.v1.kv_offload.config import OffloadingConfig

from ..layout import Group
from .channel import Channel
from .manager import NodeManager
from .worker import NodeWorker

# An object's slot is in use from the step that computes it until the node has copied it.
STAGED_STEP_COUNT = 4
STAGED_SNAPSHOT_COUNT = 8


class NodeSpec(OffloadingSpec):
    extra_config_keys = OffloadingSpec.extra_config_keys | {"tandem"}

    def __init__(self, config: OffloadingConfig) -> None:
        super().__init__(config)
        self._settings = self.extra_config["tandem"]
        windows = [group.sliding_window_size_in_chunks or 0 for group in config.groups]
        if all(windows):
            # The node needs a group that it keeps whole.
            windows = [0] * len(windows)
        self._groups = [Group(*fields) for fields in zip(self.tokens_per_block, windows, strict=True)]
        self._slot_counts = [
            STAGED_SNAPSHOT_COUNT * group.window_object_count
            or STAGED_STEP_COUNT * cdiv(self._settings["step_token_count"], group.tokens_per_object)
            for group in self._groups
        ]
        # NodeConnector sets these in a worker.
        self.replica_count = 1
        self.attention_backends: list[str] = []

    def get_manager(self) -> NodeManager:
        return NodeManager(Channel(self._settings["socket_name"]), self._groups, self._slot_counts)

    def get_worker(self, kv_caches: CanonicalKVCaches) -> NodeWorker:
        worker = NodeWorker(self._settings, self.config.parallel, self.replica_count, kv_caches, self._slot_counts)
        channel = Channel(self._settings["socket_name"])
        channel.queue_message(
            "worker",
            pid=os.getpid(),
            rank=self.config.parallel.data_parallel_index,
            groups=self._groups,
            object_sizes=worker.object_sizes,
            staging_offsets=worker.staging_offsets,
            pins_memory=worker.pins_memory,
            page_format=[self.config.kv_cache_layout, self.config.model.dtype, self.attention_backends],
        )
        channel.flush_messages()
        return worker


class NodeConnector(OffloadingConnector):
    def __init__(self, vllm_config: VllmConfig, role: KVConnectorRole, kv_cache_config: KVCacheConfig) -> None:
        super().__init__(vllm_config, role, kv_cache_config)
        if self.connector_worker is not None:
            spec = self.connector_worker.spec
            assert isinstance(spec, NodeSpec)
            spec.replica_count = kv_cache_config.kv_tp_replicas
            layers = vllm_config.compilation_config.static_forward_context.values()
            backends = [layer.get_attn_backend() for layer in layers if hasattr(layer, "get_attn_backend")]
            spec.attention_backends = sorted({backend.get_name() for backend in backends})

    @classmethod
    def get_required_kvcache_layout(cls, vllm_config: VllmConfig) -> str | None:
        """Prefer the layout in which a block's layers are adjacent, so that an object is one copy.

        vLLM ignores the preference if a kernel lacks it. It cannot split a hybrid model's large blocks in that layout.
        """
        if vllm_config.model_config.is_hybrid or vllm_config.device_config.device_type == "cpu":
            return super().get_required_kvcache_layout(vllm_config)
        return "BLHNC"
