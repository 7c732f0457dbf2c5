"""Conversion of a turn's tokens to text, reasoning and tool calls."""

import copy
from collections.abc import Callable, Sequence
from dataclasses import replace
from enum import IntEnum

from vllm.entrypoints.openai.chat_completion.protocol import ChatCompletionRequest
from vllm.multimodal.inputs import MultiModalKwargsItem
from vllm.parser.abstract_parser import Parser
from vllm.sampling_params import RequestOutputKind
from vllm.v1.engine import EngineCoreRequest
from vllm.v1.engine.detokenizer import IncrementalDetokenizer

from .messages import Message


class DeltaKind(IntEnum):
    REASONING = 1
    TOOL_NAME = 2
    TOOL_ARGUMENTS = 3


class Finish(IntEnum):
    STOP = 1
    TOOL_CALLS = 2


class Turn:
    """Its state depends only on the tokens passed to decode_token, so replaying them resumes a turn anywhere."""

    def __init__(
        self,
        chat_request: ChatCompletionRequest,
        core_request: EngineCoreRequest,
        detokenizer: IncrementalDetokenizer,
        parser: Parser | None,
        create_parser: Callable[[], Parser],
        end_tokens: set[int],
        has_schema: bool,
        max_tokens: int,
    ) -> None:
        self._core_request = core_request
        self._chat_request = chat_request
        self._detokenizer = detokenizer
        self._parser = parser
        self._create_parser = create_parser
        self._end_tokens = end_tokens
        self._has_schema = has_schema
        self._call_count = 0
        self._max_tokens = self._remaining_count = max_tokens
        self._released_text = ""
        # Whether the last token ends the turn, also by max_tokens.
        self.is_finished = False
        self.top_logprob_count = chat_request.top_logprobs or 0

    def has_stop_tokens_in_grammar(self) -> bool:
        """vLLM excludes them until the grammar is complete, and fails the request if no other token continues that."""
        sampling = self._core_request.sampling_params
        return bool(self._chat_request.stop_token_ids and sampling and sampling.structured_outputs)

    def create_request(
        self, tokens: list[int], parameters: Message, encoder_inputs: Sequence[MultiModalKwargsItem] = ()
    ) -> EngineCoreRequest:
        """Return a request that continues after tokens, which start with the prompt. NodeScheduler gets parameters.

        encoder_inputs are those of the prompt's last images. The other images' tokens must be in the cache.
        """
        request = copy.copy(self._core_request)
        assert request.prompt_token_ids is not None and request.sampling_params is not None
        if features := request.mm_features:
            cached_count = len(features) - len(encoder_inputs)
            pairs = zip(features[cached_count:], encoder_inputs, strict=True)
            request.mm_features = features[:cached_count] + [replace(feature, data=data) for feature, data in pairs]
        output = tokens[len(request.prompt_token_ids) :]
        sampling = request.sampling_params = copy.copy(request.sampling_params)
        sampling.extra_args = {"kv_transfer_params": {"tandem": parameters | {"output": output}}}
        sampling.output_kind, sampling.detokenize = RequestOutputKind.DELTA, False
        if self.is_finished:
            # Such a request only computes objects.
            sampling.max_tokens, sampling.structured_outputs = len(output) + 1, None
        elif len(output) < self._max_tokens:
            sampling.max_tokens = self._max_tokens
        # vLLM's scheduler drops any other request without a reply.
        sampling.min_tokens = min(sampling.min_tokens, sampling.max_tokens or sampling.min_tokens)
        return request

    def decode_token(self, token: int) -> Message:
        """Return the fields of the token message."""
        is_last = token in self._end_tokens
        self._remaining_count -= 1
        self._detokenizer.update([token], stop_terminated=is_last)
        text = self._detokenizer.get_next_output_text(finished=is_last, delta=True)
        deltas: list[tuple[DeltaKind, str | None]] = []
        if self._parser is not None:
            prompt = self._core_request.prompt_token_ids
            parsed = self._parser.parse_delta(text, [token], self._chat_request, prompt, finished=is_last)
            text = ""
            if parsed is not None:
                text = parsed.content or ""
                deltas.append((DeltaKind.REASONING, parsed.reasoning))
                for function in (call.function for call in parsed.tool_calls if call.function):
                    if function.name and self._call_count and not self._chat_request.parallel_tool_calls:
                        is_last = True
                        break
                    self._call_count += bool(function.name)
                    deltas += [(DeltaKind.TOOL_NAME, function.name), (DeltaKind.TOOL_ARGUMENTS, function.arguments)]
            if text and not self._released_text and self._detokenizer.num_output_tokens() > 1:
                # Some parsers drop the start of an answer once it no longer resembles a call.
                answer = self._find_withheld_text()
                text = answer if answer.endswith(text) else text
            self._released_text += text
            if self._remaining_count == 0 and not is_last and not self._call_count:
                # A parser may complete a call that is cut off, so only its text and reasoning are taken.
                if flushed := self._parser.parse_delta("", [], self._chat_request, prompt, finished=True):
                    text += flushed.content or ""
                    self._released_text += flushed.content or ""
                    deltas.append((DeltaKind.REASONING, flushed.reasoning))
            if is_last or self._remaining_count == 0:
                text += self._find_withheld_text()
            if self._has_schema and text.strip() and not self._call_count:
                # The answer is a document, whose strings can contain the parser's tags. Release what it holds back.
                text += self._detokenizer.get_next_output_text(finished=is_last, delta=False).rpartition(text)[2]
                self._parser = None
        fields: Message = {"token": token, "text": text}
        fields["deltas"] = [{"kind": kind.value, "text": content} for kind, content in deltas if content]
        self.is_finished = is_last or self._remaining_count == 0
        if is_last:
            fields["finish"] = (Finish.TOOL_CALLS if self._call_count else Finish.STOP).value
        return fields

    def _find_withheld_text(self) -> str:
        """Return the unreleased part of an answer without calls, which resembles the start of one.

        Many parsers never release that from a stream. All of them can parse a whole output, where they do.
        """
        if not self._chat_request.tools or self._chat_request.tool_choice != "auto" or self._call_count:
            return ""
        output = self._detokenizer.get_next_output_text(finished=True, delta=False)
        tokens = self._detokenizer.output_token_ids
        # This would reset the state of the stream's parser.
        _, answer, _ = self._create_parser().parse(output, self._chat_request, True, tokens)
        # The two methods can differ in the whitespace that they strip.
        answer, released = (answer or "").lstrip(), self._released_text.lstrip()
        return answer[len(released) :] if answer.startswith(released) else ""
