"""Validate replies against Open Responses' schemas and the SDKs' own.

The requests cover the cases of Open Responses' compliance tests that need neither
WebSockets nor images.
"""

import json
import os
from contextlib import suppress
from typing import Any

import anthropic
import httpx
import openai
from openai.types.chat import ChatCompletionMessageCustomToolCall
from openresponses_types import types
from pydantic import BaseModel

MODEL = "fake-agent"
QUESTION = {"type": "message", "role": "user", "content": "How deep is the Nile?"}
ANSWER = {"type": "message", "role": "assistant", "content": "Deep."}
TOOL = {"type": "function", "name": "get_depth", "parameters": {"type": "object"}}

# Each request has the types of its expected output items.
REQUESTS: list[tuple[dict[str, Any], list[str]]] = [
    ({"input": [QUESTION]}, ["message"]),
    ({"input": [{**QUESTION, "role": "system"}, QUESTION]}, ["message"]),
    ({"input": [QUESTION, ANSWER, QUESTION]}, ["message"]),
    ({"input": [QUESTION, {**ANSWER, "phase": "commentary"}, QUESTION]}, ["message"]),
    ({"input": [QUESTION], "tools": [TOOL]}, ["function_call"]),
    ({"input": [QUESTION], "max_output_tokens": 2}, ["message"]),
    ({"input": [QUESTION], "top_logprobs": 2}, ["message"]),
    (
        {"input": [QUESTION], "reasoning": {"effort": "low", "summary": "auto"}},
        ["reasoning", "message"],
    ),
]

# The annotation of each model's type is an enumeration with one member.
EVENT_MODELS: dict[str, type[BaseModel]] = {
    next(iter(model.model_fields["type"].annotation)).value: model
    for name, model in vars(types).items()
    if name.endswith("StreamingEvent")
}


def check_response(
    client: httpx.Client, fields: dict[str, Any], expected: list[str]
) -> None:
    body = {"model": MODEL, **fields}
    response = client.post("responses", json=body).raise_for_status()
    types.ResponseResource.model_validate_json(response.text)
    actual = [item["type"] for item in response.json()["output"]]
    assert actual == expected, f"{fields} yields {actual}, expected {expected}"

    stream = client.post("responses", json={**body, "stream": True}).raise_for_status()
    events = [
        line.removeprefix("data: ")
        for line in stream.iter_lines()
        if line.startswith("data: ")
    ]
    assert events, f"{fields} yields no event"
    for event in events:
        EVENT_MODELS[json.loads(event)["type"]].model_validate_json(event)


def check_compaction(client: httpx.Client) -> None:
    body = {"input": [QUESTION, ANSWER]}
    response = client.post("responses/compact", json={"model": MODEL, **body})
    types.CompactResource.model_validate_json(response.raise_for_status().text)
    assert response.json()["output"][-1]["type"] == "compaction", response.text
    status = client.post("responses/compact", json=body).status_code
    assert status == 400, f"without a model, the status is {status}, expected 400"


def check_models() -> None:
    openai_client = openai.OpenAI(_strict_response_validation=True)
    assert MODEL in [model.id for model in openai_client.models.list()]
    anthropic_client = anthropic.Anthropic(_strict_response_validation=True)
    lengths = {
        model.id: model.max_input_tokens for model in anthropic_client.models.list()
    }
    assert lengths[MODEL] == 1 << 20, lengths


def check_streamed_custom_call() -> None:
    """The SDK's snapshot has the call. Its parser fails, because it has no type for it."""
    with openai.OpenAI().chat.completions.stream(
        model=MODEL,
        messages=[{"role": "user", "content": "Run it."}],
        tools=[{"type": "custom", "custom": {"name": "run"}}],
    ) as stream:
        message = stream.until_done().current_completion_snapshot.choices[0].message
        assert message.tool_calls, message
        call = ChatCompletionMessageCustomToolCall.model_validate(
            message.tool_calls[0].to_dict(warnings=False)
        )
        assert call.custom.name == "run" and call.custom.input, call
        with suppress(AttributeError):
            stream.get_final_completion()
            raise AssertionError("the SDK is fixed; update docs/agents.md")


def check_choices_with_logprobs() -> None:
    client = openai.OpenAI(_strict_response_validation=True)
    options: dict[str, Any] = {"model": MODEL, "n": 3, "seed": 1, "max_tokens": 8}
    text = client.completions.create(prompt="Hi", logprobs=2, **options)
    assert [len(choice.logprobs.tokens) for choice in text.choices] == [8] * 3, text
    options |= {"messages": [{"role": "user", "content": "Hi"}], "logprobs": True}
    expected = client.chat.completions.create(top_logprobs=2, **options).choices
    with client.chat.completions.stream(top_logprobs=2, **options) as stream:
        actual = stream.until_done().current_completion_snapshot.choices
    assert [choice.logprobs for choice in actual] == [
        choice.logprobs for choice in expected
    ], actual


def main() -> None:
    with httpx.Client(base_url=os.environ["OPENAI_BASE_URL"]) as client:
        for fields, expected in REQUESTS:
            check_response(client, fields, expected)
        check_compaction(client)
    check_models()
    check_choices_with_logprobs()
    check_streamed_custom_call()
    print("All replies are valid.")


if __name__ == "__main__":
    main()
