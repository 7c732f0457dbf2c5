"""Reads images from the node, and caches the results of processing them."""

import asyncio
from collections.abc import Callable
from contextlib import suppress

from cachetools import LRUCache
from vllm.exceptions import PromptUpdateMismatchError, VLLMValidationError
from vllm.multimodal.cache.base import MultiModalCache
from vllm.multimodal.inputs import MultiModalKwargsItem
from vllm.renderers import BaseRenderer
from vllm.utils.async_utils import make_async

from .image_processor import Description, ImageProcessor
from .image_tokens import IMAGE_BIT, DigestIndex, PlacedImage, decode_placeholder, read_payload
from .messages import Connection, Message

# A description takes about 8 bytes for each token of its image.
DESCRIPTION_CACHE_TOKENS = 1 << 24


def supports_images(renderer: BaseRenderer) -> bool:
    return renderer.mm_processor is not None and renderer.mm_processor.info.allowed_mm_limits.get("image", 0) > 0


class ImageLoader:
    """Only the event loop may call it. An argument number is the image's position among a prompt's, from 1.

    scope is a message's cache_scope. The caches are divided by it, because a hit shows in a request's duration.
    """

    def __init__(self, node: Connection, renderer: BaseRenderer) -> None:
        self._node = node
        processor = ImageProcessor(renderer.get_mm_processor(), renderer.model_config)
        # vLLM's own uses of its processor run on this thread too.
        self._process_image = make_async(processor.process_image, executor=renderer._mm_executor)
        self._insert_images = make_async(processor.insert_images, executor=renderer._mm_executor)
        self._descriptions = LRUCache[str, Description](DESCRIPTION_CACHE_TOKENS, lambda image: image.token_count)
        cache_gib = renderer.model_config.get_multimodal_config().mm_processor_cache_gb
        self._encoder_inputs = MultiModalCache.get_lru_cache(cache_gib, MultiModalKwargsItem)
        # Requests alternate after each image, and one file at a time is in memory.
        self._lock = asyncio.Lock()
        self._replies: asyncio.Queue[Message] = asyncio.Queue()

    def complete_read(self, reply: Message) -> None:
        self._replies.put_nowait(reply)

    async def _load_image(self, scope: str, digest: str, number: int) -> tuple[Description, MultiModalKwargsItem]:
        async with self._lock:
            self._node.send_message("read_image", digest=digest)
            if not (data := (await self._replies.get()).get("data")):
                raise LookupError(f"the node lacks the image {digest}")
            try:
                description, encoder_input = await self._process_image(digest, data)
            except Exception as error:  # A model's processor can raise any exception for an image's size.
                raise VLLMValidationError(f"image {number} is invalid for this model: {error}") from error
        self._descriptions[scope + digest] = description
        with suppress(ValueError):  # It is larger than the cache.
            self._encoder_inputs[scope + digest] = encoder_input
        return description, encoder_input

    async def _get_description(self, scope: str, digest: str, number: int) -> Description:
        return self._descriptions.get(scope + digest) or (await self._load_image(scope, digest, number))[0]

    async def get_encoder_input(self, scope: str, digest: str, number: int) -> MultiModalKwargsItem:
        return self._encoder_inputs.get(scope + digest) or (await self._load_image(scope, digest, number))[1]

    async def insert_images(
        self, scope: str, prompt: list[int], digests: list[str], keeps_placeholders: bool
    ) -> list[int]:
        """Return the node's tokens for a prompt, whose template has marked the position of each of digests."""
        descriptions = {
            digest: await self._get_description(scope, digest, number) for number, digest in enumerate(digests, 1)
        }
        try:
            return await self._insert_images(prompt, digests, descriptions, keeps_placeholders)
        except (PromptUpdateMismatchError, RuntimeError) as error:
            raise ValueError(f"this model's chat template cannot place the images of a message: {error}") from error

    async def extract_images(
        self, scope: str, tokens: list[int], digests: list[str], report_progress: Callable[[], None]
    ) -> list[PlacedImage]:
        """Replace the tokens of insert_images by the model's own, in place."""
        index, images = DigestIndex(digests), list[PlacedImage]()
        for offset, token in enumerate(tokens):
            if token >= IMAGE_BIT:
                digest = index.find_digest(tokens, offset)
                if (payload := read_payload(tokens, offset)) is None:
                    payload = (await self._get_description(scope, digest, len(images) + 1)).payload
                    report_progress()
                images.append(image := PlacedImage(digest, offset, decode_placeholder(payload)))
                tokens[offset : image.end] = image.placeholder.tokens
        return images
