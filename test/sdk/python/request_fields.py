"""Send every field and every member of a union in the SDKs' request types.

Each must be applied, announced in Tandem-Ignored-Options, or refused by name. With a
seed, the reply of fake-agent depends on its whole prompt, and the ID of its tool call
also on every parameter. So a field is applied if it changes the reply.
"""

import json
import os
import re
import sys
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from typing import Any

import httpx
import typing_extensions
from anthropic.types.beta.message_create_params import MessageCreateParamsBase
from field_rules import Outcome, list_violations
from openai.types import completion_create_params as text_params
from openai.types.beta import response_create_params as beta_params
from openai.types.chat import completion_create_params as chat_params
from openai.types.responses import response_create_params as response_params
from samples import (
    NAMED_SAMPLES,
    SCHEMA_NAMES,
    get_element_type,
    get_fields,
    list_alternatives,
    list_samples,
)

Body = dict[str, Any]
# Build returns the request that has a value at the position that is being visited.
Build = Callable[[Any], Body]

QUESTION = {"role": "user", "content": "How deep is the Nile?"}
# A tool choice can name either sample of a string.
TOOL_NAMES = ("sample", "other", "base")
CALL = {"name": "base", "arguments": "{}"}

# Each conversation has a tool's result, after which media are announced, not refused.
CHAT: Body = {
    "tools": [{"function": {"name": name}} for name in TOOL_NAMES],
    "messages": [
        QUESTION,
        {"role": "assistant", "tool_calls": [{"id": "1", "function": CALL}]},
        {"role": "tool", "tool_call_id": "1", "content": "Deep."},
        QUESTION,
    ],
}
RESPONSE: Body = {
    "tools": [{"name": name} for name in TOOL_NAMES],
    "input": [
        QUESTION,
        {"type": "function_call", "call_id": "1", **CALL},
        {"type": "function_call_output", "call_id": "1", "output": "Deep."},
        QUESTION,
    ],
}
MESSAGE: Body = {
    "tools": [{"name": name} for name in TOOL_NAMES],
    "max_tokens": 500,
    "messages": [
        QUESTION,
        {
            "role": "assistant",
            "content": [{"type": "tool_use", "id": "1", "name": "base", "input": {}}],
        },
        {"role": "user", "content": [{"type": "tool_result", "tool_use_id": "1"}]},
        QUESTION,
    ],
}
ENDPOINTS: list[tuple[str, list[Any], Body]] = [
    ("chat/completions", [chat_params.CompletionCreateParamsBase], CHAT),
    ("completions", [text_params.CompletionCreateParamsBase], {"prompt": "The Nile"}),
    (
        "responses",
        [
            response_params.ResponseCreateParamsBase,
            beta_params.ResponseCreateParamsBase,
        ],
        RESPONSE,
    ),
    ("messages", [MessageCreateParamsBase], MESSAGE),
]


@dataclass
class Reply:
    # refusal starts with the path of the refused field.
    refusal: str = ""
    ignored_paths: tuple[str, ...] = ()
    output: str = ""


@dataclass
class Position:
    """A field or an array's element. name shows the union's members, as in tools<custom>.name."""

    key: str
    name: str
    path: str
    build: Build
    # without is the reply to the request that lacks the field, if that is optional.
    without: Reply | None


def parse_reply(response: httpx.Response) -> Reply:
    body = response.json()
    if response.status_code != 200:
        error = body["error"]
        return Reply(refusal=f"{error.get('param') or ''} {error['message']}".strip())
    parts = body.get("choices") or body.get("output") or body.get("content") or []
    if "output" in body:  # The ID of an item names its session.
        parts = [{**item, "id": None} for item in parts]
    ignored = response.headers.get("Tandem-Ignored-Options", "")
    return Reply(
        "",
        tuple(filter(None, ignored.split(", "))),
        json.dumps([parts, body.get("status"), body.get("stop_reason")]),
    )


def is_within(path: str, ancestor: str) -> bool:
    return re.match(re.escape(ancestor) + r"($|[.\[ ])", path) is not None


def classify_reply(reply: Reply, others: list[Reply], path: str) -> Outcome:
    """Compare reply with those to requests that differ only at path."""
    if reply.refusal:
        refused_path = reply.refusal.split()[0]
        is_named = is_within(refused_path, path) or is_within(path, refused_path)
        return Outcome.REFUSED if is_named else Outcome.MISNAMED
    if any(is_within(path, ignored) for ignored in reply.ignored_paths):
        return Outcome.ANNOUNCED
    if any(other.output != reply.output for other in others if not other.refusal):
        return Outcome.APPLIED
    if any(is_within(ignored, path) for ignored in reply.ignored_paths):
        return Outcome.ANNOUNCED
    return Outcome.NO_EFFECT


@dataclass
class Walker:
    client: httpx.Client
    endpoint: str
    base: Body
    # results maps the name of a position and its outcome to an example of a reply.
    results: dict[tuple[str, Outcome], Reply] = field(default_factory=dict)
    visited: set[tuple[Any, str]] = field(default_factory=set)
    replies: dict[str, Reply] = field(default_factory=dict)

    def send_request(self, body: Body) -> Reply:
        content = json.dumps(body)
        if content not in self.replies:
            response = self.client.post(self.endpoint, content=content)
            self.replies[content] = parse_reply(response)
        return self.replies[content]

    def visit_fields(self, hint: Any, sample: Body, parent: Position) -> None:
        for key, (field_hint, is_required) in get_fields(hint).items():

            def build(value: Any, key: str = key) -> Body:
                return parent.build({**sample, key: value})

            path = f"{parent.path}.{key}".removeprefix(".")
            without = None if is_required else self.send_request(parent.build(sample))
            position = Position(key, f"{parent.name}.{key}", path, build, without)
            self.visit_value(field_hint, position)

    def visit_value(self, hint: Any, position: Position) -> None:
        for alternative in list_alternatives(hint):
            samples = list_samples(alternative, position.key)
            if position.key in SCHEMA_NAMES or position.key in NAMED_SAMPLES:
                self.visit_samples(samples, position)
            elif typing_extensions.is_typeddict(alternative):
                self.visit_object(alternative, samples[0], position)
            elif element_hint := get_element_type(alternative):
                self.visit_array(element_hint, position)
            else:
                self.visit_samples(samples, position)

    def visit_array(self, element_hint: Any, array: Position) -> None:
        """Insert an element before the last of the base's array, or send it alone."""
        frame = self.base.get(array.path)
        frame = frame if isinstance(frame, list) else []
        if array.path == "tools":
            frame = frame[-1:]  # The others have the names of the samples.
        element = replace(
            array,
            path=f"{array.path}[{len(frame[:-1])}]",
            build=lambda value: array.build([*frame[:-1], value, *frame[-1:]]),
            without=self.send_request(array.build(frame)) if frame else array.without,
        )
        self.visit_value(element_hint, element)

    def visit_object(self, hint: Any, sample: Body, position: Position) -> None:
        label = sample.get("type") or sample.get("role")
        if label:
            position = replace(position, name=f"{position.name}<{label}>")
        reply = self.send_request(position.build(sample))
        outcome = classify_reply(reply, [], position.path)
        if reply.refusal or any(
            is_within(position.path, path) for path in reply.ignored_paths
        ):
            self.results[position.name, outcome] = reply
        elif (hint, position.key) not in self.visited:
            self.visited.add((hint, position.key))
            self.visit_fields(hint, sample, position)

    def visit_samples(self, samples: list[Any], position: Position) -> None:
        """One sample may be the default, so it suffices that any has an effect."""
        if len(samples) == 1 and (position.key == "type" or not position.without):
            return  # A constant only selects a member of a union.
        replies = [self.send_request(position.build(sample)) for sample in samples]
        others = [*replies, position.without] if position.without else replies
        outcomes = {
            classify_reply(reply, others, position.path): reply for reply in replies
        }
        if len(outcomes) > 1:
            outcomes.pop(Outcome.NO_EFFECT, None)
        for outcome, reply in outcomes.items():
            self.results[position.name, outcome] = reply


def main() -> None:
    results: dict[tuple[str, Outcome], Reply] = {}
    with httpx.Client(base_url=os.environ["OPENAI_BASE_URL"]) as client:
        for endpoint, hints, fields in ENDPOINTS:
            base = {"model": "fake-agent", "seed": 1, **fields}
            walker = Walker(client, endpoint, base)
            for hint in hints:
                walker.visit_fields(hint, base, Position("", endpoint, "", dict, None))
            results |= walker.results
    violations = list_violations({key: reply.refusal for key, reply in results.items()})
    if violations:
        sys.exit("\n".join(violations))
    print(dict(Counter(outcome.value for _, outcome in results)))


if __name__ == "__main__":
    main()
