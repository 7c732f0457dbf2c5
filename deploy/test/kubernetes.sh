#!/usr/bin/env bash
# Applies the manifests to a real control plane whose twelve machines have no kubelet,
# and runs the command lines of the scheduled pods as plain processes.
source deploy/test/common.sh

readonly source_directory=$PWD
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

# relocate_paths NAME rewrites the installed paths on standard input for member NAME.
relocate_paths() {
	sed "s|/usr/local/bin/||; s|/etc/tandem|$work_directory/etc|g; s|/var/lib/tandem|$work_directory/data-$1|g"
}

# start_pod NAME IP
start_pod() {
	local variables arguments
	mapfile -t variables < <(kubectl get configmaps -o json | jq -r '.items[].data | to_entries[] | "\(.key)=\(.value)"' | relocate_paths "$1")
	# Like a kubelet, this expands each $(NAME) from the variables before it.
	mapfile -t arguments < <(kubectl get pod "$1" -o json | jq -r --arg ip "$2" '
		def expand($variables): gsub("\\$\\((?<name>\\w+)\\)"; $variables[.name]);
		((.metadata.labels | with_entries(.key |= "metadata.labels[\u0027\(.)\u0027]")) + {"metadata.name": .metadata.name, "status.podIP": $ip}) as $fields
		| .spec.containers[0]
		| (reduce .env[] as $entry ({}; . as $earlier | .[$entry.name] = ($entry.value // $fields[$entry.valueFrom.fieldRef.fieldPath] | expand($earlier)))) as $variables
		| ($variables | to_entries[] | "\(.key)=\(.value)"), "tandem", (.args[] | expand($variables))' | relocate_paths "$1")
	# The pods share one network namespace here, so a gateway cannot listen on all interfaces.
	arguments=("${arguments[@]/#--http-listen=:/--http-listen=$2:}")
	exec env "${variables[@]}" "${arguments[@]}"
}

# list_upgraded_workloads runs the manual's rolling upgrade, and prints each workload that it changes.
list_upgraded_workloads() {
	sed -i 's/newTag: dev/newTag: next/' deploy/kubernetes/kustomization.yaml
	# Without a kubelet, no rollout ends.
	sed -n '/^kubectl apply .*app=tandem-config/,/^```/{/^```/d; s/rollout status/& --watch=false/; p}' "$source_directory/docs/maintenance.md" |
		bash -eu | sed -En 's,^(statefulset|deployment).apps/(.*) configured,\2,p' | awk '!is_listed[$0]++'
}

start_control_plane >/dev/null
for machine in {a,b,c}-{0..3}; do
	create_machine "$machine" "rack-${machine%-*}" >/dev/null
done
kubectl label node {a,b,c}-2 tandem/coordinators=true
kubectl create namespace tandem
kubectl label namespace tandem pod-security.kubernetes.io/enforce=restricted
cp --parents -r deploy/kubernetes "$work_directory"
cd "$work_directory"
sed -i 's/# - /- /' deploy/kubernetes/gateway.yaml
kubectl apply --validate=strict -k deploy/kubernetes
wait_until check_objects pods 'map(select(.spec.nodeName)) | length == 12'

sed -i 's/# - /- /' deploy/kubernetes/kustomization.yaml
kubectl apply --validate=strict -k deploy/kubernetes
wait_until check_objects pods 'map(select(.spec.nodeName)) | length == 21'
wait_until check_objects poddisruptionbudgets 'map(.status.expectedPods) == [3, 3, 3, 12]'
check_objects statefulsets 'any(.metadata.name == "coordinator" and .spec.minReadySeconds > 30)'
check_objects pods 'all(.spec.containers[0].image == "tandem:dev")'
# Each index has one labelled machine, on a rack of its own.
check_objects pods 'map(select(.metadata.labels.app == "tandem-coordinator") | [.spec.nodeName, .metadata.name[-1:]])
	| unique | map(first) == ["a-2", "b-2", "c-2"] and (map(last) | sort) == ["0", "1", "2"]'
check_objects pods 'map(select(.metadata.labels.app == "tandem-node"))
	| all(.metadata.labels["tandem/rack"] == "rack-" + .spec.nodeName[:1]) and (unique_by(.spec.nodeName) | length) == 12'

mkdir "$work_directory/etc/gateway"
cp "$work_directory/etc/keys.txt" "$tls_directory"/https*.pem "$work_directory/etc/gateway"
kubectl get pods --no-headers | awk '{print "10.1.0." NR, $1, $1 ".coordinator"}' >"$work_directory/hosts"
mount --bind "$work_directory/hosts" /etc/hosts
while read -r pod_ip pod_name _; do
	ip address add "$pod_ip" dev lo
	start_pod "$pod_name" "$pod_ip" &>"$work_directory/$pod_name.log" &
done </etc/hosts
for address in 10.1.0.{1..21}:7001; do
	wait_until is_member_ready "$address"
done
export TANDEM_ETCD_ENDPOINTS=coordinator-0.coordinator,coordinator-1.coordinator,coordinator-2.coordinator TANDEM_TLS_DIR=$tls_directory
eval "$(sed -n 's/^kubectl .* -- \(tandem cell add\)/\1/p' "$source_directory/docs/deploying.md")"
wait_until has_ready_nodes cell-1 6
check_stream "$(awk '/gateway/ {print $1; exit}' /etc/hosts):8443" coordinator-0.coordinator

diff <(list_upgraded_workloads) <(printf '%s\n' coordinator{,-cell-1} node-rack-{a,b,c}{,-cell-1} gateway)
