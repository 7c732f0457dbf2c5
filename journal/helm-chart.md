# One Helm chart for Kubernetes

The Kustomize manifests ran only the fake engine, and each rack and cell was a copied directory. Nothing here was timed: no kubelet has run the chart.

## The order of an upgrade

The manifests kept the order (coordinators, each rack, gateways) with `kubectl apply -l`. Helm applies everything at once, which would drain a node on every rack together: half of the default cluster, for as long as a model loads.

| Option | Result |
|---|---|
| Restart everything | Rejected, for that reason, and because gateways must follow nodes when the store is turned on. |
| A hook Job that restarts the groups | Not built. It needs an image with kubectl and the right to change workloads. |
| `lookup` finds the next group | Not built. `helm template` has no cluster, so GitOps tools would restart everything. |
| The value `rollout` | Chosen. Other StatefulSets get a partition above their size, and the Deployment is paused. An upgrade without the value is refused. A GitOps tool always renders an installation, so its user must set the value. |

## Adoption

`--take-ownership` alone would keep the fields that only the manifests had, and their field manager, with which Helm 4's later server-side applies would conflict (reasoned, not run). So the workloads are deleted with `--cascade=orphan` and created again. The test sees the same 21 pod UIDs afterwards. That also permits new selectors: those of cell 0 matched the pods of all cells, which an autoscaler refuses as ambiguous.

## Autoscaling

Queue depth alone scales only after clients wait, and falls to zero at any sufficient size. Headroom alone does not allow for memory. `model:nodes:required` is nodes × (running + queued) / (running + headroom), and ignores the headroom once a queue has lasted for a minute. It is a number of nodes and no ratio, so pods that still load a model do not raise the next target. The sum of headrooms overestimates a half-full cluster, because a new turn also reserves on its buddy, so the default target is 0.7. That value is a guess: only `promtool test rules` has run the rule.

## Wrong guesses

- A startup probe seemed necessary. It would only add a limit, because `/healthz` passes while an engine loads.
- The test first expected the nodes of a cell with `onePerMachine: false` to share machines with other cells' nodes. Required anti-affinity is symmetric, so they stayed pending.
- The `scratch` image had no CA certificates, so it could not have verified a cloud's object store.
