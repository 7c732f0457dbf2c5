node:
  autoscaling:
    enabled: true
    prometheusURL: http://prometheus-operated.monitoring:9090
    model: Qwen/Qwen3-8B
podMonitor:
  enabled: true
