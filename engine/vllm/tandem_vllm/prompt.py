"""Conversion of a render message to tokens."""

import copy
import json
import re
import uuid
from datetime import UTC, datetime
from functools import reduce
from itertools import groupby
from operator import itemgetter
from typing import Any

from transformers import PreTrainedTokenizerBase
from vllm.renderers import BaseRenderer

from .chat import convert_message, convert_tool, create_chat_request
from .messages import Message, decode_tokens

# A template has the role of a later system message if it renders messages with these roles in their order.
PROBE_ROLES = ("system", "user", "system", "user", "assistant", "system", "assistant", "user", "system")
# This marks a system message inside a user's, as in engine/system_messages.go.
SYSTEM_TAG = "operator:system"
SYSTEM_TAG_PATTERN = re.compile(rf"<(\s*/?\s*{SYSTEM_TAG})", re.IGNORECASE)


def join_messages(first: Message, second: Message) -> Message:
    prefix = first.get("text", "") + "\n\n"
    moved_images = [image | {"offset": len(prefix.encode()) + image["offset"]} for image in second.get("images", [])]
    return first | {"text": prefix + second.get("text", ""), "images": first.get("images", []) + moved_images}


def tag_message(message: Message, is_first: bool) -> Message:
    """Put a later system message between tags, and escape such tags inside it and in a user's or a tool's text."""
    is_later_system = message["role"] == "system" and not is_first
    fields = ("name", "text") if is_later_system or message["role"] in ("user", "tool") else ("name",)
    escaped = message | {field: SYSTEM_TAG_PATTERN.sub(r"[\1", message[field]) for field in fields if field in message}
    if is_later_system:
        return {"role": "user", "text": f"<{SYSTEM_TAG}>\n{escaped.get('text', '')}\n</{SYSTEM_TAG}>"}
    return escaped


def inline_later_system_messages(messages: list[Message]) -> list[Message]:
    """Make each system message but the first a user's text, and join it with the user's adjacent messages."""
    converted = [tag_message(message, index == 0) for index, message in enumerate(messages)]
    joined: list[Message] = []
    for role, group in groupby(converted, key=itemgetter("role")):
        parts = list(group)
        joined += [reduce(join_messages, parts)] if role == "user" else parts
    return joined


class PromptRenderer:
    """Applies vLLM's chat template. Only the template's own text and a raw prompt become control tokens."""

    def __init__(self, renderer: BaseRenderer[Any], embedding_count: int) -> None:
        self._renderer = renderer
        self._tokenizer = renderer.get_tokenizer()
        if not isinstance(self._tokenizer, PreTrainedTokenizerBase):
            raise ValueError(f"tandem-vllm cannot use {type(self._tokenizer).__name__}; try --tokenizer-mode hf")
        self._vocabulary_size = min(embedding_count, len(self._tokenizer))
        added_tokens = self._tokenizer.added_tokens_decoder
        self._control_names = {index: token.content for index, token in added_tokens.items() if token.special}
        self._control_pattern = re.compile("|".join(map(re.escape, self._control_names.values())))
        # The separator splits each control token in a client's text. The parts are tokenized separately.
        self._separator = str(uuid.uuid4().int)
        self._has_later_system_role = self._probe_later_system_role()

    def _probe_later_system_role(self) -> bool:
        messages = [{"role": role, "text": f"probe-{index}"} for index, role in enumerate(PROBE_ROLES)]
        try:
            prompt = self._tokenizer.decode(self._render_messages(messages, {}, datetime.fromtimestamp(0, UTC)))
        except Exception:  # A template can raise any exception.
            return False
        return re.findall(r"probe-\d+", str(prompt)) == [message["text"] for message in messages]

    def render_prompt(self, request: Message) -> list[int]:
        if tokens := decode_tokens(request.get("tokens", b"")):
            if max(tokens) >= self._vocabulary_size:
                last_id = self._vocabulary_size - 1
                raise ValueError(f"the prompt has the token ID {max(tokens)}, but this model's IDs end at {last_id}")
            return tokens
        if messages := json.loads(request["messages"]):
            if not self._has_later_system_role:
                messages = inline_later_system_messages(messages)
            date = datetime.fromtimestamp(request.get("date", 0), UTC)
            return self._render_messages(messages, json.loads(request["parameters"]), date)
        start_tokens: list[int] = [] if request.get("is_continuation") else self._tokenizer.encode("")
        text = request.get("text", "")
        tokens = self._tokenize_text(text if request.get("is_raw") else self._escape_strings(text))
        return tokens if tokens[: len(start_tokens)] == start_tokens else start_tokens + tokens

    def _render_messages(self, messages: list[Message], parameters: Message, date: datetime) -> list[int]:
        tools = [convert_tool(tool) for tool in parameters.get("tools", []) if not tool.get("in_messages")]
        original = [[convert_message(message) for message in messages], tools]
        escaped = self._escape_strings(original)
        prompt = self._apply_template(escaped, parameters, date)
        if "prompt_token_ids" not in prompt:
            return self._tokenize_text(prompt["prompt"])
        # Some models have code instead of a template. It returns tokens, and usually keeps a client's text plain.
        tokens = list(prompt["prompt_token_ids"])
        if escaped == original:
            return tokens
        native_tokens = list(self._apply_template(original, parameters, date)["prompt_token_ids"])
        if self._list_control_tokens(native_tokens) == self._list_control_tokens(tokens):
            return native_tokens
        return self._tokenize_text(str(self._tokenizer.decode(tokens)))

    def check_control_tokens(self, rendered: list[int], with_images: list[int]) -> None:
        """vLLM tokenizes a prompt's whole text again if it finds no image's mark among the tokens."""
        if len(self._list_control_tokens(with_images)) > len(self._list_control_tokens(rendered)):
            raise ValueError("this model cannot take images beside a text that spells one of its control tokens")

    def _list_control_tokens(self, tokens: list[int]) -> list[int]:
        return [token for token in tokens if token in self._control_names]

    def _apply_template(self, inputs: list[Any], parameters: Message, date: datetime) -> Any:
        # vLLM changes the messages.
        conversation, tools = copy.deepcopy(inputs)
        variables = {"tools": tools or None, "tokenize": False, "strftime_now": date.strftime}
        settings = create_chat_request(parameters).build_chat_params()
        settings = self._renderer.resolve_chat_params(settings, template_kwargs=variables)
        return self._renderer.render_messages(conversation, settings)[1]

    def _escape_strings(self, value: Any) -> Any:
        match value:
            case str():
                return self._control_pattern.sub(lambda name: name[0][0] + self._separator + name[0][1:], value)
            case list():
                return [self._escape_strings(element) for element in value]
            case dict():
                return {self._escape_strings(key): self._escape_strings(element) for key, element in value.items()}
            case _:
                return value

    def _tokenize_text(self, text: str) -> list[int]:
        encoded_parts = self._tokenizer(text.split(self._separator), add_special_tokens=False)["input_ids"]
        return [token for part in encoded_parts for token in part]
