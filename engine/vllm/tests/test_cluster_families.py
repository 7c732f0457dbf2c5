"""Each family of models survives a crash of its engine and of its node, on a cluster with OpenAI's SDK."""

import os
import random
import signal
import string
import time
from pathlib import Path

import pytest
from cluster import PROMISED_PAUSE_SECONDS, Cluster, create_openai_client, get_engine_pid, start_cluster, wait_until
from families import FAMILIES, Family, prepare_family

OUTPUT_COUNT = 60
CRASH_COUNT = 10


def stream_answer(cluster: Cluster, family: Family, victim: str | None) -> str:
    """victim is "engine" or "node". A token of a tiny model is one character."""
    question = "".join(random.Random(0).choices(string.ascii_letters, k=family.prompt_length + 200))
    stream = create_openai_client(cluster.url).chat.completions.create(
        model=family.model,
        messages=[{"role": "user", "content": question}],
        max_tokens=OUTPUT_COUNT,
        temperature=0,
        stream=True,
        # No other run's objects may help.
        extra_body={"cache_salt": str(victim)},
    )
    parts = (chunk.choices[0].delta.content or "" for chunk in stream)
    if victim is None:
        text = "".join(parts)
        assert cluster.sum_metric("tandem_node_tokens_prefilled_total") > len(question) / 2
        return text
    text = ""
    while len(text) < CRASH_COUNT:
        text += next(parts)
    owner = cluster.find_owner(stream.response.headers["Tandem-Session-Id"])
    cluster.nodes.remove(owner)
    names = ["tandem_node_tokens_generated_total", "tandem_node_tokens_prefilled_total"]
    counts = [cluster.sum_metric(name) for name in names]
    os.kill(get_engine_pid(owner) if victim == "engine" else owner["pid"], signal.SIGKILL)
    previous_time, gaps = time.monotonic(), []
    for part in parts:
        gaps.append(time.monotonic() - previous_time)
        previous_time = time.monotonic()
        text += part
    generated, prefilled = (cluster.sum_metric(name) - count for name, count in zip(names, counts, strict=True))
    print(f"The {victim}'s crash: longest gap {max(gaps):.2f} s, {prefilled:.0f} tokens prefilled again.")
    assert generated > 0
    assert prefilled < len(question) / 2
    assert max(gaps) < PROMISED_PAUSE_SECONDS
    if victim == "engine":
        wait_until(lambda: get_engine_pid(owner))
        cluster.nodes.append(owner)
    return text


@pytest.mark.parametrize("name", FAMILIES)
def test_stream_survives_crashes(name: str, tmp_path: Path) -> None:
    family = FAMILIES[name]
    with start_cluster(tmp_path, ["--nodes=3"], prepare_family(name, tmp_path / "model")) as cluster:
        expected, *answers = (stream_answer(cluster, family, victim) for victim in (None, "engine", "node"))
    # With 16 bits, the rounding of the tokens that are computed again can change the later ones.
    length = CRASH_COUNT if "bfloat16" in family.arguments else OUTPUT_COUNT
    assert [(len(answer), answer[:length]) for answer in answers] == [(OUTPUT_COUNT, expected[:length])] * 2
