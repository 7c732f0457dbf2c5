#!/usr/bin/env bash
# Starts one host's part of a benchmark cluster in the background.
#
#   fleet.sh coordinator
#   fleet.sh nodes COUNT RACK [tandem node flags]
#   fleet.sh gateways COUNT [tandem gateway flags]
#   fleet.sh load COUNT [tandem bench flags]    one generator for each local gateway
#   fleet.sh metrics                            prints the local members' metrics
#   fleet.sh signal TIME SIGNAL MEMBERS         signals local members at a Unix time
#
# MEMBERS is a pattern such as node-0, 'node-*' or gateway-0, or "leader" for a
# coordinator that is etcd's leader a second before TIME.
#
# FLEET_COORDINATORS  comma-separated hosts of the coordinators
# FLEET_HOST          the name by which other hosts reach this one
# FLEET_DIRECTORY     receives NAME.log, NAME.pid and the generators' NAME.json
# FLEET_TLS           a copy of one directory from "tandem certs"
# FLEET_BINARY        the tandem executable (default: from PATH)
set -euo pipefail

binary=${FLEET_BINARY:-tandem}
directory=${FLEET_DIRECTORY:?}
host=${FLEET_HOST:?}
endpoints=${FLEET_COORDINATORS:?}
endpoints=${endpoints//,/:2379,}:2379
mkdir -p "$directory"

start_process() {
	local name=$1
	shift
	"$binary" "$@" >>"$directory/$name.log" 2>&1 &
	echo $! >"$directory/$name.pid"
}

# start_member KIND INDEX PORT [flags] serves members on PORT and the admin
# endpoints on PORT + 500. It leaves a member that is running alone.
start_member() {
	local kind=$1 name=$host-$1-$2 port=$3
	shift 3
	if ! curl -sfo /dev/null "http://127.0.0.1:$((port + 500))/healthz"; then
		echo "$((port + 500))" >"$directory/$name.port"
		start_process "$name" "$kind" --name "$name" --listen "0.0.0.0:$port" --advertise "$host" \
			--admin-listen "127.0.0.1:$((port + 500))" --tls-dir "${FLEET_TLS:?}" "$@"
	fi
}

sleep_until() {
	sleep "$(awk -v end="$1" -v now="$EPOCHREALTIME" 'BEGIN { printf "%.3f", (end > now ? end - now : 0) }')"
}

case ${1:-} in
signal)
	pattern=$4
	if [[ $pattern == leader ]]; then
		pattern=coordinator-0
		sleep_until $(($2 - 1))
		[[ $(curl -s http://127.0.0.1:2879/metrics) == *$'\netcd_server_is_leader 1'* ]] || exit 0
	fi
	# shellcheck disable=SC2086 # pattern is a glob
	mapfile -t pids < <(cat "$directory/$host"-$pattern.pid)
	sleep_until "$2"
	kill -s "$3" "${pids[@]}"
	echo "$EPOCHREALTIME $3 $host-$pattern"
	;;
coordinator)
	start_member coordinator 0 2379 --peer-listen 0.0.0.0:2380 --peer-advertise "$host" --data-dir "$directory/etcd" \
		--initial-cluster "$(sed -E 's/[^,]+/&-coordinator-0=&:2380/g' <<<"$FLEET_COORDINATORS")" "${@:2}"
	;;
nodes)
	for ((index = 0; index < $2; index++)); do
		start_member node $index $((7000 + index)) --etcd-endpoints "$endpoints" --rack "$3" "${@:4}"
	done
	;;
gateways)
	for ((index = 0; index < $2; index++)); do
		start_member gateway $index $((9000 + index)) --etcd-endpoints "$endpoints" --http-listen "127.0.0.1:$((8080 + index))" "${@:3}"
	done
	;;
load)
	for ((index = 0; index < $2; index++)); do
		start_process "$host-load-$index" bench --gateways "http://127.0.0.1:$((8080 + index))" \
			--output "$directory/$host-load-$index.json" "${@:3}"
	done
	;;
metrics)
	for file in "$directory"/*.port; do
		{ curl -sm 2 "http://127.0.0.1:$(<"$file")/metrics" || true; } | sed -nE "s/^(tandem|process)_/$(basename "$file" .port) &/p"
	done
	;;
*)
	sed -n '2,/^set/s/^# \{0,1\}//p' "$0" >&2
	exit 2
	;;
esac
