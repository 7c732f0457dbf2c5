"""A later system message keeps its position, and its role if the template has one."""

import json

import pytest
from common import MODEL_DIRECTORY
from vllm.renderers import renderer_from_config
from vllm.renderers.types import ChatTemplateConfig

from tandem_vllm.prompt import PromptRenderer
from tandem_vllm.settings import create_config, parse_arguments

BODY = "[{{ m.role }} {{ m.content }}]{% endfor %}"
OTHER_MESSAGES = "{% for m in messages if m.role != 'system' %}" + BODY
INLINED = "[system a][user b\n\n<system>\nc\n</system>\n\nd][assistant e]"
ROLES = ("system", "user", "system", "user", "assistant")


@pytest.mark.parametrize(
    ("template", "expected"),
    [
        ("{% for m in messages %}" + BODY, "[system a][user b][system c][user d][assistant e]"),
        (
            "{% for m in messages %}{% if m.role == 'system' and not loop.first %}"
            "{{ raise_exception('late') }}{% endif %}" + BODY,
            INLINED,
        ),
        ("[system {{ messages[0].content }}]" + OTHER_MESSAGES, INLINED),
        ("{% for m in messages if m.role == 'system' %}" + BODY + OTHER_MESSAGES, INLINED),
    ],
    ids=["renders", "refuses", "omits", "moves"],
)
def test_later_system_message(template: str, expected: str) -> None:
    config = create_config(parse_arguments([f"--model={MODEL_DIRECTORY}"]), "unused")
    renderer = renderer_from_config(config)
    renderer.chat_template_config = ChatTemplateConfig(chat_template=template)
    messages = [{"role": role, "text": text} for role, text in zip(ROLES, "abcde", strict=True)]
    prompts = PromptRenderer(renderer, config.model_config.get_vocab_size())
    tokens = prompts.render_prompt({"messages": json.dumps(messages), "parameters": "{}"})
    assert renderer.get_tokenizer().decode(tokens) == expected
