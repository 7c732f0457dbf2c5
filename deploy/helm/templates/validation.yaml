{{- /* The rules that values.schema.json cannot state with a clear message. */}}
{{- $_ := required "image is required: build deploy/Dockerfile, push it, and set image to its name" .Values.image }}
{{- $groups := concat (list "coordinators") .Values.racks (list "gateways" "none" "all") }}
{{- if and (or .Release.IsUpgrade .Values.rollout) (not (has .Values.rollout $groups)) }}
{{- fail (printf "rollout is %q, but must name the group to restart, one of: %s. To change the running pods, upgrade once for each group in that order, up to gateways" .Values.rollout (join ", " $groups)) }}
{{- end }}
{{- if and .Values.store.url .Values.store.claim }}
{{- fail "store.url and store.claim each choose the store; set only one" }}
{{- end }}
{{- $ids := list }}
{{- range $cell := .Values.cells }}
{{- $id := int $cell.id }}
{{- if has $id $ids }}{{ fail (printf "cells has the id %d twice" $id) }}{{ end }}
{{- $ids = append $ids $id }}
{{- with include "tandem.nodeValues" (dict "root" $ "cell" $cell) | fromYaml }}
{{- $prefix := printf "cell %d: node." $id }}
{{- if eq .engine "vllm" }}
{{- $_ := required (print $prefix "vllm.image is required: build the target vllm of deploy/Dockerfile") .vllm.image }}
{{- $_ := required (print $prefix "vllm.model is required with the engine vllm") .vllm.model }}
{{- if lt (include "tandem.blockMemoryMiB" . | int) 1024 }}
{{- fail (printf "%smemoryGiB %v leaves under 1 GiB for blocks beside node.vllm.memoryGiB %v; add about three times the KV cache" $prefix .memoryGiB .vllm.memoryGiB) }}
{{- end }}
{{- else if eq .engine "upstream" }}
{{- $_ := required (print $prefix "upstream.container.image is required with the engine upstream") .upstream.container.image }}
{{- else if and (eq $.Values.node.engine "fake") (or .vllm.model .upstream.container) }}
{{- fail (print $prefix "engine is fake, which would ignore node.vllm and node.upstream; set it to vllm or upstream") }}
{{- end }}
{{- if .autoscaling.enabled }}
{{- $_ := required (print $prefix "autoscaling.prometheusURL is required") .autoscaling.prometheusURL }}
{{- $_ := required (print $prefix "autoscaling.model is required") .autoscaling.model }}
{{- if lt (int .autoscaling.maxReplicasPerRack) (int .replicasPerRack) }}
{{- fail (printf "%sautoscaling.maxReplicasPerRack %v is below node.replicasPerRack %v" $prefix .autoscaling.maxReplicasPerRack .replicasPerRack) }}
{{- end }}
{{- end }}
{{- end }}
{{- end }}
