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
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: coordinator
spec:
  serviceName: coordinator
  replicas: 3
  # A new cluster starts only when all its members run.
  podManagementPolicy: Parallel
  # A restarted pod has a new address, and cluster DNS may serve the old one for 30 s.
  minReadySeconds: 60
  selector:
    matchLabels: {app: tandem-coordinator}
  template:
    metadata:
      labels: {app: tandem-coordinator}
    spec:
      affinity:
        # A machine without the label would satisfy any anti-affinity.
        nodeAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            nodeSelectorTerms:
              - matchExpressions: [{key: tandem/rack, operator: Exists}]
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: tandem/rack
              labelSelector:
                matchLabels: {app: tandem-coordinator}
      containers:
        - name: tandem
          args:
            - coordinator
            - --name=$(POD_NAME)
            - --data-dir=/var/lib/tandem/data
            - --listen=$(POD_IP):2379
            - --advertise=$(POD_NAME).coordinator
            - --peer-listen=$(POD_IP):2380
            - --peer-advertise=$(POD_NAME).coordinator
            - --initial-cluster=coordinator-0=coordinator-0.coordinator:2380,coordinator-1=coordinator-1.coordinator:2380,coordinator-2=coordinator-2.coordinator:2380
            - --admin-listen=$(POD_IP):7001
          resources:
            requests: {cpu: "2", memory: 4Gi}
          volumeMounts:
            - {name: data, mountPath: /var/lib/tandem}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 20Gi}
