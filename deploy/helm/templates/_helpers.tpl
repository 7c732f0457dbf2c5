{{/* The suffix of a cell's objects. The argument is the cell. */}}
{{- define "tandem.cellSuffix" }}{{ if int .id }}-cell-{{ int .id }}{{ end }}{{ end }}

{{/* The label of a cell's pods. Those of cell 0 have none. */}}
{{- define "tandem.cellLabel" }}{{ if int .id }}tandem/cell: "{{ int .id }}"{{ end }}{{ end }}

{{- define "tandem.cellSelector" -}}
matchExpressions:
  - {key: tandem/cell, operator: {{ if int .id }}In, values: ["{{ int .id }}"]{{ else }}DoesNotExist{{ end }}}
{{- end }}

{{- define "tandem.endpoints" }}
{{- range $index := until 3 }}{{ if $index }},{{ end }}coordinator{{ include "tandem.cellSuffix" $ }}-{{ $index }}.coordinator:2379{{ end }}
{{- end }}

{{/* The node values of .cell. */}}
{{- define "tandem.nodeValues" }}
{{- mergeOverwrite (deepCopy .root.Values.node) (.cell.node | default dict) | toYaml }}
{{- end }}

{{/* Not empty if this release must leave the running pods of .group as they are. */}}
{{- define "tandem.isHeld" }}
{{- if not (has .root.Values.rollout (list "" "all" .group)) }}true{{ end }}
{{- end }}

{{- define "tandem.updateStrategy" -}}
updateStrategy:
  type: RollingUpdate
  # Only pods whose index is at least the partition are updated.
  rollingUpdate: {partition: {{ if include "tandem.isHeld" . }}1000000{{ else }}0{{ end }}}
{{- end }}

{{/* A scalar as text. toString would write 1048576 as 1.048576e+06. */}}
{{- define "tandem.formatScalar" }}{{ if kindIs "string" . }}{{ . }}{{ else }}{{ toJson . }}{{ end }}{{ end }}

{{- define "tandem.flags" }}
{{- range $name, $value := . }}
- {{ printf "--%s=%s" $name (include "tandem.formatScalar" $value) | toJson }}
{{- end }}
{{- end }}

{{- define "tandem.nonSpotExpressions" }}
{{- range $key, $value := .Values.spotLabels }}
- {key: {{ toJson $key }}, operator: NotIn, values: [{{ toJson $value }}]}
{{- end }}
{{- end }}

{{/* The pod fields of every member. */}}
{{- define "tandem.pod" -}}
automountServiceAccountToken: false
enableServiceLinks: false
imagePullSecrets:
  {{- range .Values.imagePullSecrets }}
  - name: {{ toJson . }}
  {{- end }}
securityContext:
  runAsNonRoot: true
  runAsUser: 65532
  runAsGroup: 65532
  fsGroup: 65532
  seccompProfile: {type: RuntimeDefault}
{{- end }}

{{- define "tandem.securityContext" -}}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}

{{/* The container fields of every member, given .cell, .readinessPort and further .env. */}}
{{- define "tandem.container" -}}
env:
  - name: POD_NAME
    valueFrom: {fieldRef: {fieldPath: metadata.name}}
  - name: POD_IP
    valueFrom: {fieldRef: {fieldPath: status.podIP}}
  # Commands in `kubectl exec` read these too.
  - {name: TANDEM_TLS_DIR, value: /etc/tandem/tls}
  - {name: TANDEM_CELL, value: "{{ int .cell.id }}"}
  - {name: TANDEM_ETCD_ENDPOINTS, value: "{{ include "tandem.endpoints" .cell }}"}
  {{- range .env }}
  - {{ toJson . }}
  {{- end }}
ports:
  - {name: admin, containerPort: 7001}
readinessProbe:
  httpGet: {path: /readyz, port: {{ .readinessPort | default "admin" }}, scheme: HTTPS}
  periodSeconds: 2
# /healthz passes while an engine loads, so the load has no time limit.
livenessProbe:
  httpGet: {path: /healthz, port: admin, scheme: HTTPS}
  timeoutSeconds: 5
  failureThreshold: 6
{{ include "tandem.securityContext" . }}
{{- end }}
