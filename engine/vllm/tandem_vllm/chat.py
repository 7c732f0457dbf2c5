"""Conversion of Tandem's parameters and messages to vLLM's chat request, which its templates and parsers take."""

import json
from contextlib import suppress
from typing import Any

from vllm.entrypoints.openai.chat_completion.protocol import ChatCompletionRequest

from .messages import Message

SAMPLING_DEFAULTS = {
    "temperature": 1.0,
    "top_p": 1.0,
    "repetition_penalty": 1.0,
    "top_k": 0,
    "min_p": 0.0,
    "frequency_penalty": 0.0,
    "presence_penalty": 0.0,
    "min_tokens": 0,
    "stop_token_ids": None,
    "logit_bias": None,
    "ignore_eos": False,
}
# The optional parameters of the engine protocol that create_chat_request applies.
FEATURES = ["logprobs", "min_tokens", "stop_token_ids", "logit_bias", "ignore_eos"]


def convert_tool(tool: Message) -> Message:
    fields = ("name", "description", "parameters", "strict")
    return {"type": "function", "function": {name: tool[name] for name in fields if name in tool}}


def convert_call(call: Message) -> Message:
    arguments = call.get("arguments", "")
    # vLLM decodes valid arguments for the template. Escape sequences must not hide a control token until then.
    with suppress(json.JSONDecodeError):
        arguments = json.dumps(json.loads(arguments), ensure_ascii=False)
    return {"id": call["id"], "type": "function", "function": {"name": call["name"], "arguments": arguments}}


def convert_content(message: Message) -> str | list[Message]:
    """vLLM's templates get only the positions of images. Their offsets count bytes."""
    if not message.get("images"):
        return str(message.get("text", ""))
    text, start, parts = message.get("text", "").encode(), 0, list[Message]()
    for image in message["images"]:
        parts.append({"type": "text", "text": text[start : image["offset"]].decode()})
        parts.append({"type": "image_pil", "image_pil": None, "uuid": image["digest"]})
        start = image["offset"]
    parts.append({"type": "text", "text": text[start:].decode()})
    return [part for part in parts if part.get("text") != ""]


def convert_message(message: Message) -> Any:
    converted: Message = {
        name: message[name] for name in ("role", "name", "reasoning", "tool_call_id") if name in message
    }
    converted["content"] = convert_content(message)
    if calls := message.get("tool_calls"):
        converted["tool_calls"] = [convert_call(call) for call in calls]
    return converted


def create_chat_request(parameters: Message, seed: int = 0) -> ChatCompletionRequest:
    """Return a request without messages. Its tools are those that the model may call."""
    fields: Message = {name: parameters.get(name, default) for name, default in SAMPLING_DEFAULTS.items()}
    if fields["top_p"] == 0:  # It keeps only the likeliest token. vLLM requires a positive value.
        fields |= {"top_p": 1.0, "top_k": 1}
    if "logprobs" in parameters:
        fields |= {"logprobs": True, "top_logprobs": parameters["logprobs"]}
    allowed_names = parameters.get("allowed_tools")
    tools = [tool for tool in parameters.get("tools", []) if not allowed_names or tool["name"] in allowed_names]
    if tools and parameters.get("tool_choice") != "none":
        fields["tools"] = [convert_tool(tool) for tool in tools]
        fields["tool_choice"] = parameters.get("tool_choice", "auto")
        fields["parallel_tool_calls"] = not parameters.get("single_tool_call")
    if "schema" in parameters and fields.get("tool_choice") != "required":
        schema = {"name": "answer", "schema": parameters["schema"]}
        fields["response_format"] = {"type": "json_schema", "json_schema": schema}
    return ChatCompletionRequest(messages=[], seed=seed % 2**63, reasoning_effort=parameters.get("reasoning"), **fields)
