# A further cell; each directory in ../cells instantiates this.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [../coordinator, ../racks, disruption-budget.yaml]
patches:
  - path: member-patch.yaml
    target: {kind: StatefulSet}
