"""Calls vLLM's processor for images. It is not safe for concurrent use."""

from collections.abc import Sequence
from typing import Any, NamedTuple

from vllm.config import ModelConfig
from vllm.inputs import MultiModalInput
from vllm.multimodal.cache import BaseMultiModalProcessorCache
from vllm.multimodal.inputs import MultiModalKwargsItem, PlaceholderRange
from vllm.multimodal.media.image import ImageMediaIO
from vllm.multimodal.processing import BaseMultiModalProcessor, ProcessorInputs, TimingContext
from vllm.multimodal.processing.processor import ResolvedPromptUpdate
from vllm.utils.cache import CacheInfo
from vllm.utils.torch_utils import set_default_torch_num_threads

from .image_tokens import Placeholder, create_image_tokens, encode_placeholder, read_payload

type ProcessedItem = tuple[MultiModalKwargsItem, Sequence[ResolvedPromptUpdate]]


class Description(NamedTuple):
    """What a prompt needs of an image. Unlike the pixels, it is small."""

    position_fields: MultiModalKwargsItem
    updates: Sequence[ResolvedPromptUpdate]
    token_count: int
    # The encoded Placeholder in a prompt without other images.
    payload: bytes


class ItemTable(BaseMultiModalProcessorCache):
    """The cache of one call of the processor, which takes and returns an image's updates of the prompt only so."""

    def __init__(self) -> None:
        self.items: dict[str, ProcessedItem] = {}

    def is_cached_item(self, mm_hash: str) -> bool:
        return mm_hash in self.items

    def get_and_update_item(self, mm_item: ProcessedItem | None, mm_hash: str) -> ProcessedItem:
        return self.items[mm_hash] if mm_item is None else self.items.setdefault(mm_hash, mm_item)

    def touch_sender_cache_item(self, mm_hash: str) -> None:
        pass

    def clear_cache(self) -> None:
        self.items.clear()

    def make_stats(self, *, delta: bool = False) -> CacheInfo:
        return CacheInfo(0, 0)


def create_payload(tokens: list[int], position: PlaceholderRange, position_fields: MultiModalKwargsItem) -> bytes:
    is_embedding = None if position.is_embed is None else position.is_embed.tolist()
    return encode_placeholder(Placeholder(tokens, is_embedding, position_fields))


class ImageProcessor:
    def __init__(self, processor: BaseMultiModalProcessor[Any], model_config: ModelConfig) -> None:
        self._processor = processor
        self._uses_mrope = model_config.uses_mrope
        self._decoder = ImageMediaIO(**model_config.get_multimodal_config().media_io_kwargs.get("image", {}))
        options = model_config.get_multimodal_config().limit_per_prompt
        self._single_prompt = processor.get_dummy_inputs(model_config.max_model_len, {"image": 1}, options).prompt

    def _apply_processor(
        self, prompt: list[int], images: list[Any], digests: list[str], table: ItemTable
    ) -> MultiModalInput:
        items = self._processor.info.parse_mm_data({"image": images})
        inputs = ProcessorInputs(prompt, items, cache=table, mm_hashes_override={"image": digests})
        with set_default_torch_num_threads():
            return self._processor.apply(inputs, TimingContext(enabled=False))

    def process_image(self, digest: str, data: bytes) -> tuple[Description, MultiModalKwargsItem]:
        """Return the description of an image file, and the input of the model's encoder."""
        table = ItemTable()
        result = self._apply_processor(self._single_prompt, [self._decoder.load_bytes(data)], [digest], table)
        item, updates = table.items[digest]
        fields = {name: element for name, element in item.items() if self._uses_mrope and element.field.keep_on_cpu}
        position_fields, (position,) = MultiModalKwargsItem(fields), result["mm_placeholders"]["image"]
        tokens = result["prompt_token_ids"][position.offset : position.offset + position.length]
        payload = create_payload(tokens, position, position_fields)
        return Description(position_fields, updates, position.length, payload), item

    def insert_images(
        self, prompt: list[int], digests: list[str], descriptions: dict[str, Description], keeps_placeholders: bool
    ) -> list[int]:
        """Replace the chat template's mark for each of digests by the image's tokens."""
        table = ItemTable()
        table.items = {digest: (image.position_fields, image.updates) for digest, image in descriptions.items()}
        result = self._apply_processor(prompt, [None] * len(digests), digests, table)
        tokens, positions = list(result["prompt_token_ids"]), result["mm_placeholders"]["image"]
        if keeps_placeholders:
            return tokens
        # Adjacent images can share a token, as the line feeds of Gemma 3 do. It belongs to the later one.
        limits = [position.offset for position in positions[1:]] + [len(tokens)]
        for number, (digest, position, limit) in enumerate(zip(digests, positions, limits, strict=True), 1):
            span = slice(position.offset, min(position.offset + position.length, limit))
            payload = create_payload(tokens[span], position, descriptions[digest].position_fields)
            image_tokens = create_image_tokens(digest, payload, span.stop - span.start)
            if read_payload(image_tokens, 0) is None and payload != descriptions[digest].payload:
                raise ValueError(f"image {number} has {position.length} tokens, too few to resume it with this model")
            tokens[span] = image_tokens
        return tokens
