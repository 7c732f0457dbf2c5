"""A vLLM platform plugin for tests on x86 CPUs. It needs TRITON_INTERPRET=1 before Triton's import."""

from triton.backends import Backend, backends


def select_platform() -> str:
    # vLLM requires a Triton backend with this name. The interpreter never uses a backend, so any will do.
    backends["cpu"] = Backend(backends["nvidia"].compiler, backends["nvidia"].driver)
    return f"{__name__}.platform.InterpreterPlatform"
