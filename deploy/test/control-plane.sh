# Functions that run a Kubernetes control plane, and replace the kubelet that it lacks. Source common.sh first.
export KUBECONFIG=$work_directory/kubeconfig KUBECACHEDIR=$work_directory/cache HELM_{CACHE,CONFIG,DATA}_HOME=$work_directory/helm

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
		--controllers=deployment,replicaset,statefulset,disruption,serviceaccount,persistentvolume-binder,garbagecollector --kube-api-qps=200 &>"$work_directory/controllers.log" &
}

# create_machine NAME RACK
create_machine() {
	kubectl create -f - <<-END
		{"apiVersion": "v1", "kind": "Node", "metadata": {"name": "$1", "labels": {"kubernetes.io/hostname": "$1", "tandem/rack": "$2"}},
		 "status": {"capacity": {"cpu": "32", "memory": "256Gi", "pods": "10", "nvidia.com/gpu": "1"}}}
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
	sed "s|/etc/tandem|$work_directory/etc|g; s|/var/lib/tandem|$work_directory/data-$1|g; s|/mnt/store|$work_directory/store|"
}

# print_pod_command NAME IP prints the pod's variables, "tandem" and its arguments, one on each line.
print_pod_command() {
	# Like a kubelet, this expands each $(NAME) from the variables before it, and $$ to $.
	kubectl get pod "$1" -o json | jq -r --arg ip "$2" '
		def expand($variables): gsub("\\$(?<reference>\\$|\\(\\w+\\))"; if .reference == "$" then "$" else $variables[.reference[1:-1]] end);
		((.metadata.labels | with_entries(.key |= "metadata.labels[\u0027\(.)\u0027]")) + {"metadata.name": .metadata.name, "status.podIP": $ip}) as $fields
		| .spec.containers[0]
		| (reduce .env[] as $entry ({}; . as $earlier | .[$entry.name] = ($entry.value // $fields[$entry.valueFrom.fieldRef.fieldPath] | expand($earlier)))) as $variables
		| ($variables | to_entries[] | "\(.key)=\(.value)"), "tandem", (.args[] | expand($variables))'
}

# start_pod NAME IP
start_pod() {
	local arguments
	mapfile -t arguments < <(print_pod_command "$@" | relocate_paths "$1")
	ip address add "$2" dev lo
	# The pods share one network namespace here, so a gateway cannot listen on all interfaces.
	env "${arguments[@]/#--http-listen=:/--http-listen=$2:}" &>"$work_directory/$1.log" &
}

# get_probe_url NAME IP PROBE
get_probe_url() {
	kubectl get pod "$1" -o json | jq -r --arg ip "$2" --arg probe "$3" '.spec.containers[0] | .[$probe].httpGet as $request
		| "\($request.scheme)://\($ip):\((.ports[] | select(.name == $request.port).containerPort) // $request.port)\($request.path)"'
}

# request_probe URL verifies no certificate, like a kubelet.
request_probe() {
	curl -fsS --insecure --max-time 10 --noproxy '*' "$1"
}
