{{- if .Values.podMonitor.enabled -}}
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: tandem
  labels: {{ toJson .Values.podMonitor.labels }}
spec:
  selector:
    matchExpressions: [{key: app, operator: In, values: [tandem-coordinator, tandem-gateway, tandem-node]}]
  podMetricsEndpoints:
    - port: admin
      interval: 15s
      scheme: https
      tlsConfig:
        ca: {secret: {name: {{ toJson .Values.tlsSecret }}, key: ca.pem}}
        serverName: tandem-member
      # The alerts refer to this job name.
      relabelings: [{targetLabel: job, replacement: tandem}]
{{- end }}
