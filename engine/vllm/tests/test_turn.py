"""The output of a turn's last token, with a parser of each of vLLM's two kinds. No model runs."""

import json
from types import SimpleNamespace
from typing import Any

import pytest
from common import MODEL_DIRECTORY, SCHEMA
from transformers import AutoTokenizer
from vllm.parser.parser_manager import ParserManager
from vllm.sampling_params import SamplingParams
from vllm.v1.engine.detokenizer import IncrementalDetokenizer

from tandem_vllm.chat import create_chat_request
from tandem_vllm.node import Message
from tandem_vllm.turn import DeltaKind, Turn

CALL_STARTS = {
    "hermes": '<tool_call>\n{"name": "choose", "arguments": {"animal": "ok',
    "qwen3_coder": "<tool_call>\n<function=choose>\n<parameter=animal>\nok",
}


def decode_output(parser_name: str, output: str) -> list[Message]:
    """Return the token messages of a turn that max_tokens ends after output."""
    tokenizer: Any = AutoTokenizer.from_pretrained(MODEL_DIRECTORY)
    parser_class = ParserManager.get_parser(tool_parser_name=parser_name, enable_auto_tools=True, tokenizer=tokenizer)
    assert parser_class
    request = create_chat_request({"tools": [{"name": "choose", "parameters": SCHEMA}]})
    core_request: Any = SimpleNamespace(request_id="", prompt_token_ids=[0], sampling_params=SamplingParams())
    detokenizer = IncrementalDetokenizer.from_new_request(tokenizer, core_request)
    tokens = tokenizer.encode(output)
    parser = parser_class(tokenizer, list(request.tools or []))
    turn = Turn(request, core_request, detokenizer, parser, set(), False, len(tokens))
    return [turn.decode_token(token) for token in tokens]


@pytest.mark.parametrize("parser_name", CALL_STARTS)
@pytest.mark.parametrize("output", ["1 < 2", "1 <", "1 <tool"])
def test_withheld_text_is_released(parser_name: str, output: str) -> None:
    assert "".join(message["text"] for message in decode_output(parser_name, output)) == output


@pytest.mark.parametrize("parser_name", CALL_STARTS)
def test_call_that_is_cut_off_stays_incomplete(parser_name: str) -> None:
    deltas = [delta for message in decode_output(parser_name, CALL_STARTS[parser_name]) for delta in message["deltas"]]
    assert deltas[0] == {"kind": DeltaKind.TOOL_NAME, "text": "choose"}
    with pytest.raises(json.JSONDecodeError):
        json.loads("".join(delta["text"] for delta in deltas[1:]))
