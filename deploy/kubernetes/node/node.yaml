# The nodes of one rack; each directory in ../racks instantiates this. The downward
# API exposes a pod's labels but not its machine's, so each rack has a workload.
# A StatefulSet replaces a pod only after its drain; a Deployment would not wait.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: node
spec:
  serviceName: node
  replicas: 2
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: {app: tandem-node}
  template:
    metadata:
      labels: {app: tandem-node}
    spec:
      terminationGracePeriodSeconds: 7230 # A drain continues as long as sessions move.
      affinity:
        podAntiAffinity:
          # --link-gbps assumes one node on each machine.
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                # Kustomize would add a rack's and a cell's labels to matchLabels.
                matchExpressions: [{key: app, operator: In, values: [tandem-node]}]
      containers:
        - name: tandem
          args:
            - node
            - --name=$(POD_NAME)
            - --rack=$(RACK)
            - --listen=$(POD_IP):7000
            - --admin-listen=$(POD_IP):7001
          env:
            - name: RACK
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['tandem/rack']"}}
          # Blocks get 3/4 of the memory limit. There is no CPU limit, because
          # peers would take a throttled node for a silent one.
          resources:
            requests: {cpu: "2", memory: 16Gi}
            limits: {memory: 16Gi}
