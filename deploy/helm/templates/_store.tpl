{{/* The store's parts of a node's or gateway's pod. The argument is .Values.store. */}}
{{- define "tandem.storeFlag" }}
{{- if .claim }}- --store=/mnt/store{{ else if .url }}- {{ print "--store=" .url | toJson }}{{ end }}
{{- end }}

{{- define "tandem.storeCredentials" }}
{{- with .secret }}envFrom: [{secretRef: {name: {{ toJson . }}}}]{{ end }}
{{- end }}

{{- define "tandem.storeAccount" }}
{{- with .serviceAccount }}serviceAccountName: {{ toJson . }}{{ end }}
{{- end }}

{{- define "tandem.storeMount" }}
{{- if .claim }}- {name: store, mountPath: /mnt/store}{{ end }}
{{- end }}

{{- define "tandem.storeVolume" }}
{{- with .claim }}- {name: store, persistentVolumeClaim: {claimName: {{ toJson . }}}}{{ end }}
{{- end }}
