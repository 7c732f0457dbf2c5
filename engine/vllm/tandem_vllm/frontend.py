"""Validates a turn's parameters, and converts them to a request for vLLM. Any thread may call it."""

import json
from typing import Any

from vllm.entrypoints.openai.chat_completion.protocol import ChatCompletionRequest
from vllm.inputs import tokens_input
from vllm.lora.request import LoRARequest
from vllm.parser.abstract_parser import Parser
from vllm.tool_parsers.tool_strict_level import ToolStrictLevel
from vllm.v1.engine.detokenizer import IncrementalDetokenizer
from vllm.v1.engine.input_processor import InputProcessor

from .chat import create_chat_request
from .messages import Message
from .turn import Turn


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
        self, processor: InputProcessor, parser_class: type[Parser] | None, models: dict[str, LoRARequest | None]
    ) -> None:
        self._processor = processor
        self._parser_class = parser_class
        self._models = models
        self._model_config = processor.model_config
        self._tokenizer = processor.get_tokenizer()

    def create_turn(self, start: Message, prompt: list[int]) -> Turn:
        """Return the turn of a start message. A render message has enough fields to validate its parameters."""
        model, parameters = start["model"], json.loads(start.get("parameters", b"{}"))
        if model not in self._models:
            raise ValueError(f"model is {model!r}, expected one of {list(self._models)}")
        request = create_chat_request(parameters, start.get("seed", 0))
        if request.tools and (self._parser_class is None or self._parser_class.tool_parser_cls is None):
            raise ValueError(f"model {model} does not support tools, because its engine has no --tool-call-parser")
        variables = self._processor.renderer.resolve_chat_params(request.build_chat_params()).chat_template_kwargs

        def create_parser() -> Parser:
            assert self._parser_class is not None
            tools: list[Any] = list(request.tools or [])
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
        inputs = tokens_input(prompt, cache_salt=start.get("cache_scope"))
        core_request = self._processor.process_inputs(
            "turn", inputs, sampling, ("generate",), lora_request=self._models[model]
        )
        core_request.reasoning_ended = request.resolve_reasoning_ended(parser, prompt)
        core_request.reasoning_parser_kwargs = {"chat_template_kwargs": variables}
        detokenizer = IncrementalDetokenizer.from_new_request(self._tokenizer, core_request)
        assert core_request.sampling_params is not None
        return Turn(
            request,
            core_request,
            detokenizer,
            parser,
            create_parser,
            core_request.sampling_params.all_stop_token_ids,
            "schema" in parameters,
            start.get("max_tokens", 0),
        )
