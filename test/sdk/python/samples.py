"""Sample values for the request types of the SDKs."""

import types
import typing
from collections.abc import Mapping
from functools import cache
from typing import Any

import typing_extensions

# A field with one of these names needs a particular value. The first is the default.
NAMED_SAMPLES: dict[str, list[Any]] = {
    "model": ["fake-agent", "fake"],
    "arguments": ['{"a":1}', '{"a":2}'],
    "max_tokens": [500, 1],
    "max_completion_tokens": [1],
    "max_output_tokens": [1],
    # Two GIF headers, which are also the content of a text document.
    "data": ["R0lGODlhAQABAAAAAA==", "R0lGODlhAgABAAAAAA=="],
    "logit_bias": [{"77": 100}],
    "stop": [" "],
    "stop_sequences": [[" "]],
}
SCHEMA_NAMES = ("parameters", "schema", "input_schema", "output_schema")
# Without these optional fields, a whole object is ignored or refused.
FILLED_NAMES = ("content", "output", "results", "schema")
SCHEMAS = [
    {"type": "object", "properties": {name: {"type": "string"}}, "required": [name]}
    for name in ("a", "b")
]


@cache
def get_fields(annotation: Any) -> dict[str, tuple[Any, bool]]:
    """Return the type of each field of a TypedDict, and whether it is required."""
    hints = typing_extensions.get_type_hints(annotation, include_extras=True)
    required: Any = typing_extensions.Required
    return {
        name: (hint, typing.get_origin(hints[name]) is required)
        for name, hint in typing_extensions.get_type_hints(annotation).items()
    }


def list_alternatives(annotation: Any) -> list[Any]:
    """Return the members of a union that JSON can express, except for null."""
    if typing.get_origin(annotation) in (typing.Union, types.UnionType):
        members = map(list_alternatives, typing.get_args(annotation))
        return [alternative for member in members for alternative in member]
    module = getattr(annotation, "__module__", "")
    is_reply_model = module.startswith(("openai", "anthropic")) and not (
        typing_extensions.is_typeddict(annotation) or typing.get_origin(annotation)
    )
    is_file = typing.get_origin(annotation) is typing.IO or module == "os"
    return (
        []
        if annotation is types.NoneType or is_reply_model or is_file
        else [annotation]
    )


def get_element_type(annotation: Any) -> Any:
    """Return the type of the elements of an array, or None for any other type."""
    origin = typing.get_origin(annotation)
    if not isinstance(origin, type) or issubclass(origin, Mapping):
        return None
    return typing.get_args(annotation)[0]


def list_samples(annotation: Any, name: str) -> list[Any]:
    """Return different values for a field called name. An object has only its required fields."""
    origin = typing.get_origin(annotation)
    if name in SCHEMA_NAMES:
        return SCHEMAS
    if origin in (typing.Literal, typing_extensions.Literal) and name != "model":
        return list(typing.get_args(annotation))
    if name in NAMED_SAMPLES:
        return NAMED_SAMPLES[name]
    if typing_extensions.is_typeddict(annotation):
        fields = get_fields(annotation).items()
        return [
            {
                field_name: get_sample(hint, field_name)
                for field_name, (hint, is_required) in fields
                if is_required or field_name in FILLED_NAMES
            }
        ]
    if element_type := get_element_type(annotation):
        return [[get_sample(element_type, name)]]
    scalars: dict[Any, list[Any]] = {
        str: ["sample", "other"],
        int: [2, 3],
        float: [0.25, 0.5],
        bool: [True, False],
    }
    return scalars.get(annotation, [{"name": "sample"}, {"name": "other"}])


def get_sample(annotation: Any, name: str) -> Any:
    """Return one value for a field. A document's is a text, because a file is omitted."""
    samples = [
        list_samples(member, name)[0] for member in list_alternatives(annotation)
    ]
    texts = [
        s
        for s in samples
        if name == "source" and isinstance(s, dict) and s["type"] == "text"
    ]
    return (texts or samples)[0]
