{{- $gateway := .Values.gateway -}}
apiVersion: v1
kind: Service
metadata:
  name: gateway
  annotations: {{ toJson $gateway.serviceAnnotations }}
spec:
  type: {{ $gateway.serviceType }}
  selector: {app: tandem-gateway}
  ports:
    - {name: https, port: 443, targetPort: 8443}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: gateway
  labels: {app: tandem-gateway}
spec:
  replicas: {{ int $gateway.replicas }}
  paused: {{ include "tandem.isHeld" (dict "root" $ "group" "gateways") | default "false" }}
  strategy:
    rollingUpdate: {maxSurge: 1, maxUnavailable: 0}
  selector:
    matchLabels: {app: tandem-gateway}
  template:
    metadata:
      labels: {app: tandem-gateway}
    spec:
      {{- include "tandem.pod" $ | nindent 6 }}
      {{- include "tandem.storeAccount" .Values.store | nindent 6 }}
      terminationGracePeriodSeconds: 7230 # Must exceed preStop plus --drain-timeout (2h).
      nodeSelector: {{ toJson $gateway.nodeSelector }}
      tolerations: {{ toJson $gateway.tolerations }}
      {{- with include "tandem.nonSpotExpressions" $ }}
      affinity:
        nodeAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            nodeSelectorTerms:
              - matchExpressions: {{- indent 18 . }}
      {{- end }}
      topologySpreadConstraints:
        - topologyKey: {{ .Values.rackLabel }}
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: tandem-gateway}
      containers:
        - name: tandem
          image: {{ toJson .Values.image }}
          args:
            - gateway
            - --name=$(POD_NAME)
            - --listen=$(POD_IP):7000
            - --admin-listen=$(POD_IP):7001
            - --http-listen=:8443 # kubectl port-forward connects on the pod's loopback.
            - --api-keys=/etc/tandem/gateway/keys.txt
            - --https-cert=/etc/tandem/gateway/https.pem
            - --https-key=/etc/tandem/gateway/https-key.pem
            {{- with rest .Values.cells }}
            - --seed-endpoints={{ include "tandem.endpoints" (first .) }}
            {{- end }}
            {{- include "tandem.storeFlag" .Values.store | nindent 12 }}
            {{- include "tandem.flags" $gateway.flags | indent 12 }}
          {{- /* On the clients' port, /readyz passes without etcd, while existing sessions continue. */}}
          {{- include "tandem.container" (dict "cell" (first .Values.cells) "env" $gateway.env "readinessPort" 8443) | nindent 10 }}
          {{- include "tandem.storeCredentials" .Values.store | nindent 10 }}
          lifecycle:
            # A draining gateway refuses new streams, so it leaves the Service first.
            preStop: {sleep: {seconds: 5}}
          resources:
            requests: {cpu: {{ $gateway.cpus }}, memory: {{ $gateway.memoryGiB }}Gi}
          volumeMounts:
            - {name: tls, mountPath: /etc/tandem/tls, readOnly: true}
            - {name: gateway, mountPath: /etc/tandem/gateway, readOnly: true}
            {{- include "tandem.storeMount" .Values.store | nindent 12 }}
      volumes:
        - {name: tls, secret: {secretName: {{ toJson .Values.tlsSecret }}}}
        - {name: gateway, secret: {secretName: {{ toJson $gateway.secret }}}}
        {{- include "tandem.storeVolume" .Values.store | nindent 8 }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: gateway
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: tandem-gateway}
