"""Open a stream of every API at each URL in the arguments, and print a line.

The caller then kills the gateway, and every stream must raise.
"""

import sys
from collections.abc import Iterable

import anthropic
import openai

MAX_TOKENS = 10_000


def open_streams(url: str) -> dict[str, Iterable[object]]:
    client = openai.OpenAI(base_url=f"{url}/v1", api_key="unused", max_retries=0)
    anthropic_client = anthropic.Anthropic(
        base_url=url, api_key="unused", max_retries=0
    )
    return {
        f"{url} chat": client.chat.completions.create(
            model="fake",
            messages=[{"role": "user", "content": "Hi"}],
            max_tokens=MAX_TOKENS,
            stream=True,
        ),
        f"{url} completions": client.completions.create(
            model="fake", prompt="Hi", max_tokens=MAX_TOKENS, stream=True
        ),
        f"{url} responses": client.responses.create(
            model="fake", input="Hi", max_output_tokens=MAX_TOKENS, stream=True
        ),
        f"{url} messages": anthropic_client.messages.create(
            model="fake",
            messages=[{"role": "user", "content": "Hi"}],
            max_tokens=MAX_TOKENS,
            stream=True,
        ),
    }


def raises_error(stream: Iterable[object]) -> bool:
    try:
        list(stream)
    except Exception:  # noqa: BLE001 - The type depends on the SDK's HTTP client.
        return True
    return False


def main() -> None:
    streams: dict[str, Iterable[object]] = {}
    for url in sys.argv[1:]:
        streams |= open_streams(url)
    print(f"{len(streams)} streams are open", flush=True)
    silent_names = [name for name in streams if not raises_error(streams[name])]
    if silent_names:
        sys.exit(f"these truncated streams look complete: {silent_names}")


if __name__ == "__main__":
    main()
