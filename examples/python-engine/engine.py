"""A Tandem engine process on Hugging Face transformers. It computes one sequence at a time."""

import argparse
import queue
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from jinja2 import TemplateError

from model import TOKENS_PER_BLOCK, Model
from protocol import Message, Node, encode_tokens
from renderer import ContextTooLargeError, Renderer
from sequence import Sequence

MAX_SEQUENCES = 8
PROGRESS_TIMEOUT_MS = 30_000


class Engine:
    def __init__(self, model_path: str) -> None:
        self._model_name = Path(model_path).name
        self._model = Model(model_path)
        self._renderer = Renderer(model_path, self._model.max_context_tokens)
        self._node = Node(self._model.block_size)
        # None follows the last command.
        self._commands: queue.Queue[Message | None] = queue.Queue()
        self._sequences: dict[int, Sequence] = {}

    def serve_node(self) -> None:
        info = {
            "models": [self._model_name],
            "fingerprint": self._model.compute_fingerprint(),
            "block_size": self._model.block_size,
            "tokens_per_block": TOKENS_PER_BLOCK,
            # Rounding differs between prefill and generation, and with the number of threads.
            "is_exact": False,
            "supports_raw": True,
            "max_sequences": MAX_SEQUENCES,
            "max_context_tokens": self._model.max_context_tokens,
            "progress_timeout_ms": PROGRESS_TIMEOUT_MS,
        }
        self._node.send_hello(info)
        threading.Thread(target=self._receive_requests, daemon=True).start()
        while True:
            if self._commands.empty() and self._run_steps():
                continue
            command = self._commands.get()
            if command is None:
                return
            try:
                self._execute_command(command)
            except Exception as error:
                self._close_sequence(command["id"], repr(error))

    def _receive_requests(self) -> None:
        try:
            with ThreadPoolExecutor(max_workers=1) as render_thread:
                for request in self._node.receive_requests():
                    if request["type"] == "render":
                        render_thread.submit(self._render_input, request)
                    elif request["type"] in ("start", "allow", "close"):
                        self._commands.put(request)
        finally:
            self._commands.put(None)

    def _render_input(self, request: Message) -> None:
        reply: Message
        try:
            reply = {"tokens": encode_tokens(self._renderer.render_input(request))}
        except (ValueError, TemplateError) as error:
            is_too_large = isinstance(error, ContextTooLargeError)
            reply = {"error": str(error), "is_invalid_input": True, "is_context_too_large": is_too_large}
        except Exception as error:
            reply = {"error": repr(error)}
        self._node.send_message("rendered", id=request["id"], **reply)

    def _execute_command(self, command: Message) -> None:
        sequence = self._sequences.get(command["id"])
        if command["type"] == "start":
            if command["model"] != self._model_name:
                raise ValueError(f"model is {command['model']}, expected {self._model_name}")
            self._sequences[command["id"]] = Sequence(self._node, self._model, command)
        elif sequence and command["type"] == "allow":
            sequence.limit = command.get("limit", 0)
        elif sequence:
            self._close_sequence(command["id"])

    def _run_steps(self) -> bool:
        """Run one step of each sequence that has work, and return whether there was any."""
        active_ids = [sequence_id for sequence_id, sequence in self._sequences.items() if sequence.has_work()]
        for sequence_id in active_ids:
            try:
                self._sequences[sequence_id].run_step()
            except Exception as error:
                self._close_sequence(sequence_id, repr(error))
        return bool(active_ids)

    def _close_sequence(self, sequence_id: int, error: str = "") -> None:
        self._sequences.pop(sequence_id, None)
        self._node.send_message("closed", id=sequence_id, error=error)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", help="a model's directory, or its name on the Hugging Face Hub")
    Engine(parser.parse_args().model).serve_node()
