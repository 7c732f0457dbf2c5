apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: tandem
resources:
  - coordinator
  - coordinator-service.yaml
  - gateway.yaml
  - disruption-budgets.yaml
  - racks
  # - cells/cell-1
images:
  - {name: tandem, newName: tandem, newTag: dev} # Set your registry and version.
configMapGenerator:
  - name: tandem
    options:
      labels: {app: tandem-config}
    literals:
      - TANDEM_TLS_DIR=/etc/tandem/tls
      - TANDEM_CELL=0
      - TANDEM_ETCD_ENDPOINTS=coordinator-0.coordinator:2379,coordinator-1.coordinator:2379,coordinator-2.coordinator:2379
      - TANDEM_LINK_GBPS=10
patches:
  - path: member-patch.yaml
    target: {group: apps}
  # On the clients' port, /readyz passes without etcd, while existing sessions continue.
  - patch: '[{"op": "replace", "path": "/spec/template/spec/containers/0/readinessProbe/httpGet/port", "value": 8443}]'
    target: {kind: Deployment, name: gateway}
