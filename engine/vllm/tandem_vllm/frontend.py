"""Validates a turn's parameters, and converts them to a request for vLLM. Any thread may call it."""

import json
from collections.abc import Sequence
from typing import Any

import torch
from vllm.entrypoints.openai.chat_completion.protocol import ChatCompletionRequest
from vllm.inputs import EngineInput, mm_input, tokens_input
from vllm.lora.request import LoRARequest
from vllm.multimodal.inputs import MultiModalKwargsItems, PlaceholderRange
from vllm.parser.abstract_parser import Parser
from vllm.sampling_params import SamplingParams
from vllm.tool_parsers.tool_strict_level import ToolStrictLevel
from vllm.v1.engine.detokenizer import IncrementalDetokenizer
from vllm.v1.engine.input_processor import InputProcessor
from vllm.v1.worker.gpu.sample.logit_bias import MAX_NUM_LOGIT_BIAS_TOKENS, MAX_NUM_STOP_TOKEN_IDS

from .chat import create_chat_request
from .image_tokens import PlacedImage
from .logprobs import LogprobConverter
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


def check_sampling_limits(sampling: SamplingParams) -> None:
    """vLLM checks these only in its worker, which then exits."""
    counts = {
        "logit_bias": (len(sampling.logit_bias or ()), MAX_NUM_LOGIT_BIAS_TOKENS),
        "stop_token_ids with the model's end tokens": (len(sampling.all_stop_token_ids), MAX_NUM_STOP_TOKEN_IDS),
    }
    for name, (count, limit) in counts.items():
        if count > limit:
            raise ValueError(f"{name} has {count} tokens, expected at most {limit}")


def create_inputs(prompt: list[int], images: Sequence[PlacedImage], cache_scope: str | None) -> EngineInput:
    """The images lack their encoder's inputs, which each request adds as far as it needs them."""
    if not images:
        return tokens_input(prompt, cache_salt=cache_scope)
    positions = []
    for image in images:
        mask = image.placeholder.is_embedding
        length = len(mask or image.placeholder.tokens)
        positions.append(PlaceholderRange(image.offset, length, None if mask is None else torch.tensor(mask)))
    items = MultiModalKwargsItems({"image": [image.placeholder.position_fields for image in images]})
    # These identify an image in vLLM's caches of blocks and of embeddings.
    hashes = [f"{cache_scope}:{image.digest}" for image in images]
    inputs = mm_input(prompt, items, {"image": hashes}, {"image": positions}, cache_salt=cache_scope)
    inputs["skip_mm_cache"] = True
    return inputs


class Frontend:
    def __init__(
        self, processor: InputProcessor, parser_class: type[Parser] | None, models: dict[str, LoRARequest | None]
    ) -> None:
        self._processor = processor
        self._parser_class = parser_class
        self._models = models
        self._model_config = processor.model_config
        self._tokenizer = processor.get_tokenizer()
        self.logprobs = LogprobConverter(self._tokenizer, self._model_config.get_vocab_size())

    def create_turn(self, start: Message, prompt: list[int], images: Sequence[PlacedImage] = ()) -> Turn:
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
            # Many parsers assume that a template has opened the reasoning.
            and (request.tools or (self._parser_class.reasoning_parser_cls and not start.get("is_plain_text")))
        ):
            parser = create_parser()
            request = adjust_request(parser, request)
        sampling = request.to_sampling_params(self._model_config.max_model_len - len(prompt), {})
        inputs = create_inputs(prompt, images, start.get("cache_scope"))
        core_request = self._processor.process_inputs(
            "turn", inputs, sampling, ("generate",), lora_request=self._models[model]
        )
        core_request.reasoning_ended = request.resolve_reasoning_ended(parser, prompt)
        core_request.reasoning_parser_kwargs = {"chat_template_kwargs": variables}
        detokenizer = IncrementalDetokenizer.from_new_request(self._tokenizer, core_request)
        assert core_request.sampling_params is not None
        sampling = core_request.sampling_params
        check_sampling_limits(sampling)
        return Turn(
            request,
            core_request,
            detokenizer,
            parser,
            create_parser,
            set(sampling.stop_token_ids or ()) if sampling.ignore_eos else sampling.all_stop_token_ids,
            "schema" in parameters,
            start.get("max_tokens", 0),
        )
