{{- /* The scaled workloads of a model divide its required nodes equally. */}}
{{- $scaledCells := list }}
{{- $workloadCounts := dict }}
{{- range $cell := .Values.cells }}
{{- $node := include "tandem.nodeValues" (dict "root" $ "cell" $cell) | fromYaml }}
{{- with $node.autoscaling }}
{{- if .enabled }}
{{- $scaledCells = append $scaledCells (dict "id" $cell.id "node" $node) }}
{{- $_ := set $workloadCounts .model (add (get $workloadCounts .model | int) (len $.Values.racks)) }}
{{- end }}
{{- end }}
{{- end }}
{{- range $cell := $scaledCells }}
{{- $autoscaling := $cell.node.autoscaling }}
{{- range $rack := $.Values.racks }}
{{- $name := print "node-" $rack (include "tandem.cellSuffix" $cell) }}
---
apiVersion: keda.sh/v1alpha1
kind: ScaledObject
metadata:
  name: {{ $name }}
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: StatefulSet, name: {{ $name }}}
  minReplicaCount: {{ int $cell.node.replicasPerRack }}
  maxReplicaCount: {{ int $autoscaling.maxReplicasPerRack }}
  advanced:
    horizontalPodAutoscalerConfig:
      behavior:
        # A removal moves sessions, and undoing it loads the model again.
        scaleDown:
          stabilizationWindowSeconds: 900
          policies: [{type: Pods, value: 1, periodSeconds: 300}]
  triggers:
    - type: prometheus
      metricType: AverageValue
      metadata:
        serverAddress: {{ toJson $autoscaling.prometheusURL }}
        query: {{ printf "model:nodes:required{model=%q}" $autoscaling.model | toJson }}
        threshold: "{{ mulf $autoscaling.targetUtilization (get $workloadCounts $autoscaling.model) }}"
        # KEDA would otherwise read a missing series as 0, and remove nodes.
        ignoreNullValues: "false"
{{- end }}
{{- end }}
