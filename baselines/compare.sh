#!/usr/bin/env bash
# Runs Tandem and the baselines alternately, each on a fresh cluster, under one load.
#
#   baselines/compare.sh [FLAGS OF tandem bench]
#
#   SYSTEMS           any of: tandem valkey valkey-huge-pages replay, or a tandem binary
#   ROUNDS            runs of each system
#   CLUSTER_FLAGS     flags for every system's cluster
#   EXTRA_FLAGS       further flags for Tandem's clusters only
#   OUTPUT_DIRECTORY  receives the binaries, reports and logs
set -euo pipefail

read -ra systems <<<"${SYSTEMS:-tandem valkey valkey-huge-pages replay}"
read -ra cluster_flags <<<"${CLUSTER_FLAGS:---nodes 4}"
read -ra tandem_flags <<<"${cluster_flags[*]} --port 0 ${EXTRA_FLAGS:-}"
mkdir -p "${OUTPUT_DIRECTORY:=$(mktemp -d)}"
output_directory=$(realpath "$OUTPUT_DIRECTORY")
go build -C "$(dirname "$0")/.." -o "$output_directory/tandem" ./cmd/tandem
go build -C "$(dirname "$0")" -o "$output_directory/baselines" .

launcher_pid=
trap '[[ -z $launcher_pid ]] || kill "$launcher_pid" 2>/dev/null' EXIT

run_system() {
	local system=$1 directory=$2
	shift 2
	case $system in
	valkey | replay) launcher=("$output_directory/baselines" "$system" "${cluster_flags[@]}") ;;
	valkey-huge-pages)
		launcher=(env JE_MALLOC_CONF=thp:always MALLOC_CONF=thp:always "$output_directory/baselines" valkey "${cluster_flags[@]}")
		;;
	tandem) launcher=("$output_directory/tandem" cluster "${tandem_flags[@]}") ;;
	*) launcher=("$system" cluster "${tandem_flags[@]}") ;;
	esac
	"${launcher[@]}" --dir "$directory" >/dev/null &
	launcher_pid=$!
	until [[ -f $directory/cluster.json ]]; do
		kill -0 "$launcher_pid" 2>/dev/null
		sleep 0.1
	done
	"$output_directory/tandem" bench --dir "$directory" --streams 520 --duration 20s \
		--output "$directory/report.json" "$@" >"$directory/report.txt" 2>&1 || status=1
	kill "$launcher_pid"
	wait "$launcher_pid"
	launcher_pid=
	grep -E '^(Longest pause|CPU per token|Streams per core|PASS|FAIL|Error|ms, median|[a-z-]+ x[0-9])' "$directory/report.txt"
}

status=0
for round in $(seq "${ROUNDS:-3}"); do
	for index in "${!systems[@]}"; do
		system=${systems[index]}
		printf '\n== %s, round %d\n' "$system" "$round"
		run_system "$system" "$output_directory/round-$round-$index-$(basename "$system")" --seed "$round" "$@"
	done
done
printf '\nThe reports are in %s\n' "$output_directory"
exit "$status"
