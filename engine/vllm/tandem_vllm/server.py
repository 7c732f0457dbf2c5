"""Starts vLLM, and routes the node's messages."""

import asyncio
import gc
import json
import os
import socket
import traceback
from argparse import Namespace
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from typing import NoReturn

from prometheus_client import start_http_server
from vllm import envs
from vllm.exceptions import VLLMClientError
from vllm.parser.parser_manager import ParserManager
from vllm.renderers.chat_utils import load_chat_template
from vllm.renderers.types import ChatTemplateConfig
from vllm.v1.engine.async_llm import AsyncLLM
from vllm.v1.metrics.prometheus import get_prometheus_registry

from .backend import Backend
from .frontend import Frontend
from .images import ImageLoader, supports_images
from .info import describe_engine
from .messages import Connection, Message, encode_tokens
from .prompt import PromptRenderer
from .ranks import RankListener
from .sequence import Sequence
from .settings import create_config, list_models

PROTOCOL_VERSION = 2
HEARTBEAT_TIMEOUT_MS = 1500
HEARTBEAT_INTERVAL_SECONDS = 0.05


class Server:
    def __init__(self, backend: Backend, prompts: PromptRenderer, tasks: asyncio.TaskGroup) -> None:
        self._backend = backend
        self._node = backend.node
        self._prompts = prompts
        self._tasks = tasks
        self._sequences: dict[int, Sequence] = {}
        self._render_thread = ThreadPoolExecutor(max_workers=1)

    async def route_requests(self) -> NoReturn:
        while True:
            try:
                message = await self._node.receive_message()
            except (EOFError, ConnectionError):
                os._exit(0)
            match message["type"]:
                case "render":
                    self._tasks.create_task(self._answer_render(message))
                case "start":
                    self._sequences[message["id"]] = Sequence(self._backend, message)
                    self._tasks.create_task(self._run_sequence(message["id"]))
                case "write_done":
                    self._backend.complete_write(message)
                case "image" if self._backend.images:
                    self._backend.images.complete_read(message)
                case "allow" | "close" | "located" if message["id"] in self._sequences:
                    self._sequences[message["id"]].handle_command(message)

    async def _run_sequence(self, sequence_id: int) -> None:
        fields = await self._sequences[sequence_id].run_until_closed()
        del self._sequences[sequence_id]
        if self._backend.engine.errored:
            raise self._backend.engine.dead_error
        self._node.send_message("closed", id=sequence_id, **fields)

    async def _answer_render(self, request: Message) -> None:
        loop = asyncio.get_running_loop()
        try:
            tokens, digests = await loop.run_in_executor(self._render_thread, self._render_input, request)
            if digests:
                assert self._backend.images is not None
                scope, keeps_placeholders = request.get("cache_scope", ""), request.get("keeps_placeholders", False)
                rendered, tokens = tokens, await self._backend.images.insert_images(scope, tokens, digests, False)
                self._prompts.check_control_tokens(rendered, tokens)
                if keeps_placeholders:
                    tokens = await self._backend.images.insert_images(scope, rendered, digests, True)
            fields: Message = {"tokens": encode_tokens(tokens)}
        except Exception as error:
            is_invalid_input = isinstance(error, ValueError | RecursionError | VLLMClientError)
            fields = {"error": str(error) or repr(error), "is_invalid_input": is_invalid_input}
        self._node.send_message("rendered", id=request["id"], **fields)

    def _render_input(self, request: Message) -> tuple[list[int], list[str]]:
        """Return the template's tokens, and the digest of each image in their order."""
        # Invalid parameters must fail here: at a start, they would count as a failure of the engine.
        self._backend.frontend.create_turn(request, [0])
        tokens = self._prompts.render_prompt(request)
        if not tokens and not request.get("is_continuation"):
            raise ValueError("the prompt is empty")
        messages = (json.loads(request["messages"]) if request.get("images") else None) or []
        return tokens, [image["digest"] for message in messages for image in message.get("images", [])]


def create_frontend(engine: AsyncLLM, arguments: Namespace) -> Frontend:
    renderer = engine.renderer
    renderer.chat_template_config = ChatTemplateConfig(
        chat_template=load_chat_template(arguments.chat_template),
        default_chat_template_kwargs=arguments.default_chat_template_kwargs,
    )
    parser_class = ParserManager.get_parser(
        tool_parser_name=arguments.tool_call_parser,
        reasoning_parser_name=engine.vllm_config.structured_outputs_config.reasoning_parser,
        enable_auto_tools=arguments.tool_call_parser is not None,
        model_name=arguments.model,
        tokenizer=renderer.get_tokenizer(),
    )
    return Frontend(engine.input_processor, parser_class, list_models(arguments))


async def warm_up_rank(backend: Backend, rank_index: int) -> None:
    """Run a first request with a grammar. Indexing the vocabulary would otherwise delay a takeover."""
    start = {"model": backend.info["models"][0], "parameters": json.dumps({"schema": {"type": "object"}})}
    # The CPU's kernel for Qwen3.5 fails on a prompt of one token.
    prompt = [0, 0]
    turn = backend.frontend.create_turn(start | {"max_tokens": 2}, prompt)
    parameters = {"number": -1, "restore_position": 0, "objects": [], "spacing": 0, "positions": []}
    request = turn.create_request(prompt, parameters)
    request.data_parallel_rank = rank_index
    outputs = await backend.engine.add_request(request.request_id, request, request.params)
    while not (await outputs.get()).finished:
        pass


async def repeat_call(function: Callable[[], Awaitable[None]], interval_seconds: float) -> NoReturn:
    while True:
        await asyncio.sleep(interval_seconds)
        await function()


async def run_engine(node: Connection, arguments: Namespace) -> None:
    listener = RankListener()
    config, models = create_config(arguments, listener.socket_name), list_models(arguments)
    if arguments.port is not None:
        start_http_server(arguments.port, arguments.host, get_prometheus_registry())
    engine = AsyncLLM.from_vllm_config(config, disable_log_stats=arguments.disable_log_stats)
    frontend = create_frontend(engine, arguments)
    for adapter in filter(None, models.values()):
        await engine.add_lora(adapter)
    parallel = config.parallel_config
    ranks = await listener.accept_ranks(parallel.data_parallel_size, parallel.world_size_across_dp)
    info = describe_engine(config, ranks, models, engine.get_tokenizer().get_vocab(), arguments.exact)
    images = None
    if supports_images(engine.renderer):
        engine.renderer._join_mm_warmup()
        images, info["vision_models"] = ImageLoader(node, engine.renderer), info["models"]
    backend = Backend(node, engine, frontend, images, ranks, info)
    prompts = PromptRenderer(engine.renderer, config.model_config.get_vocab_size())

    async def send_heartbeat() -> None:
        listener.check_processes()
        if engine.errored:
            raise engine.dead_error
        node.send_message("heartbeat")

    async with asyncio.TaskGroup() as tasks:
        for rank in ranks:
            tasks.create_task(backend.route_messages(rank))
        await asyncio.gather(*(warm_up_rank(backend, rank.index) for rank in ranks))
        # A full collection of vLLM's objects would delay the heartbeats.
        gc.freeze()
        node.send_message("hello", version=PROTOCOL_VERSION, heartbeat_timeout_ms=HEARTBEAT_TIMEOUT_MS, info=info)
        tasks.create_task(repeat_call(send_heartbeat, HEARTBEAT_INTERVAL_SECONDS))
        tasks.create_task(repeat_call(engine.do_log_stats, envs.VLLM_LOG_STATS_INTERVAL))
        await Server(backend, prompts, tasks).route_requests()


async def serve_node(node_socket: socket.socket, arguments: Namespace) -> None:
    try:
        await run_engine(Connection(*await asyncio.open_unix_connection(sock=node_socket)), arguments)
    except Exception:
        traceback.print_exc()
        # A normal exit would wait for vLLM's shutdown, which delays the failover.
        os._exit(1)
