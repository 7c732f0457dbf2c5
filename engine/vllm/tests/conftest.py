import os

os.environ |= {
    # A spawned process takes 10 s to import vLLM. test_resume.py uses that default.
    "VLLM_WORKER_MULTIPROC_METHOD": "fork",
    # A single worker then runs in the scheduler's process, as it does on a GPU. A separate one would spin.
    "VLLM_ENABLE_V1_MULTIPROCESSING": "0",
    # Otherwise each data-parallel rank needs a NUMA node of its own.
    "VLLM_CPU_SIM_MULTI_NUMA": "0",
    # Otherwise an idle data-parallel rank crashes in the CPU's kernel for experts.
    "VLLM_MOE_SKIP_PADDING": "0",
}
