"""Assembles the engine, and routes the node's requests."""

import gc
import json
import os
import sys
import threading
import uuid
from argparse import Namespace
from concurrent.futures import ThreadPoolExecutor
from multiprocessing import current_process
from multiprocessing.connection import Listener, wait
from socket import SOMAXCONN
from typing import NoReturn

from vllm.exceptions import VLLMClientError
from vllm.parser.parser_manager import ParserManager
from vllm.renderers import renderer_from_config
from vllm.renderers.chat_utils import load_chat_template
from vllm.renderers.hf import HfRenderer
from vllm.renderers.types import ChatTemplateConfig
from vllm.v1.engine.core import EngineCore
from vllm.v1.engine.input_processor import InputProcessor
from vllm.v1.executor import Executor
from vllm.v1.executor.multiproc_executor import MultiprocExecutor

from .connector import TandemConnector
from .frontend import Frontend
from .info import describe_engine
from .node import Message, Node, encode_tokens
from .prompt import PromptRenderer
from .runner import Runner
from .settings import create_config
from .windows import accept_workers


def serve_node(node: Node, arguments: Namespace) -> NoReturn:
    # An abstract socket leaves no file after a crash. Workers inherit the authentication key.
    address = f"\0tandem-vllm-{uuid.uuid4()}"
    config = create_config(arguments, address)
    models = arguments.served_model_name or [arguments.model]
    renderer = renderer_from_config(config)
    if not issubclass(type(renderer), HfRenderer):
        raise SystemExit(f"tandem-vllm needs a Jinja template, not {type(renderer).__name__}; try --tokenizer-mode hf")
    renderer.chat_template_config = ChatTemplateConfig(
        chat_template=load_chat_template(arguments.chat_template),
        default_chat_template_kwargs=arguments.default_chat_template_kwargs,
    )
    parser_class = ParserManager.get_parser(
        tool_parser_name=arguments.tool_call_parser,
        reasoning_parser_name=config.structured_outputs_config.reasoning_parser,
        enable_auto_tools=arguments.tool_call_parser is not None,
        model_name=arguments.model,
        tokenizer=renderer.get_tokenizer(),
    )
    with Listener(address, backlog=SOMAXCONN, authkey=current_process().authkey) as listener:
        core = EngineCore(config, Executor.get_class(config), collect_stats=False)
        windows = accept_workers(listener, config.parallel_config.tensor_parallel_size)
    if isinstance(core.model_executor, MultiprocExecutor):
        threading.Thread(target=exit_with_worker, args=(core.model_executor,), daemon=True).start()
    frontend = Frontend(core, InputProcessor(config, renderer), parser_class, models)
    runner = Runner(node, core, frontend, windows)
    prompts = PromptRenderer(renderer, config.model_config.get_vocab_size())
    connector = core.scheduler.get_kv_connector()
    assert isinstance(connector, TandemConnector)

    # The first grammar indexes the vocabulary, which would otherwise delay a takeover and the heartbeats.
    warmup = {"model": models[0], "parameters": json.dumps({"schema": {"type": "object"}})}
    frontend.create_request(0, frontend.create_turn(warmup, [0]), [0])
    # A full collection of vLLM's objects would also delay the heartbeats.
    gc.freeze()
    node.send_hello(describe_engine(core, connector, models, renderer.get_tokenizer().get_vocab(), arguments.exact))
    threading.Thread(target=node.send_heartbeats, daemon=True).start()
    threading.Thread(target=route_requests, args=(node, runner, prompts, frontend), daemon=True).start()
    runner.run_forever()


def exit_with_worker(executor: MultiprocExecutor) -> NoReturn:
    """vLLM reports a rank's exit only after it has shut the others down, which would delay the failover."""
    wait([worker.proc.sentinel for worker in executor.workers])
    print("tandem-vllm: a tensor-parallel worker has exited", file=sys.stderr, flush=True)
    os._exit(1)


def route_requests(node: Node, runner: Runner, prompts: PromptRenderer, frontend: Frontend) -> NoReturn:
    render_threads = ThreadPoolExecutor(max_workers=1)
    try:
        for request in node.receive_requests():
            if request["type"] == "render":
                render_threads.submit(answer_render, node, prompts, frontend, request)
            elif request["type"] in ("start", "allow", "close"):
                runner.submit_command(request)
    finally:
        # The node is gone. A normal exit would wait for transfers that can no longer complete.
        os._exit(0)


def answer_render(node: Node, prompts: PromptRenderer, frontend: Frontend, request: Message) -> None:
    try:
        # Invalid parameters must fail here: at a start, they would count as a failure of the engine.
        frontend.create_turn(request, [0])
        tokens = prompts.render_prompt(request)
        if not tokens and not request.get("is_continuation"):
            raise ValueError("the prompt is empty")
    except Exception as error:
        is_invalid_input = isinstance(error, ValueError | RecursionError | VLLMClientError)
        node.send_message(
            "rendered", id=request["id"], error=str(error) or repr(error), is_invalid_input=is_invalid_input
        )
    else:
        node.send_message("rendered", id=request["id"], tokens=encode_tokens(tokens))
