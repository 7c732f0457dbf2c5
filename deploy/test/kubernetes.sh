#!/usr/bin/env bash
# Installs the chart on a real control plane whose machines have no kubelet,
# and runs the command lines of the scheduled pods as plain processes.
source deploy/test/common.sh
source deploy/test/control-plane.sh

readonly source_directory=$PWD last_manifests_commit=369a5d5 timeout_seconds=180

# print_documented_commands PATTERN prints a code block of the manual, from the line that matches PATTERN.
print_documented_commands() {
	sed -n "/$1/,/^\`\`\`/{/^\`\`\`/q; p}" "$source_directory/docs/kubernetes.md" | grep .
}

# upgrade_release OPTION... restarts no pod.
upgrade_release() {
	helm upgrade tandem deploy/helm -n tandem -f values.yaml --set rollout=none "$@" >/dev/null
}

wait_for_controllers() {
	wait_until check_objects statefulsets,deployments 'all(.status.observedGeneration == .metadata.generation)'
}

# wait_for_garbage_collector lets it learn of all pods, because it orphans only those that it knows.
wait_for_garbage_collector() {
	kubectl create -f - >/dev/null <<-END
		{"apiVersion": "v1", "kind": "Pod", "spec": $(kubectl get pod node-rack-a-0 -o jsonpath='{.spec}'),
		 "metadata": {"name": "garbage", "ownerReferences": [{"apiVersion": "v1", "kind": "Pod", "name": "absent", "uid": "absent"}]}}
	END
	wait_until check_objects pods 'all(.metadata.name != "garbage")'
}

list_pod_identities() {
	kubectl get pods -o json | jq -r '.items[].metadata | [.name, .uid, .deletionTimestamp] | @tsv'
}

# print_coordinator_identities prints what ties each cell's last coordinator to its data and its peers.
print_coordinator_identities() {
	for pod_name in coordinator{,-cell-1}-2; do
		print_pod_command "$pod_name" 10.1.0.1 | grep '^--'
		kubectl get pod "$pod_name" -o json | jq -c '.spec | [.subdomain, .volumes[].persistentVolumeClaim // empty, (.containers[0].volumeMounts | sort)]'
	done
}

# replace_gateway_pods ends the pods without seeds, and succeeds once all others are scheduled.
replace_gateway_pods() {
	local has_seeds='(.spec.containers[0].args | any(startswith("--seed-endpoints=")))'
	kubectl get replicasets -o json | jq ".items |= map(select(.spec.template | $has_seeds | not))" | kubectl delete -f - || true
	kubectl get pods -l app=tandem-gateway -o json | jq ".items |= map(select($has_seeds | not))" | kubectl delete --force -f - || true
	check_objects pods "map(select(.metadata.labels.app == \"tandem-gateway\")) | length == 3 and all(.spec.nodeName and $has_seeds)"
}

has_available_store() {
	tandem status | grep ' available '
}

# list_upgraded_workloads runs the manual's rolling upgrade, and prints on one line the workloads
# that each of its steps starts to restart. Without a kubelet, no rollout ends.
list_upgraded_workloads() (
	kubectl() {
		if [[ $* != *'rollout status'* ]]; then
			command kubectl "$@"
			return
		fi
		command kubectl "$@" --watch=false >/dev/null
		wait_for_controllers
		kubectl get pods,replicasets -o json | jq -r '.items[]
			| select(.metadata.deletionTimestamp or .spec.template.spec.containers[0].image == "tandem:next").metadata.ownerReferences[0].name' |
			sort -u | grep -vxFf restarted | tee -a restarted | xargs >&3
	}
	touch restarted
	sed -i 's/tandem:dev/tandem:next/' values.yaml
	eval "$(print_documented_commands '^for group in')" 3>&1 >/dev/null
)

start_control_plane >/dev/null
kubectl create namespace tandem
kubectl label namespace tandem pod-security.kubernetes.io/enforce=restricted
cp --parents -r deploy/helm "$work_directory"
git archive "$last_manifests_commit" deploy/kubernetes | tar -x -C "$work_directory"
cd "$work_directory"

echo "The chart adopts the pods of the earlier manifests, and restarts none."
sed -i 's/# - /- /' deploy/kubernetes/kustomization.yaml
kubectl apply -k deploy/kubernetes >/dev/null
wait_until check_objects pods 'length == 21'
wait_for_garbage_collector
pod_identities=$(list_pod_identities) coordinator_identities=$(print_coordinator_identities)
gateway_address=$(kubectl get service gateway -o jsonpath='{.spec.clusterIP}')
echo '{image: "tandem:dev", cells: [{id: 0}, {id: 1}]}' >values.yaml
bash -euc "$(print_documented_commands '^helm template')" >/dev/null
wait_until check_objects pods,replicasets 'all(.metadata.ownerReferences)'
wait_for_controllers
diff <(echo "$pod_identities") <(list_pod_identities)
[[ $(kubectl get service gateway -o jsonpath='{.spec.clusterIP}') == "$gateway_address" ]]
upgrade_release --set rollout=coordinators
wait_until check_objects pods 'map(select(.metadata.name | test("^coordinator.*-2$")).spec.containers[0].envFrom) == [null, null]'
diff <(echo "$coordinator_identities") <(print_coordinator_identities)
# No machine exists yet, so the pods end at once.
helm uninstall tandem -n tandem >/dev/null
wait_until check_objects pods 'length == 0'
check_objects persistentvolumeclaims 'length == 6 and all(.metadata.deletionTimestamp | not)'

echo "The scheduler places one cell, and then a second."
for machine in {a,b,c}-{0..3}; do
	create_machine "$machine" "rack-${machine%-*}" >/dev/null
done
kubectl label node {a,b,c}-2 tandem/coordinators=true
kubectl label node {a,b,c}-3 karpenter.sh/capacity-type=spot
kubectl create -f - <<-END
	{"apiVersion": "v1", "kind": "PersistentVolume", "metadata": {"name": "store"},
	 "spec": {"capacity": {"storage": "1Gi"}, "accessModes": ["ReadWriteMany"], "hostPath": {"path": "/unused"}}}
	{"apiVersion": "v1", "kind": "PersistentVolumeClaim", "metadata": {"name": "store"},
	 "spec": {"resources": {"requests": {"storage": "1Gi"}}, "accessModes": ["ReadWriteMany"]}}
END
wait_until check_objects persistentvolumeclaims 'all(.status.phase == "Bound")'
printf '%s\n' 'image: tandem:dev' 'store: {claim: store}' 'node: {flags: {max-context-tokens: 1048576}}' >values.yaml
bash -euc "$(print_documented_commands '^helm install .*values.yaml$' | head -n 1)" >/dev/null
wait_until check_objects pods 'map(select(.spec.nodeName)) | length == 12'

echo 'cells: [{id: 0}, {id: 1}]' >>values.yaml
upgrade_release
wait_until check_objects pods 'map(select(.spec.nodeName)) | length == 21'
wait_until check_objects poddisruptionbudgets 'map(.status.expectedPods) == [3, 3, 3, 12]'
check_objects statefulsets 'any(.metadata.name == "coordinator" and .spec.minReadySeconds > 30)'
check_objects pods 'all(.spec.containers[0].image == "tandem:dev")'
# Each index has one labelled machine, on a rack of its own.
check_objects pods 'map(select(.metadata.labels.app == "tandem-coordinator") | [.spec.nodeName, .metadata.name[-1:]])
	| unique | map(first) == ["a-2", "b-2", "c-2"] and (map(last) | sort) == ["0", "1", "2"]'
check_objects pods 'map(select(.metadata.labels.app == "tandem-node"))
	| all(.metadata.labels["tandem/rack"] == "rack-" + .spec.nodeName[:1]) and (unique_by(.spec.nodeName) | length) == 12'
check_objects pods 'all(.metadata.labels.app == "tandem-node" or .spec.nodeName[-1:] != "3")'
# The gateways get the second cell's seeds.
upgrade_release --set rollout=gateways
wait_until replace_gateway_pods

echo "The pods' commands form a cluster with a store, and pass their probes."
mkdir etc/gateway
cp etc/keys.txt "$tls_directory"/https*.pem etc/gateway
kubectl get pods --no-headers | awk '{print "10.1.0." NR, $1, $1 ".coordinator"}' >hosts
mount --bind hosts /etc/hosts
while read -r pod_ip pod_name _; do
	start_pod "$pod_name" "$pod_ip"
done <hosts
while read -r pod_ip pod_name _; do
	wait_until is_member_ready "$pod_ip:7001"
	wait_until request_probe "$(get_probe_url "$pod_name" "$pod_ip" readinessProbe)"
done <hosts
export TANDEM_ETCD_ENDPOINTS=coordinator-0.coordinator,coordinator-1.coordinator,coordinator-2.coordinator TANDEM_TLS_DIR=$tls_directory
eval "$(helm get notes tandem -n tandem | sed -n 's/.* -- \(tandem cell add\)/\1/p')"
wait_until has_ready_nodes cell-1 6
wait_until has_available_store
gateway_ip=$(awk '/gateway/ {print $1; exit}' hosts)
check_stream "$gateway_ip:8443" coordinator-0.coordinator

echo "The dashboard's queries parse, and name only metrics that exist."
expect_failure request_stream "$gateway_ip:8443" '{"model": "unknown", "prompt": "Hello"}'
jq '{groups: [{name: "dashboard", rules: [.panels[].targets[] | {record: "query", expr: (.expr | gsub("\\$__rate_interval"; "1m"))}]}]}' \
	"$source_directory/deploy/grafana/dashboard.json" >queries.json
promtool check rules --lint=none queries.json >/dev/null
sed -n 's/.*- record: //p' "$source_directory/deploy/prometheus/alerts.yml" >metric-names
for pod_ip in 10.1.0.{1..21}; do
	# The drained node has exited.
	request_admin_path "$pod_ip:7001" /metrics 2>/dev/null | grep -oE '^\w+' >>metric-names || true
done
helm template deploy/helm -f values.yaml -f deploy/helm/examples/keda.yaml | grep ' query: ' >scaler-queries
grep -ohE '\b((tandem|etcd)_\w+|\w+:\w+:\w+)' queries.json scaler-queries >queried-names
expect_failure grep -vxFf metric-names queried-names

echo "An upgrade restarts one group in each step."
diff <(list_upgraded_workloads) <(printf '%s\n' 'coordinator coordinator-cell-1' "node-rack-"{"a node-rack-a","b node-rack-b","c node-rack-c"}-cell-1 gateway)

echo "The pods of real engines get GPUs, and stay alive while their engine loads."
for machine in {a,b,c}-{4,5}; do
	create_machine "$machine" "rack-${machine%-*}" >/dev/null
done
cat >engines.yaml <<-'END'
	cells:
	  - {id: 0}
	  - {id: 1}
	  - {id: 2, node: {replicasPerRack: 1, engine: vllm, memoryGiB: 26, spot: true, vllm: {image: vllm, model: a b, args: ['{"a": "it''s $(HOME) $$"}', 1048576]}}}
	  - {id: 3, node: {replicasPerRack: 1, engine: upstream, upstream: {container: {image: server}}}}
END
upgrade_release -f engines.yaml
wait_until check_objects pods 'map(select(.spec.nodeName and any(.spec.containers[], .spec.initContainers[]?; .resources.limits["nvidia.com/gpu"] == "1"))) | length == 6'
check_objects pods 'any(.spec.initContainers[0].restartPolicy == "Always")'
wait_until check_objects poddisruptionbudgets 'any(.metadata.name == "node" and .status.expectedPods == 15)'
mkdir engine
printf '%s\n' '#!/bin/sh' "printf '%s\n' \"\$@\" >$work_directory/engine/arguments" 'exec sleep infinity' >engine/tandem-vllm
chmod +x engine/tandem-vllm
PATH=$work_directory/engine:$PATH
for cell in 2 3; do
	start_pod "node-rack-a-cell-$cell-0" "10.2.0.$cell"
	wait_until request_probe "$(get_probe_url "node-rack-a-cell-$cell-0" "10.2.0.$cell" livenessProbe)"
	expect_failure request_probe "$(get_probe_url "node-rack-a-cell-$cell-0" "10.2.0.$cell" readinessProbe)"
done
printf '%s\n' 'a b' '{"a": "it'\''s $(HOME) $$"}' 1048576 >engine/expected
wait_until diff engine/expected engine/arguments
wait_until grep 'http://127.0.0.1:8000' node-rack-a-cell-3-0.log

echo "The API server knows every field, also of the examples."
for values in deploy/helm/examples/{vllm,upstream}.yaml; do
	helm template deploy/helm -f "$values" --set 'image=tandem,cells[0].id=4,imagePullSecrets={registry},coordinator.storageClass=ssd' \
		--set-json 'store={"url": "s3://bucket?region=a&use_path_style=true", "secret": "store", "serviceAccount": "store"}' |
		kubectl apply --namespace=default --dry-run=server --validate=strict -f - >/dev/null
done
