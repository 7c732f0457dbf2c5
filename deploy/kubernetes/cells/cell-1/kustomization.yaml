apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [../../cell]
nameSuffix: -cell-1
labels:
  - {pairs: {tandem/cell: "1"}, includeSelectors: true}
