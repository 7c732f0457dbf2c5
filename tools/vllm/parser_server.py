"""Serves vLLM's own rendering and parsers around a scripted output, for test/upstream. It loads no model.

Usage: parser_server.py MODEL_DIRECTORY OUTPUT_DIRECTORY ADDED_TOKENS_JSON [FLAG...]
POST /script selects the parsers and the output of /inference/v1/generate, and returns the output's tokens.
"""

import json
import shutil
import sys
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Any

from fastapi import Request, Response
from fastapi.responses import JSONResponse
from transformers import AutoTokenizer
from vllm.entrypoints.cli.main import main
from vllm.entrypoints.scale_out.token_in_token_out import protocol
from vllm.parser.parser_manager import ParserManager


def set_script(state: Any, script: dict[str, Any]) -> Response:
    tokenizer = state.online_renderer.renderer.get_tokenizer()
    parser = ParserManager.get_parser(script["tool_parser"] or None, script["reasoning_parser"] or None, True)
    state.online_renderer.parser = state.online_derenderer.parser = parser
    state.script_tokens = [*tokenizer.encode(script["text"], add_special_tokens=False), tokenizer.eos_token_id]
    return JSONResponse({"tokens": state.script_tokens})


def generate_stream(state: Any, request: protocol.GenerateRequest) -> Response:
    """Return the script's last max_tokens tokens, parsed one at a time as by the server's own endpoint."""
    derenderer, events = state.online_derenderer, []
    assert request.parse_context is not None and request.sampling_params.max_tokens is not None
    processor = derenderer.make_stream_processor(request.parse_context.to_chat_request(), 0)
    tokenizer, decoder_state = derenderer.renderer.get_tokenizer(), protocol.DerenderStreamState()
    for token in state.script_tokens[-request.sampling_params.max_tokens :]:
        is_last = token == tokenizer.eos_token_id
        text, decoder_state = derenderer._detokenize_delta(tokenizer, [] if is_last else [token], decoder_state, False)
        delta, finish_reason = processor.step(text, [token], "stop" if is_last else None, request.token_ids)
        choice = {"token_ids": [token], "delta": delta and delta.model_dump(), "finish_reason": finish_reason}
        events.append(f"data: {json.dumps({'choices': [choice]})}\n\n")
    return Response("".join(events), media_type="text/event-stream")


async def handle_request(request: Request, call_next: Callable[[Request], Awaitable[Response]]) -> Response:
    if request.url.path == "/script":
        return set_script(request.app.state, await request.json())
    if request.url.path == "/inference/v1/generate":
        return generate_stream(request.app.state, protocol.GenerateRequest.model_validate(await request.json()))
    return await call_next(request)


if __name__ == "__main__":
    source, directory, added_tokens, *flags = sys.argv[1:]
    extended_tokenizer: Any = AutoTokenizer.from_pretrained(source)
    extended_tokenizer.add_tokens(json.loads(added_tokens))
    extended_tokenizer.save_pretrained(directory)
    shutil.copy(Path(source, "config.json"), directory)
    flags += ["--enable-auto-tool-choice", "--tool-call-parser", "hermes", "--disable-uvicorn-access-log"]
    sys.argv = ["vllm", "launch", "render", directory, "--middleware", "__main__.handle_request", *flags]
    main()
