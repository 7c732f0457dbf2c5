"""The output of a turn's last token, with vLLM's parsers. No model runs."""

import json
from functools import cache, partial
from types import SimpleNamespace
from typing import Any

import pytest
from common import MODEL_DIRECTORY, SCHEMA
from transformers import AutoTokenizer
from vllm.parser.parser_manager import ParserManager
from vllm.sampling_params import SamplingParams
from vllm.tokenizers.hf import get_cached_tokenizer
from vllm.tool_parsers import ToolParserManager
from vllm.v1.engine.detokenizer import IncrementalDetokenizer

from tandem_vllm.chat import create_chat_request
from tandem_vllm.messages import Message
from tandem_vllm.turn import DeltaKind, Turn

CALL_STARTS = {
    "hermes": '<tool_call>\n{"name": "choose", "arguments": {"animal": "ok',
    "qwen3_coder": "<tool_call>\n<function=choose>\n<parameter=animal>\nok",
}
# Each of these resembles the start of a call for some parser.
ANSWERS = ["1 < 2", "1 <", "1 <tool", "<tool", "1 <|", "1 <f", "1 <｜", "1 [", "[1] says", "{a} b", "func", "a\n"]
# These need their model's own tokenizer or a further package.
UNAVAILABLE_PARSERS = {"beam", "cohere_command3", "cohere_command4", "hf", "lfm2", "openai"}


@cache
def load_tokenizer() -> Any:
    tokenizer: Any = AutoTokenizer.from_pretrained(MODEL_DIRECTORY)
    tokenizer.add_tokens(["<|python_tag|>", "[TOOL_CALLS]", "<tool_calls>", "</tool_calls>"])
    tokenizer.add_tokens(["<｜tool▁calls▁begin｜>", "<｜tool▁calls▁end｜>"])
    return get_cached_tokenizer(tokenizer)


def decode_output(parser_name: str, output: str) -> list[Message]:
    """Return the token messages of a turn that ends after output, by its end token or by max_tokens."""
    tokenizer = load_tokenizer()
    parser_class = ParserManager.get_parser(tool_parser_name=parser_name, enable_auto_tools=True, tokenizer=tokenizer)
    assert parser_class
    request = create_chat_request({"tools": [{"name": "choose", "parameters": SCHEMA}]})
    core_request: Any = SimpleNamespace(request_id="", prompt_token_ids=[0], sampling_params=SamplingParams())
    detokenizer = IncrementalDetokenizer.from_new_request(tokenizer, core_request)
    tokens = tokenizer.encode(output)
    create_parser = partial(parser_class, tokenizer, list(request.tools or []))
    end_tokens = {tokenizer.eos_token_id}
    turn = Turn(request, core_request, detokenizer, create_parser(), create_parser, end_tokens, False, len(tokens))
    return [turn.decode_token(token) for token in tokens]


@pytest.mark.parametrize("parser_name", sorted(set(ToolParserManager.list_registered()) - UNAVAILABLE_PARSERS))
def test_withheld_text_is_released(parser_name: str) -> None:
    for answer in ANSWERS:
        for end in ("", load_tokenizer().eos_token):
            assert "".join(message["text"] for message in decode_output(parser_name, answer + end)) == answer


@pytest.mark.parametrize("parser_name", CALL_STARTS)
def test_call_that_is_cut_off_stays_incomplete(parser_name: str) -> None:
    deltas = [delta for message in decode_output(parser_name, CALL_STARTS[parser_name]) for delta in message["deltas"]]
    assert deltas[0] == {"kind": DeltaKind.TOOL_NAME, "text": "choose"}
    with pytest.raises(json.JSONDecodeError):
        json.loads("".join(delta["text"] for delta in deltas[1:]))
