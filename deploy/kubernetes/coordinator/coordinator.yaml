# The coordinators of cell 0; ../cell instantiates this for each further cell.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: coordinator
  labels: {app: tandem-coordinator}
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
        nodeAffinity:
          # A machine without the label would satisfy any anti-affinity.
          requiredDuringSchedulingIgnoredDuringExecution:
            nodeSelectorTerms:
              - matchExpressions: [{key: tandem/rack, operator: Exists}]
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
              labelSelector: &all-coordinators
                matchExpressions: [{key: app, operator: In, values: [tandem-coordinator]}]
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: tandem/rack
              mismatchLabelKeys: [apps.kubernetes.io/pod-index]
              labelSelector: *all-coordinators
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
            - --initial-cluster=$(SET_NAME)-0=$(SET_NAME)-0.coordinator:2380,$(SET_NAME)-1=$(SET_NAME)-1.coordinator:2380,$(SET_NAME)-2=$(SET_NAME)-2.coordinator:2380
            - --admin-listen=$(POD_IP):7001
          env:
            - {name: SET_NAME, value: coordinator}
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
