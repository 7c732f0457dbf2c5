"""Conversion of a request's input to tokens."""

import json
import re
import uuid

from transformers import AutoTokenizer

from protocol import Message

ACCEPTED_PARAMETERS = {"temperature", "top_k", "top_p", "reasoning", "single_tool_call"}


class Renderer:
    def __init__(self, model_path: str) -> None:
        self._tokenizer = AutoTokenizer.from_pretrained(model_path)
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

        messages = json.loads(request["messages"])
        if not (messages or request.get("text") or request.get("is_continuation")):
            raise ValueError("the prompt is empty")
        if not messages:
            start_tokens = [] if request.get("is_continuation") else self._tokenizer.encode("")
            return start_tokens + self._tokenize_text(self._escape_text(request.get("text", "")))
        conversation = [
            {
                "role": message["role"].replace("developer", "system"),
                "content": self._escape_text(message.get("text", "")),
            }
            for message in messages
        ]
        prompt = self._tokenizer.apply_chat_template(conversation, tokenize=False, add_generation_prompt=True)
        return self._tokenize_text(str(prompt))

    def _escape_text(self, text: str) -> str:
        return self._split_pattern.sub(self._separator, text)

    def _tokenize_text(self, text: str) -> list[int]:
        parts = text.split(self._separator)
        return [token for part in parts for token in self._tokenizer.encode(part, add_special_tokens=False)]
