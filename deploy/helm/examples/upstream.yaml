node:
  engine: upstream
  memoryGiB: 4
  flags: {max-streams: 128}
  upstream:
    container:
      image: vllm/vllm-openai:v0.36.0
      # On loopback, only the node reaches the server.
      command: [vllm, serve, Qwen/Qwen3-8B, --host=127.0.0.1, --enable-scale-out, --enable-prompt-tokens-details]
      resources:
        requests: {cpu: 6, memory: 32Gi}
