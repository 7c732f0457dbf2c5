# Required. The image of deploy/Dockerfile, such as registry.example.com/tandem:1.0.
image: ""
imagePullSecrets: [] # Names of secrets.

# The group whose pods an upgrade restarts: coordinators, one of the racks, gateways, none or all.
# An upgrade requires it. Pass it with --set.
rollout: ""

# The machines' label that names their failure domain, and at least three of its values.
rackLabel: tandem/rack
racks: [rack-a, rack-b, rack-c]

# Each cell has three coordinators, and nodes on every rack. A cell's `node` overrides
# the values below, as in {id: 1, node: {spot: true}}. Gateways register in the first cell.
cells:
  - id: 0

# Coordinators and gateways avoid the machines that have one of these labels.
spotLabels:
  cloud.google.com/gke-spot: "true"
  eks.amazonaws.com/capacityType: SPOT
  karpenter.sh/capacity-type: spot
  kubernetes.azure.com/scalesetpriority: spot

tlsSecret: tandem-tls # With ca.pem, member.pem and member-key.pem.

# Without `url` or `claim`, sessions exist only in the nodes' memory.
store:
  url: "" # s3://, gs:// or azblob://
  claim: "" # In place of `url`, a ReadWriteMany volume claim.
  secret: "" # A secret with environment variables, such as AWS_ACCESS_KEY_ID.
  serviceAccount: "" # An existing account for nodes and gateways, for workload identity.

# In each role, `flags` has further flags of its command, as in {max-streams: 64}.
# `env`, `tolerations`, `volumes` and `volumeMounts` have Kubernetes' format.
coordinator:
  cpus: 2
  memoryGiB: 4
  storageGiB: 20
  storageClass: ""
  flags: {}
  env: []
  nodeSelector: {}
  tolerations: []

gateway:
  replicas: 3
  cpus: 2
  memoryGiB: 2
  secret: tandem-gateway # With keys.txt, https.pem and https-key.pem.
  serviceType: ClusterIP
  serviceAnnotations: {}
  flags: {}
  env: []
  nodeSelector: {}
  tolerations: []

node:
  engine: fake # fake, vllm or upstream
  replicasPerRack: 2
  cpus: 2
  memoryGiB: 16 # The limit of the node's container. With the engine vllm, it includes vllm.memoryGiB.
  gpus: 1 # For the engines vllm and upstream.
  gpuResource: nvidia.com/gpu
  # If false, divide link-gbps among the nodes of a machine.
  onePerMachine: true
  # If true, no disruption budget delays the eviction that delivers a reclaim notice as SIGTERM.
  spot: false
  flags:
    link-gbps: 10
  env: [] # Also given to an upstream server, as are volumeMounts.
  nodeSelector: {}
  tolerations: []
  volumes: []
  volumeMounts: []

  vllm:
    image: "" # The target vllm of deploy/Dockerfile.
    model: "" # A name on Hugging Face, or a path in volumeMounts.
    args: [] # Further arguments of tandem-vllm.
    memoryGiB: 24 # For vLLM's processes and staging memory. Blocks get the rest of node.memoryGiB.

  upstream:
    port: 8000
    container: {} # The server's container, with at least `image`.

  # Requires KEDA, and a Prometheus with the rules of deploy/prometheus/alerts.yml.
  autoscaling:
    enabled: false
    prometheusURL: ""
    model: "" # As in `tandem status`.
    maxReplicasPerRack: 8 # The minimum is replicasPerRack.
    targetUtilization: 0.7

# Requires the Prometheus Operator.
podMonitor:
  enabled: false
  labels: {}
