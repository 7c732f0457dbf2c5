#!/usr/bin/env bash
# Applies the manifests to a real control plane whose six machines have no kubelet,
# and runs the command lines of the scheduled pods as plain processes.
source deploy/test/common.sh

export KUBECONFIG=$work_directory/kubeconfig KUBECACHEDIR=$work_directory/cache

start_control_plane() {
	tandem coordinator --data-dir "$work_directory/etcd" &>"$work_directory/etcd.log" &
	echo 'test-token,admin,admin,system:masters' >"$work_directory/tokens.csv"
	kube-apiserver --etcd-servers=http://127.0.0.1:2379 --bind-address=127.0.0.1 --advertise-address=127.0.0.1 \
		--endpoint-reconciler-type=none --service-cluster-ip-range=10.96.0.0/24 --token-auth-file="$work_directory/tokens.csv" \
		--tls-cert-file="$tls_directory/https.pem" --tls-private-key-file="$tls_directory/https-key.pem" \
		--service-account-issuer=test --service-account-key-file="$tls_directory/https.pem" \
		--service-account-signing-key-file="$tls_directory/https-key.pem" &>"$work_directory/apiserver.log" &
	kubectl config set-cluster test --server=https://127.0.0.1:6443 --certificate-authority="$tls_directory/ca.pem"
	kubectl config set-credentials test --token=test-token
	kubectl config set-context test --cluster=test --user=test --namespace=tandem
	kubectl config use-context test
	wait_until kubectl get --raw /readyz
	local options=(--kubeconfig="$KUBECONFIG" --leader-elect=false --secure-port=0)
	kube-scheduler "${options[@]}" &>"$work_directory/scheduler.log" &
	kube-controller-manager "${options[@]}" --flex-volume-plugin-dir="$work_directory/plugins" \
		--controllers=deployment,replicaset,statefulset,disruption,serviceaccount,persistentvolume-binder &>"$work_directory/controllers.log" &
}

# create_machine NAME RACK
create_machine() {
	kubectl create -f - <<-END
		{"apiVersion": "v1", "kind": "Node", "metadata": {"name": "$1", "labels": {"kubernetes.io/hostname": "$1", "tandem/rack": "$2"}},
		 "status": {"capacity": {"cpu": "32", "memory": "256Gi", "pods": "10"}}}
		{"apiVersion": "v1", "kind": "PersistentVolume", "metadata": {"name": "$1"},
		 "spec": {"capacity": {"storage": "20Gi"}, "accessModes": ["ReadWriteOnce"], "hostPath": {"path": "/unused"}}}
	END
	kubectl taint node "$1" node.kubernetes.io/not-ready-
}

# check_objects KIND FILTER succeeds if the jq FILTER is true of the list of objects.
check_objects() {
	kubectl get "$1" -o json | jq -e ".items | $2" >/dev/null
}

# start_pod NAME IP
start_pod() {
	local variables arguments
	mapfile -t variables < <(kubectl get configmaps -o json | jq -r '.items[].data | to_entries[] | "\(.key)=\(.value)"' | relocate_paths "$1")
	mapfile -t arguments < <(kubectl get pod "$1" -o json | jq -r --arg ip "$2" '
		{"metadata.name": .metadata.name, "status.podIP": $ip, "metadata.labels[\u0027tandem/rack\u0027]": .metadata.labels["tandem/rack"]} as $fields
		| .spec.containers[0] | (.env | map({(.name): $fields[.valueFrom.fieldRef.fieldPath]}) | add) as $variables
		| .args[] | gsub("\\$\\((?<name>\\w+)\\)"; $variables[.name])' | relocate_paths "$1")
	# The pods share one network namespace here, so a gateway cannot listen on all interfaces.
	arguments=("${arguments[@]/#--http-listen=:/--http-listen=$2:}")
	exec env "${variables[@]}" tandem "${arguments[@]}"
}

start_control_plane >/dev/null
for machine in {a,b,c}-{0,1}; do
	create_machine "$machine" "rack-${machine%-*}" >/dev/null
done
kubectl create namespace tandem
kubectl label namespace tandem pod-security.kubernetes.io/enforce=restricted
kubectl apply --validate=strict -k deploy/kubernetes
# The selectors of the runbook's rolling upgrade.
[[ "$(kubectl apply -k deploy/kubernetes -l app=tandem-config -o name)" == configmap/* ]]
[[ "$(kubectl apply -k deploy/kubernetes -l tandem/rack=rack-a -o name)" == statefulset.apps/node-rack-a ]]
wait_until check_objects pods 'map(select(.spec.nodeName)) | length == 12'
wait_until check_objects poddisruptionbudgets 'map(.status.expectedPods) == [3, 3, 6]'
check_objects statefulsets 'any(.metadata.name == "coordinator" and .spec.minReadySeconds > 30)'
check_objects pods 'all(.spec.containers[0].image == "tandem:dev")'
check_objects pods 'map(select(.metadata.labels.app == "tandem-coordinator") | .spec.nodeName[:1]) | sort == ["a", "b", "c"]'
check_objects pods 'map(select(.metadata.labels.app == "tandem-node")) | all(.metadata.labels["tandem/rack"] == "rack-" + .spec.nodeName[:1])'

mkdir "$work_directory/etc/gateway"
cp "$work_directory/etc/keys.txt" "$tls_directory"/https*.pem "$work_directory/etc/gateway"
kubectl get pods --no-headers | awk '{print "10.1.0." NR, $1, $1 ".coordinator"}' >"$work_directory/hosts"
mount --bind "$work_directory/hosts" /etc/hosts
while read -r pod_ip pod_name _; do
	ip address add "$pod_ip" dev lo
	start_pod "$pod_name" "$pod_ip" &>"$work_directory/$pod_name.log" &
done </etc/hosts
for address in 10.1.0.{1..12}:7001; do
	wait_until is_member_ready "$address"
done
check_stream "$(awk '/gateway/ {print $1; exit}' /etc/hosts):8443" coordinator-0.coordinator
