{{/* The engine's parts of a node's pod. The argument is the cell's node values. */}}

{{/* The block memory has 105% of --memory plus 512 MiB, and vLLM pins all of it. */}}
{{- define "tandem.blockMemoryMiB" }}
{{- divf (subf (mulf (subf .memoryGiB .vllm.memoryGiB) 1024) 512) 1.05 | int }}
{{- end }}

{{- define "tandem.engineFlags" }}
{{- if eq .engine "vllm" }}
{{- $command := "tandem-vllm" }}
{{- range prepend .vllm.args .vllm.model }}
{{- /* The kubelet turns $$ into $, and the node gives the command to a shell. */}}
{{- $command = printf "%s '%s'" $command (include "tandem.formatScalar" . | replace "'" `'\''` | replace "$" "$$") }}
{{- end }}
- {{ print "--engine-command=" $command | toJson }}
- --memory={{ include "tandem.blockMemoryMiB" . }}MiB
{{- else if eq .engine "upstream" }}
- --upstream=http://127.0.0.1:{{ int .upstream.port }}
{{- end }}
{{- end }}

{{/* The root file system is read-only, and PyTorch looks up the user's name unless USER is set. */}}
{{- define "tandem.engineContainer" -}}
env:
  - {name: HOME, value: /var/cache/tandem}
  - {name: USER, value: tandem}
volumeMounts:
  - {name: home, mountPath: /var/cache/tandem}
  - {name: tmp, mountPath: /tmp}
  - {name: shm, mountPath: /dev/shm}
{{- end }}

{{/* A sidecar gets SIGTERM only after the node has drained and exited. */}}
{{- define "tandem.upstreamContainer" }}
{{- $container := deepCopy .upstream.container }}
{{- $engine := include "tandem.engineContainer" . | fromYaml }}
{{- $_ := set $container "env" (concat $engine.env .env ($container.env | default list)) }}
{{- $_ := set $container "volumeMounts" (concat $engine.volumeMounts .volumeMounts ($container.volumeMounts | default list)) }}
{{- $defaults := include "tandem.securityContext" . | fromYaml }}
{{- if .gpus }}{{ $_ := set $defaults "resources" (dict "limits" (dict .gpuResource .gpus)) }}{{ end }}
{{- mergeOverwrite $defaults $container (dict "name" "server" "restartPolicy" "Always") | toYaml }}
{{- end }}
