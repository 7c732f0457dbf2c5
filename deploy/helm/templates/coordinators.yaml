# The names of all cells' coordinators.
apiVersion: v1
kind: Service
metadata:
  name: coordinator
spec:
  clusterIP: None
  # The coordinators must resolve each other to become ready.
  publishNotReadyAddresses: true
  selector: {app: tandem-coordinator}
  ports:
    - {name: client, port: 2379}
    - {name: peer, port: 2380}
{{- $coordinator := .Values.coordinator }}
{{- range $cell := .Values.cells }}
{{- $name := print "coordinator" (include "tandem.cellSuffix" $cell) }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {app: tandem-coordinator}
spec:
  serviceName: coordinator
  replicas: 3
  # A new cluster starts only when all its members run.
  podManagementPolicy: Parallel
  # A restarted pod has a new address, and cluster DNS may serve the old one for 30 s.
  minReadySeconds: 60
  {{- include "tandem.updateStrategy" (dict "root" $ "group" "coordinators") | nindent 2 }}
  selector:
    matchLabels: {app: tandem-coordinator}
    {{- include "tandem.cellSelector" $cell | nindent 4 }}
  template:
    metadata:
      labels:
        app: tandem-coordinator
        {{- include "tandem.cellLabel" $cell | nindent 8 }}
    spec:
      {{- include "tandem.pod" $ | nindent 6 }}
      nodeSelector: {{ toJson $coordinator.nodeSelector }}
      tolerations: {{ toJson $coordinator.tolerations }}
      affinity:
        nodeAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            nodeSelectorTerms:
              - matchExpressions:
                  # A machine without the label would satisfy any anti-affinity.
                  - {key: {{ $.Values.rackLabel }}, operator: Exists}
                  {{- include "tandem.nonSpotExpressions" $ | indent 18 }}
          preferredDuringSchedulingIgnoredDuringExecution:
            - weight: 100
              preference:
                matchExpressions: [{key: tandem/coordinators, operator: Exists}]
        # All cells' pods with one index share a machine, and other indexes use other racks.
        # Cell N prefers the leader with index N mod 3, so each machine leads a third of the cells.
        podAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              matchLabelKeys: [apps.kubernetes.io/pod-index]
              labelSelector: {matchLabels: {app: tandem-coordinator}}
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: {{ $.Values.rackLabel }}
              mismatchLabelKeys: [apps.kubernetes.io/pod-index]
              labelSelector: {matchLabels: {app: tandem-coordinator}}
      containers:
        - name: tandem
          image: {{ toJson $.Values.image }}
          args:
            - coordinator
            - --name=$(POD_NAME)
            - --data-dir=/var/lib/tandem/data
            - --listen=$(POD_IP):2379
            - --advertise=$(POD_NAME).coordinator
            - --peer-listen=$(POD_IP):2380
            - --peer-advertise=$(POD_NAME).coordinator
            - --initial-cluster={{ range $index := until 3 }}{{ if $index }},{{ end }}{{ $name }}-{{ $index }}={{ $name }}-{{ $index }}.coordinator:2380{{ end }}
            - --admin-listen=$(POD_IP):7001
            {{- include "tandem.flags" $coordinator.flags | indent 12 }}
          {{- include "tandem.container" (dict "cell" $cell "env" $coordinator.env) | nindent 10 }}
          resources:
            requests: {cpu: {{ $coordinator.cpus }}, memory: {{ $coordinator.memoryGiB }}Gi}
          volumeMounts:
            - {name: tls, mountPath: /etc/tandem/tls, readOnly: true}
            - {name: data, mountPath: /var/lib/tandem}
      volumes:
        - {name: tls, secret: {secretName: {{ toJson $.Values.tlsSecret }}}}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $coordinator.storageClass }}
        storageClassName: {{ toJson . }}
        {{- end }}
        resources:
          requests: {storage: {{ $coordinator.storageGiB }}Gi}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $name }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: tandem-coordinator}
    {{- include "tandem.cellSelector" $cell | nindent 4 }}
{{- end }}
