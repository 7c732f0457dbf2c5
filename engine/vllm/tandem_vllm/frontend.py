"""The work that precedes scheduling: validation, grammars and replays. It runs off the scheduler's thread."""

import copy
import itertools
import json
import time

from vllm.entrypoints.openai.chat_completion.protocol import ChatCompletionRequest
from vllm.inputs import tokens_input
from vllm.parser.abstract_parser import Parser
from vllm.tool_parsers.tool_strict_level import ToolStrictLevel
from vllm.v1.engine.core import EngineCore
from vllm.v1.engine.detokenizer import IncrementalDetokenizer
from vllm.v1.engine.input_processor import InputProcessor
from vllm.v1.request import Request

from .chat import create_chat_request
from .node import Message
from .turn import Turn

GRAMMAR_POLL_SECONDS = 0.001


def get_sequence_id(request: Request) -> int:
    return int(request.request_id.partition("-")[0])


def adjust_request(parser: Parser, request: ChatCompletionRequest) -> ChatCompletionRequest:
    """Return request with the parser's grammar, which permits a call wherever request does."""
    has_format_beside_tools = bool(request.tools and request.response_format)
    if has_format_beside_tools and parser.tool_parser is not None:
        # At the lowest level, only the format's grammar applies unless a tool is strict.
        parser.tool_strict_level = max(ToolStrictLevel.FUNCTION, parser.tool_parser.default_tool_strict_level)
    adjusted = parser.adjust_request(request)
    assert isinstance(adjusted, ChatCompletionRequest)
    if has_format_beside_tools and not (adjusted.structured_outputs and adjusted.structured_outputs.structural_tag):
        raise ValueError(
            "this model's --tool-call-parser cannot combine tools with this response format; omit one of them"
        )
    return adjusted


class Frontend:
    def __init__(
        self, core: EngineCore, processor: InputProcessor, parser_class: type[Parser] | None, models: list[str]
    ) -> None:
        self._core = core
        self._processor = processor
        self._parser_class = parser_class
        self._models = models
        self._model_config = core.vllm_config.model_config
        self._tokenizer = processor.get_tokenizer()
        configured = self._model_config.try_get_generation_config().get("eos_token_id") or []
        self._end_tokens = {
            self._tokenizer.eos_token_id,
            *([configured] if isinstance(configured, int) else configured),
        }
        self._request_numbers = itertools.count()

    def create_turn(self, start: Message, prompt: list[int]) -> Turn:
        """Return the turn of a start message. A render message has enough fields to validate its parameters."""
        model, parameters = start["model"], json.loads(start.get("parameters", b"{}"))
        if model not in self._models:
            raise ValueError(f"model is {model!r}, expected one of {self._models}")
        request = create_chat_request(parameters, start.get("seed", 0))
        if request.tools and (self._parser_class is None or self._parser_class.tool_parser_cls is None):
            raise ValueError(f"model {model} does not support tools, because its engine has no --tool-call-parser")
        variables = self._processor.renderer.resolve_chat_params(request.build_chat_params()).chat_template_kwargs

        def create_parser() -> Parser:
            assert self._parser_class is not None
            tools = list(request.tools or [])
            parser = self._parser_class(
                self._tokenizer, tools, model_config=self._model_config, chat_template_kwargs=variables
            )
            parser.set_prompt_token_ids(prompt)
            return parser

        parser = None
        if (
            self._parser_class
            and not start.get("is_raw")
            and (request.tools or self._parser_class.reasoning_parser_cls)
        ):
            parser = create_parser()
            request = adjust_request(parser, request)
        sampling = request.to_sampling_params(self._model_config.max_model_len - len(prompt), {})
        # A finished request would lose its blocks before their export.
        sampling.ignore_eos = True
        inputs = tokens_input(prompt, cache_salt=start.get("cache_scope"))
        core_request = self._processor.process_inputs("turn", inputs, sampling, ("generate",))
        core_request.reasoning_ended = request.resolve_reasoning_ended(parser, prompt)
        core_request.reasoning_parser_kwargs = {"chat_template_kwargs": variables}
        detokenizer = IncrementalDetokenizer.from_new_request(self._tokenizer, core_request)
        return Turn(
            request,
            core_request,
            detokenizer,
            parser,
            create_parser,
            self._end_tokens,
            "schema" in parameters,
            start.get("max_tokens", 0),
        )

    def create_request(self, sequence_id: int, turn: Turn, tokens: list[int]) -> Request:
        """Return the request as vLLM would hold it after generating up to the end of tokens and preempting it."""
        core_request = copy.copy(turn.core_request)
        core_request.request_id = f"{sequence_id}-{next(self._request_numbers)}"
        request, _ = self._core.preprocess_add_request(core_request)
        # Penalties and grammars distinguish the output from the prompt.
        output = tokens[request.num_prompt_tokens :]
        request.append_output_token_ids(output)
        # With prefill_stats, the scheduler asserts that cached tokens are part of the prompt.
        request.prefill_stats = None
        if structured := request.structured_output_request:
            while not structured.is_grammar_ready:
                time.sleep(GRAMMAR_POLL_SECONDS)
            if isinstance(structured.grammar, Exception):
                raise structured.grammar
            if not self._core.structured_output_manager.accept_tokens(request, output):
                raise ValueError(f"the grammar rejects the {len(output)} tokens that the turn has generated")
        return request
