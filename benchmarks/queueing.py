"""Times the gateways' queue with OpenAI's and Anthropic's SDKs, on local clusters of 48 slots.

Usage: python benchmarks/queueing.py BINARY [--scenarios burst priority flood] [--input-tokens N] [-- CLUSTER_FLAG...]

The SDKs make no retries, and the text of every completed stream must equal that of the same request on the idle cluster.
"""

import argparse
import asyncio
import contextlib
import hashlib
import itertools
import json
import os
import signal
import statistics
import subprocess
import tempfile
import time
from collections.abc import AsyncIterator, Callable, Coroutine, Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import anthropic
import openai

CAPACITY = 48
APIS = ["chat", "responses", "messages"]
TENANTS = ["flood", "other"]


def get_api_key(tenant: str) -> str:
    return hashlib.sha256(tenant.encode()).hexdigest()


@dataclass
class Result:
    """One request. Its times are in seconds."""

    api: str
    max_tokens: int
    text: str = ""
    error: str = ""
    first_token_time: float = 0
    longest_gap: float = 0


@dataclass
class Cluster:
    manifest: dict[str, Any]
    prompt: str
    clients: dict[tuple[str, int], tuple[openai.AsyncOpenAI, anthropic.AsyncAnthropic]] = field(default_factory=dict)

    def get_clients(self, tenant: str, gateway_index: int) -> tuple[openai.AsyncOpenAI, anthropic.AsyncAnthropic]:
        if (tenant, gateway_index) not in self.clients:
            url, key = self.manifest["gateways"][gateway_index]["url"], get_api_key(tenant)
            self.clients[tenant, gateway_index] = (
                openai.AsyncOpenAI(base_url=f"{url}/v1", api_key=key, max_retries=0),
                anthropic.AsyncAnthropic(base_url=url, api_key=key, max_retries=0),
            )
        return self.clients[tenant, gateway_index]

    async def stream_text(self, api: str, max_tokens: int, tier: Any, tenant: str, gateway_index: int) -> AsyncIterator[str]:
        openai_client, anthropic_client = self.get_clients(tenant, gateway_index)
        messages: Any = [{"role": "user", "content": self.prompt}]
        if api == "chat":
            async for chunk in await openai_client.chat.completions.create(model="fake", messages=messages, max_tokens=max_tokens, service_tier=tier, stream=True):
                yield chunk.choices[0].delta.content or ""
        elif api == "responses":
            async for event in await openai_client.responses.create(model="fake", input=self.prompt, max_output_tokens=max_tokens, service_tier=tier, stream=True):
                yield event.delta if event.type == "response.output_text.delta" else ""
        else:
            async for part in await anthropic_client.messages.create(model="fake", messages=messages, max_tokens=max_tokens, service_tier=tier, stream=True):
                yield part.delta.text if part.type == "content_block_delta" and part.delta.type == "text_delta" else ""

    async def send_request(self, index: int, max_tokens: int, tier: str = "auto", tenant: str = "flood", gateway_index: int = 0) -> Result:
        result, previous_time = Result(APIS[index % len(APIS)], max_tokens), time.monotonic()
        try:
            async for text in self.stream_text(result.api, max_tokens, tier, tenant, gateway_index):
                if not text:
                    continue
                gap, previous_time = time.monotonic() - previous_time, time.monotonic()
                if result.text:
                    result.longest_gap = max(result.longest_gap, gap)
                else:
                    result.first_token_time = gap
                result.text += text
        except (openai.APIError, anthropic.APIError) as error:
            result.error = str(error)
        return result

    async def crash_node(self, delay: float) -> None:
        await asyncio.sleep(delay)
        os.kill(self.manifest["nodes"][0]["pid"], signal.SIGKILL)

    async def get_expected_text(self, api: str, max_tokens: int) -> str:
        """Repeats the request until it is admitted, because the turns of cancelled requests may still run."""
        while (result := await self.send_request(APIS.index(api), max_tokens)).error:
            await asyncio.sleep(1)
        return result.text

    async def report_results(self, name: str, results: list[Result]) -> None:
        completed = [result for result in results if not result.error]
        kinds = sorted({(result.api, result.max_tokens) for result in completed})
        expected = dict(zip(kinds, await asyncio.gather(*(self.get_expected_text(*kind) for kind in kinds)), strict=True))
        wrong_count = sum(result.text != expected[result.api, result.max_tokens] for result in completed)
        times = sorted(result.first_token_time for result in completed) or [0]
        longest_gap = max((result.longest_gap for result in completed), default=0)
        print(f"{name}: {len(completed)} of {len(results)} completed, {wrong_count} wrong; first token {statistics.median(times):.3f} s at the median, "
              f"{times[-1]:.3f} s at most; longest gap {longest_gap:.3f} s", *[result.error[:200] for result in results if result.error][:1])


async def run_burst(cluster: Cluster) -> None:
    """Sends three times the capacity at once, and kills a node."""
    requests = asyncio.gather(*(cluster.send_request(index, 80, gateway_index=index % 2) for index in range(3 * CAPACITY)))
    await cluster.crash_node(3)
    await cluster.report_results("burst", await requests)


async def run_priority(cluster: Cluster) -> None:
    """Adds priority turns to a cluster that is full of flex turns, and then kills a node."""
    flex = asyncio.gather(*(cluster.send_request(index, 300, "flex") for index in range(CAPACITY + 12)))
    await asyncio.sleep(4)
    priority = asyncio.gather(*(cluster.send_request(index, 160, "priority", gateway_index=1) for index in range(CAPACITY // 2)))
    await cluster.crash_node(2)
    flex_results, priority_results = await flex, await priority
    await cluster.report_results("priority", priority_results)
    await cluster.report_results("flex", flex_results)


async def run_flood(cluster: Cluster) -> None:
    """One tenant offers five times the capacity, and another sends a few requests to each gateway."""
    async def repeat_requests(index: int) -> None:
        while True:
            if (await cluster.send_request(index, 40 + index % 80)).error:
                await asyncio.sleep(1)

    flood = asyncio.gather(*(repeat_requests(index) for index in range(5 * CAPACITY)))
    await asyncio.sleep(4)
    results = [await asyncio.gather(*(cluster.send_request(index, 40, tenant="other", gateway_index=gateway_index) for index in range(6))) for gateway_index in range(2)]
    flood.cancel()
    with contextlib.suppress(asyncio.CancelledError):
        await flood
    await cluster.report_results("other tenant, same gateway", results[0])
    await cluster.report_results("other tenant, other gateway", results[1])


SCENARIOS: dict[str, Callable[[Cluster], Coroutine[None, None, None]]] = {"burst": run_burst, "priority": run_priority, "flood": run_flood}


async def run_scenario(name: str, cluster: Cluster) -> None:
    async with contextlib.AsyncExitStack() as stack:
        for tenant, gateway_index in itertools.product(TENANTS, range(2)):
            for client in cluster.get_clients(tenant, gateway_index):
                await stack.enter_async_context(client)
            for index in range(len(APIS)):  # The SDKs load their types at the first request.
                await cluster.send_request(index, 1, tenant=tenant, gateway_index=gateway_index)
        await SCENARIOS[name](cluster)


@contextlib.contextmanager
def start_cluster(binary: str, tier_option: str, flags: list[str]) -> Iterator[dict[str, Any]]:
    with tempfile.TemporaryDirectory() as directory:
        key_path, manifest_path = Path(directory, "keys"), Path(directory, "cluster.json")
        key_path.write_text("".join(f"{get_api_key(tenant)} {tenant} {tier_option}\n" for tenant in TENANTS))
        default_flags = ["--port=0", "--nodes=4", "--gateways=2", "--max-streams=16", "--block-size=64", "--memory=1GiB", "--instant-prompts"]
        with subprocess.Popen([binary, "cluster", f"--dir={directory}", f"--api-keys={key_path}", *default_flags, *flags], stdout=subprocess.DEVNULL) as launcher:
            try:
                while not manifest_path.exists():
                    if launcher.poll() is not None:
                        raise RuntimeError(f"tandem cluster has exited with code {launcher.returncode}")
                    time.sleep(0.1)
                yield json.loads(manifest_path.read_text())
            finally:
                launcher.terminate()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary")
    parser.add_argument("flags", nargs="*", help="of tandem cluster")
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=list(SCENARIOS))
    parser.add_argument("--input-tokens", type=int, default=100)
    parser.add_argument("--tier-option", default="tier=priority", help="of each line of the key file; empty for a binary without tiers")
    arguments = parser.parse_intermixed_args()
    for name in arguments.scenarios:
        with start_cluster(arguments.binary, arguments.tier_option, arguments.flags) as manifest:
            asyncio.run(run_scenario(name, Cluster(manifest, "word" * arguments.input_tokens)))


if __name__ == "__main__":
    main()
