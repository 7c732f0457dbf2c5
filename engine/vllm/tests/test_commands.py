"""Tandem's own commands on vLLM."""

import subprocess

from common import ENGINE_COMMAND, TANDEM


def test_check_engine() -> None:
    # With a prefix cache, the engine would import no block.
    command = f"{ENGINE_COMMAND} --tool-call-parser=hermes --no-enable-prefix-caching --max-model-len=512"
    subprocess.run([TANDEM, "check-engine", "--engine-command", command], check=True, timeout=1200)
