"""Conversion of a request's input to tokens."""

import json
import re
import uuid
from datetime import UTC, datetime

from transformers import AutoTokenizer

from protocol import Message, decode_tokens

ACCEPTED_PARAMETERS = {"temperature", "top_k", "top_p", "reasoning", "single_tool_call"}


class ContextTooLargeError(ValueError):
    pass


class Renderer:
    def __init__(self, model_path: str, max_context_tokens: int) -> None:
        self._tokenizer = AutoTokenizer.from_pretrained(model_path)
        self._max_context_tokens = max_context_tokens
        self._max_token_length = max(map(len, self._tokenizer.get_vocab()))
        # The separator splits each control token in a client's text, and the parts are tokenized one by one.
        self._separator = uuid.uuid4().hex
        names = [token.content for token in self._tokenizer.added_tokens_decoder.values() if token.special]
        self._split_pattern = re.compile(
            "|".join(f"(?<={re.escape(name[0])})(?={re.escape(name[1:])})" for name in names)
        )

    def render_input(self, request: Message) -> list[int]:
        """Return the tokens for a render message. Raise ValueError if its input is not supported."""
        parameters = json.loads(request["parameters"])
        if parameters.get("tool_choice") == "none":
            parameters = {name: value for name, value in parameters.items() if name not in ("tools", "tool_choice")}
        unsupported = sorted(parameters.keys() - ACCEPTED_PARAMETERS)
        if unsupported:
            raise ValueError(f"model {request['model']} does not support {', '.join(unsupported)}")

        if tokens := decode_tokens(request.get("tokens", b"")):
            if max(tokens) >= len(self._tokenizer):
                raise ValueError(f"the prompt has the token ID {max(tokens)}, which model {request['model']} lacks")
            return tokens

        messages = json.loads(request["messages"])
        # Work on a long text holds the GIL, and would stop the heartbeats.
        texts = [message.get("text", "") for message in messages or [request]]
        self._check_token_count(len(texts) - 1 + sum(map(len, texts)) // self._max_token_length)
        if not messages:
            start_tokens = [] if request.get("is_continuation") else self._tokenizer.encode("")
            tokens = self._tokenize_text(texts[0] if request.get("is_raw") else self._escape_text(texts[0]))
            if tokens[: len(start_tokens)] != start_tokens:
                tokens = start_tokens + tokens
            if not (tokens or request.get("is_continuation")):
                raise ValueError("the prompt has no tokens")
            return tokens
        conversation = [
            {
                "role": message["role"].replace("developer", "system"),
                "content": self._escape_text(message.get("text", "")),
            }
            for message in messages
        ]
        date = datetime.fromtimestamp(request.get("date", 0), UTC)
        prompt = self._tokenizer.apply_chat_template(
            conversation, tokenize=False, add_generation_prompt=True, strftime_now=date.strftime
        )
        return self._tokenize_text(str(prompt))

    def _check_token_count(self, min_count: int) -> None:
        if min_count > self._max_context_tokens:
            raise ContextTooLargeError(
                f"this model's maximum context length is {self._max_context_tokens} tokens, "
                f"but the request has at least {min_count} input tokens"
            )

    def _escape_text(self, text: str) -> str:
        return self._split_pattern.sub(self._separator, text)

    def _tokenize_text(self, text: str) -> list[int]:
        parts = text.split(self._separator)
        return [token for part in parts for token in self._tokenizer.encode(part, add_special_tokens=False)]
