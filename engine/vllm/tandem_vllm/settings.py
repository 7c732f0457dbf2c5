"""The command line, and the refusal of configurations that cannot resume."""

import json
import os
from argparse import Namespace

from vllm import envs
from vllm.config import KVTransferConfig, VllmConfig
from vllm.engine.arg_utils import AsyncEngineArgs
from vllm.entrypoints.common.cli_args import LoRAParserAction
from vllm.lora.request import LoRARequest
from vllm.usage.usage_lib import UsageContext
from vllm.utils.argparse_utils import FlexibleArgumentParser

from .messages import BLOCK_MEMORY_DESCRIPTOR, STAGING_DESCRIPTOR


def parse_arguments(words: list[str]) -> Namespace:
    parser = FlexibleArgumentParser(description="Run vLLM as the --engine-command of a Tandem node.")
    parser.add_argument("model_tag", nargs="?", help="the model, as an alternative to --model")
    parser.add_argument("--chat-template", help="as for vllm serve")
    parser.add_argument("--default-chat-template-kwargs", type=json.loads, default={}, help="as for vllm serve")
    parser.add_argument("--tool-call-parser", help="as for vllm serve")
    parser.add_argument("--enable-auto-tool-choice", action="store_true", help="implied by --tool-call-parser")
    parser.add_argument("--lora-modules", nargs="+", action=LoRAParserAction, default=[], help="as for vllm serve")
    parser.add_argument("--host", default="127.0.0.1", help="the address for --port")
    parser.add_argument("--port", type=int, help="serve vLLM's Prometheus metrics on this port")
    # It lets a faulty engine change other sessions' copies, so it is only for drivers that need it.
    # See journal/vllm-plugin.md.
    parser.add_argument("--writable-block-memory", action="store_true", help="if CUDA cannot pin read-only memory")
    parser.add_argument("--exact", action="store_true", help="declare the engine exact, if tandem check-engine agrees")
    arguments: Namespace = AsyncEngineArgs.add_cli_args(parser).parse_args(words)
    arguments.model = arguments.model_tag or arguments.model
    return arguments


def list_models(arguments: Namespace) -> dict[str, LoRARequest | None]:
    """Return each name that clients may request, with its adapter."""
    models: dict[str, LoRARequest | None] = dict.fromkeys(arguments.served_model_name or [arguments.model])
    for number, module in enumerate(arguments.lora_modules, 1):
        if module.name in models:
            raise SystemExit(f"--lora-modules has the name {module.name!r}, which another model already has")
        models[module.name] = LoRARequest(module.name, number, module.path, is_3d_lora_weight=module.is_3d_lora_weight)
    return models


def create_config(arguments: Namespace, socket_name: str) -> VllmConfig:
    if arguments.exact and not envs.VLLM_BATCH_INVARIANT:
        raise SystemExit("--exact needs VLLM_BATCH_INVARIANT=1, because vLLM's rounding otherwise depends on the batch")
    engine_arguments = AsyncEngineArgs.from_cli_args(arguments)
    if arguments.lora_modules:
        engine_arguments.enable_lora = True
        # Otherwise a takeover could wait until the turns of another adapter have ended.
        engine_arguments.max_loras = max(engine_arguments.max_loras, len(arguments.lora_modules))
    # By default, vLLM keeps and offers windows and recurrent state only at a request's ends.
    engine_arguments.prefix_cache_retention_interval = None
    settings = {
        "socket_name": socket_name,
        # Spawned workers do not inherit the descriptors.
        "staging_path": f"/proc/{os.getpid()}/fd/{STAGING_DESCRIPTOR}",
        "block_memory_path": f"/proc/{os.getpid()}/fd/{BLOCK_MEMORY_DESCRIPTOR}",
        "is_block_memory_writable": arguments.writable_block_memory,
    }
    module = "tandem_vllm.plugin.connector"
    engine_arguments.kv_transfer_config = KVTransferConfig(
        kv_connector="NodeConnector",
        kv_connector_module_path=module,
        kv_role="kv_both",
        kv_connector_extra_config={"spec_name": "NodeSpec", "spec_module_path": module, "offload_prompt_only": False},
    )
    # The context selects vllm serve's default batch sizes.
    config: VllmConfig = engine_arguments.create_engine_config(UsageContext.OPENAI_API_SERVER)
    model, parallel, scheduler = config.model_config, config.parallel_config, config.scheduler_config
    is_local = parallel.nnodes == 1 and parallel.data_parallel_size_local == parallel.data_parallel_size
    conditions = {
        "recurrent models that have no full attention": model.is_attention_free,
        "a hybrid model without its prefix cache": model.is_hybrid and not config.cache_config.enable_prefix_caching,
        "encoder-decoder or pooling models": model.is_encoder_decoder or model.runner_type != "generate",
        "pipeline parallelism": parallel.pipeline_parallel_size > 1,
        "context parallelism": parallel.decode_context_parallel_size * parallel.prefill_context_parallel_size > 1,
        "workers on other machines": not is_local or parallel.distributed_executor_backend not in ("uni", "mp"),
        "another scheduler": scheduler.scheduler_cls,
        "another KV connector": arguments.kv_transfer_config or arguments.kv_offloading_size,
        "gpt-oss's Harmony format": model.hf_config.model_type == "gpt_oss",
        "HiSparse": config.attention_config.hisparse_config,
    }
    if unsupported := [name for name, is_used in conditions.items() if is_used]:
        raise SystemExit(f"tandem-vllm cannot resume streams with {', '.join(unsupported)}")
    scheduler_name = "AsyncNodeScheduler" if scheduler.async_scheduling else "NodeScheduler"
    scheduler.scheduler_cls = f"tandem_vllm.plugin.scheduler.{scheduler_name}"
    assert config.kv_transfer_config is not None
    config.kv_transfer_config.kv_connector_extra_config["tandem"] = settings | {
        "rank_count": parallel.data_parallel_size,
        "step_token_count": scheduler.max_num_batched_tokens,
    }
    return config
