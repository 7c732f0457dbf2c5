"""The command line, and the refusal of configurations that cannot resume."""

import json
import os
from argparse import Namespace

from vllm import envs
from vllm.config import KVTransferConfig, VllmConfig
from vllm.engine.arg_utils import EngineArgs
from vllm.utils.argparse_utils import FlexibleArgumentParser

from .node import MAX_TOKENS_PER_BLOCK, STAGING_DESCRIPTOR


def parse_arguments(words: list[str]) -> Namespace:
    parser = FlexibleArgumentParser(description="Run vLLM as the --engine-command of a Tandem node.")
    parser.add_argument("model_tag", nargs="?", help="the model, as an alternative to --model")
    parser.add_argument("--chat-template", help="as for vllm serve")
    parser.add_argument("--default-chat-template-kwargs", type=json.loads, default={}, help="as for vllm serve")
    parser.add_argument("--tool-call-parser", help="as for vllm serve")
    parser.add_argument("--enable-auto-tool-choice", action="store_true", help="implied by --tool-call-parser")
    parser.add_argument("--exact", action="store_true", help="declare the engine exact, if tandem check-engine agrees")
    arguments: Namespace = EngineArgs.add_cli_args(parser).parse_args(words)
    arguments.model = arguments.model_tag or arguments.model
    return arguments


def create_config(arguments: Namespace, worker_address: str) -> VllmConfig:
    if arguments.exact and not envs.VLLM_BATCH_INVARIANT:
        raise SystemExit("--exact needs VLLM_BATCH_INVARIANT=1, because vLLM's rounding otherwise depends on the batch")
    engine_arguments = EngineArgs.from_cli_args(arguments)
    # An export needs the step that computed its blocks to have ended.
    engine_arguments.async_scheduling = False
    engine_arguments.scheduler_cls = "tandem_vllm.scheduler.FairScheduler"
    engine_arguments.kv_transfer_config = KVTransferConfig(
        kv_connector="TandemConnector",
        kv_connector_module_path="tandem_vllm.connector",
        kv_role="kv_both",
        kv_connector_extra_config={
            # Spawned workers do not inherit the descriptor.
            "staging_path": f"/proc/{os.getpid()}/fd/{STAGING_DESCRIPTOR}",
            "address": worker_address,
        },
    )
    config: VllmConfig = engine_arguments.create_engine_config()
    model, parallel = config.model_config, config.parallel_config
    conditions = {
        "hybrid or recurrent models": model.is_hybrid or model.is_attention_free,
        f"a --block-size above {MAX_TOKENS_PER_BLOCK}": config.cache_config.block_size > MAX_TOKENS_PER_BLOCK,
        "encoder-decoder or pooling models": model.is_encoder_decoder or model.runner_type != "generate",
        "speculative decoding": config.speculative_config is not None,
        "LoRA adapters": config.lora_config is not None,
        "pipeline or data parallelism": parallel.world_size_across_dp != parallel.tensor_parallel_size,
        "context parallelism": parallel.decode_context_parallel_size > 1,
        "workers on other machines": parallel.nnodes > 1 or parallel.distributed_executor_backend not in ("uni", "mp"),
        "another scheduler": arguments.scheduler_cls,
        "another KV connector": arguments.kv_transfer_config or arguments.kv_offloading_size,
    }
    if unsupported := [name for name, is_used in conditions.items() if is_used]:
        raise SystemExit(f"tandem-vllm cannot resume streams with {', '.join(unsupported)}")
    return config
