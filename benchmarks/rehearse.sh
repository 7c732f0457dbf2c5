#!/usr/bin/env bash
# Runs a layout of layout.sh on this machine, with a network namespace for each host. It needs
# root, ip and nft. Shrink the layout with FLEET_OVERRIDES; README.md has an example.
#
#   rehearse.sh LAYOUT OUTPUT_DIRECTORY
set -euo pipefail

layout=${1:?LAYOUT}
mkdir -p "${2:?OUTPUT_DIRECTORY}"
output_directory=$(realpath "$2")
script_directory=$(dirname "$0")

if (($$ != 1)); then
	go build -C "$script_directory/.." -o "$output_directory/tandem" ./cmd/tandem
	# The kernel ends every process and link of the rehearsal with the first process of these namespaces.
	exec unshare --net --pid --mount-proc --kill-child "$0" "$@"
fi

export FLEET_BINARY=$output_directory/tandem FLEET_TLS=$output_directory/tls FLEET_HOST_FORMAT=10.0.1.%d
host_count=$("$script_directory/layout.sh" "$layout" describe | awk '$2 == "hosts" { count += $1 } END { print count }')

create_hosts() {
	local index
	mount -t tmpfs tmpfs /run
	ip link add switch up type bridge
	for ((index = 0; index < host_count; index++)); do
		ip netns add "host-$index"
		ip link add "port-$index" master switch up type veth peer eth0 netns "host-$index"
		ip -n "host-$index" address add "10.0.1.$index/16" dev eth0
		ip -n "host-$index" link set eth0 up
		ip -n "host-$index" link set lo up
	done
}

# run_on_hosts ARGUMENT... fails if layout.sh fails on any host.
run_on_hosts() {
	local index pid pids=()
	for ((index = 0; index < host_count; index++)); do
		FLEET_HOST_INDEX=$index FLEET_DIRECTORY=$output_directory/hosts/$index \
			ip netns exec "host-$index" "$script_directory/layout.sh" "$layout" "$@" &
		pids+=($!)
	done
	for pid in "${pids[@]}"; do
		wait "$pid"
	done
	echo "$1 ended after $SECONDS s"
}

rm -rf "$FLEET_TLS" "$output_directory/hosts"
"$FLEET_BINARY" certs --dir "$FLEET_TLS" --hosts "$(seq -s , -f 10.0.1.%g 0 "$host_count")"
create_hosts
run_on_hosts start
run_on_hosts load
run_on_hosts measure $((EPOCHSECONDS + 10))
run_on_hosts stop
"$script_directory/layout.sh" "$layout" report "$output_directory/hosts"
