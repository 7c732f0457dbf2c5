"""Writes tiny random-weight models that take images, and such images. As a program, it writes Qwen3-VL."""

import io
import random
import sys
from pathlib import Path
from typing import Any

import transformers
from PIL import Image
from safetensors.torch import load_file, save_file
from tiny_models import CHAT_TEMPLATE, DENSE, END_TOKEN, HIDDEN_SIZE, create_tokenizer, write_model

# The IDs of a model's further control tokens.
START_OF_IMAGE, END_OF_IMAGE, IMAGE, VIDEO = range(END_TOKEN + 1, END_TOKEN + 5)


def create_image(seed: int, width: int, height: int) -> bytes:
    file = io.BytesIO()
    Image.frombytes("RGB", (width, height), random.Random(seed).randbytes(3 * width * height)).save(file, "PNG")
    return file.getvalue()


def create_template(image_mark: str) -> str:
    parts = "{% for part in message.content %}{{ part.text if part.type == 'text' else 'MARK' }}{% endfor %}"
    content = "{% if message.content is string %}{{ message.content }}{% else %}" + parts + "{% endif %}"
    return CHAT_TEMPLATE.replace("{{ message.content }}", content.replace("MARK", image_mark))


def write_qwen3_vl(directory: Path) -> None:
    """An image has a token for each 32 by 32 pixels, and changes the positions of all later tokens (M-RoPE)."""
    rope = {"rope_type": "default", "rope_theta": 10000, "mrope_section": [12, 10, 10], "mrope_interleaved": True}
    sizes = {"hidden_size": HIDDEN_SIZE, "out_hidden_size": HIDDEN_SIZE, "intermediate_size": 256}
    config = transformers.Qwen3VLConfig(
        text_config=DENSE | {"rope_parameters": rope},
        vision_config=sizes | {"depth": 2, "num_heads": 2, "deepstack_visual_indexes": [0]},
        vision_start_token_id=START_OF_IMAGE,
        vision_end_token_id=END_OF_IMAGE,
        image_token_id=IMAGE,
        video_token_id=VIDEO,
    )
    write_model(directory, config, transformers.AutoModelForImageTextToText)
    options: dict[str, Any] = {"patch_size": 16, "size": {"shortest_edge": 64 * 64, "longest_edge": 320 * 320}}
    transformers.Qwen3VLProcessor(
        transformers.Qwen2VLImageProcessor(**options),
        create_tokenizer(["<|vision_start|>", "<|vision_end|>", "<|image_pad|>", "<|video_pad|>"]),
        transformers.Qwen3VLVideoProcessor(**options),
        chat_template=create_template("<|vision_start|><|image_pad|><|vision_end|>"),
    ).save_pretrained(directory)


def write_gemma3_vision(directory: Path) -> None:
    """An image has 64 embeddings among other tokens, and shares one of those with an adjacent image."""
    layer_types = ["sliding_attention"] * 3 + ["full_attention"]
    sizes = {"hidden_size": HIDDEN_SIZE, "intermediate_size": 256, "image_size": 56, "patch_size": 7}
    config = transformers.Gemma3Config(
        text_config=DENSE | {"sliding_window": 128, "layer_types": layer_types},
        vision_config=sizes | {"num_hidden_layers": 2, "num_attention_heads": 2, "vision_use_head": False},
        mm_tokens_per_image=64,
        boi_token_index=START_OF_IMAGE,
        eoi_token_index=END_OF_IMAGE,
        image_token_index=IMAGE,
        tie_word_embeddings=False,
    )
    write_model(directory, config, transformers.AutoModelForImageTextToText)
    # vLLM expects the names of the published weights.
    weights = load_file(directory / "model.safetensors")
    renamed = {name.replace("vision_tower.", "vision_tower.vision_model."): value for name, value in weights.items()}
    save_file(renamed, directory / "model.safetensors")
    names = {"boi_token": "<start_of_image>", "eoi_token": "<end_of_image>", "image_token": "<image_soft_token>"}
    tokenizer: Any = create_tokenizer(list(names.values()), ["\n" * count for count in range(1, 5)])
    tokenizer._set_model_specific_special_tokens(names)
    transformers.Gemma3Processor(
        transformers.Gemma3ImageProcessor(size={"height": 56, "width": 56}),
        tokenizer,
        chat_template=create_template("<start_of_image>"),
        image_seq_length=64,
    ).save_pretrained(directory)


if __name__ == "__main__":
    write_qwen3_vl(Path(sys.argv[1]))
