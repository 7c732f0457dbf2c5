apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: node
spec:
  maxUnavailable: 1
  # Otherwise a node whose engine never loads could not be evicted.
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: {app: tandem-node}
    matchExpressions: [{key: tandem/spot, operator: DoesNotExist}]
{{- range $cell := .Values.cells }}
{{- $node := include "tandem.nodeValues" (dict "root" $ "cell" $cell) | fromYaml }}
{{- $isVLLM := eq $node.engine "vllm" }}
{{- $engine := ternary (include "tandem.engineContainer" $ | fromYaml) (dict "env" list "volumeMounts" list) $isVLLM }}
{{- range $rack := $.Values.racks }}
{{- $name := print "node-" $rack (include "tandem.cellSuffix" $cell) }}
{{- $replicas := $node.replicasPerRack }}
{{- if $node.autoscaling.enabled }}
{{- /* Keeps the autoscaler's count. Removing the field would reset it to 1. */}}
{{- $replicas = lookup "apps/v1" "StatefulSet" $.Release.Namespace $name | dig "spec" "replicas" $replicas }}
{{- end }}
---
# The downward API exposes a pod's labels but not its machine's, so each rack has a workload.
# A StatefulSet replaces a pod only after its drain; a Deployment would not wait.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {app: tandem-node}
spec:
  serviceName: node
  replicas: {{ int $replicas }}
  podManagementPolicy: Parallel
  minReadySeconds: 10
  {{- include "tandem.updateStrategy" (dict "root" $ "group" $rack) | nindent 2 }}
  selector:
    matchLabels: {app: tandem-node, tandem/rack: {{ toJson $rack }}}
    {{- include "tandem.cellSelector" $cell | nindent 4 }}
  template:
    metadata:
      labels:
        app: tandem-node
        tandem/rack: {{ toJson $rack }}
        {{- include "tandem.cellLabel" $cell | nindent 8 }}
        {{- if $node.spot }}
        tandem/spot: "true"
        {{- end }}
    spec:
      {{- include "tandem.pod" $ | nindent 6 }}
      {{- include "tandem.storeAccount" $.Values.store | nindent 6 }}
      terminationGracePeriodSeconds: 7230 # A drain continues as long as sessions move.
      nodeSelector: {{ merge (dict $.Values.rackLabel $rack) $node.nodeSelector | toJson }}
      tolerations:
        {{- if and $node.gpus (ne $node.engine "fake") }}
        - {key: {{ $node.gpuResource }}, operator: Exists, effect: NoSchedule}
        {{- end }}
        {{- range $node.tolerations }}
        - {{ toJson . }}
        {{- end }}
      {{- if $node.onePerMachine }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector: {matchLabels: {app: tandem-node}}
      {{- end }}
      {{- if eq $node.engine "upstream" }}
      initContainers:
        - {{- include "tandem.upstreamContainer" $node | nindent 10 }}
      {{- end }}
      containers:
        - name: tandem
          image: {{ ternary $node.vllm.image $.Values.image $isVLLM | toJson }}
          args:
            - node
            - --name=$(POD_NAME)
            - --rack={{ $rack }}
            - --listen=$(POD_IP):7000
            - --admin-listen=$(POD_IP):7001
            {{- include "tandem.engineFlags" $node | indent 12 }}
            {{- include "tandem.storeFlag" $.Values.store | nindent 12 }}
            {{- include "tandem.flags" $node.flags | indent 12 }}
          {{- include "tandem.container" (dict "cell" $cell "env" (concat $engine.env $node.env)) | nindent 10 }}
          {{- include "tandem.storeCredentials" $.Values.store | nindent 10 }}
          # Without --memory, blocks get 3/4 of the memory limit. There is no CPU limit,
          # because peers would take a throttled node for a silent one.
          resources:
            requests: {cpu: {{ $node.cpus }}, memory: {{ $node.memoryGiB }}Gi}
            limits:
              memory: {{ $node.memoryGiB }}Gi
              {{- if and $isVLLM $node.gpus }}
              {{ $node.gpuResource }}: {{ int $node.gpus }}
              {{- end }}
          volumeMounts:
            - {name: tls, mountPath: /etc/tandem/tls, readOnly: true}
            {{- include "tandem.storeMount" $.Values.store | nindent 12 }}
            {{- range concat $engine.volumeMounts $node.volumeMounts }}
            - {{ toJson . }}
            {{- end }}
      volumes:
        - {name: tls, secret: {secretName: {{ toJson $.Values.tlsSecret }}}}
        {{- include "tandem.storeVolume" $.Values.store | nindent 8 }}
        {{- if ne $node.engine "fake" }}
        - {name: home, emptyDir: {}}
        - {name: tmp, emptyDir: {}}
        - {name: shm, emptyDir: {medium: Memory}}
        {{- end }}
        {{- range $node.volumes }}
        - {{ toJson . }}
        {{- end }}
{{- end }}
{{- end }}
