node:
  engine: vllm
  cpus: 8
  memoryGiB: 192
  flags: {link-gbps: 100}
  vllm:
    image: registry.example.com/tandem-vllm:1.0
    model: Qwen/Qwen3-8B
    args: [--tool-call-parser, hermes, --reasoning-parser, qwen3, --max-model-len, 32768]
