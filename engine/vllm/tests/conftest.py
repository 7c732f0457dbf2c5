import os

# A single worker then runs in the engine's process, as it does on a GPU. A separate one would spin between steps.
os.environ["VLLM_ENABLE_V1_MULTIPROCESSING"] = "0"
