#!/usr/bin/env bash
# Runs two cells on loopback under constant load and faults, and reports pauses and memory.
# It needs Linux and about two cores.
#
#   soak.sh OUTPUT_DIRECTORY [MINUTES]    (default: 90)
#
# FLEET_BINARY  the tandem executable (default: from PATH)
# FLEET_SUBNET  the first three bytes of the members' addresses (default: 127.77.0)
#
# Hosts 0 to 2 have a coordinator and a node of each cell, host 3 a node of each cell, and host 4
# two gateways. Only host 3's nodes and host 2's coordinators are restarted, so the other members
# show any growth.
set -euo pipefail

mkdir -p "${1:?OUTPUT_DIRECTORY}"
output_directory=$(realpath "$1")
duration_seconds=$((${2:-90} * 60))
fleet=$(dirname "$0")/fleet.sh
subnet=${FLEET_SUBNET:-127.77.0}
fault_interval=30
sample_interval=30
engine_flags=(--block-size 256 --instant-prompts)
export FLEET_CELLS=2 FLEET_COORDINATORS=$subnet.0,$subnet.1,$subnet.2 FLEET_TLS=$output_directory/tls

faults=(
	"kill:$subnet.3-node-0:crash"
	"pause:$subnet.3-node-1:freeze"
	"drain:rack-3:rack-drain"
	"kill:rack-3,$subnet.2-coordinator-0,$subnet.2-coordinator-1:rack-coordinator"
	"pause:rack-3,leader:frozen-rack-leader"
	"pause:$subnet.1-coordinator-1,$subnet.2-coordinator-1:quorum"
)

# run_on_hosts "INDEX..." ARGUMENT... runs fleet.sh for each of the hosts.
run_on_hosts() {
	local index
	for index in $1; do
		FLEET_HOST=$subnet.$index FLEET_DIRECTORY=$output_directory/hosts/$index "$fleet" "${@:2}"
	done
}

list_faults() {
	local offset
	for ((offset = fault_interval; offset + fault_interval <= duration_seconds; offset += fault_interval)); do
		echo "$offset:${faults[(offset / fault_interval - 1) % ${#faults[@]}]}"
	done
}

# sample_memory SECONDS prints a line for each member and metric, after a garbage collection.
sample_memory() {
	local file
	for file in "$output_directory"/hosts/*/*.admin; do
		{ curl -sm 2 -o /dev/null "$(<"$file")/debug/pprof/heap?gc=1" --next -sm 2 "$(<"$file")/metrics" || true; } |
			sed -nE "s/^(process_resident_memory_bytes|go_memstats_heap_alloc_bytes|go_goroutines) /$1 $(basename "$file" .admin) &/p"
	done
}

# summarize_memory prints the mean of each metric and member in each sixth of the run.
summarize_memory() {
	awk -v duration="$duration_seconds" '
		{ key = $3 " " $2; period = int(6 * $1 / duration); keys[key]; sums[key, period] += ($3 ~ /bytes/ ? $4 / 1e6 : $4); counts[key, period]++ }
		END {
			for (key in keys) {
				printf "%-60s", key
				for (period = 0; period < 6; period++) printf " %7.1f", counts[key, period] ? sums[key, period] / counts[key, period] : 0
				print ""
			}
		}' "$output_directory/memory.txt" | sort
}

all_hosts="0 1 2 3 4"
rm -rf "$FLEET_TLS" "$output_directory"/{hosts,memory.txt}
trap 'run_on_hosts "$all_hosts" stop' EXIT
"${FLEET_BINARY:-tandem}" certs --dir "$FLEET_TLS" --hosts "$(seq -s , -f "$subnet.%g" 0 4)"
run_on_hosts "0 1 2" coordinator
run_on_hosts "0 1 2" ready
run_on_hosts 0 add-cells
for index in 0 1 2 3; do
	run_on_hosts $index nodes 2 "rack-$index" "${engine_flags[@]}" --memory 512MiB --idle-timeout 1m --cache-timeout 30s
done
run_on_hosts 4 gateways 2
run_on_hosts "$all_hosts" ready
run_on_hosts "$all_hosts" load "${engine_flags[@]}" --streams 24 --api session,chat,responses,responses-stored \
	--system-tokens 1000 --prompt-tokens 4000 --max-tokens 120 --input-tokens 200 --turns 3
run_on_hosts 4 wait-ramp

start_time=$((EPOCHSECONDS + 10))
FLEET_FAULTS=$(list_faults) run_on_hosts "0 1 2 3" measure $start_time "$duration_seconds"
run_on_hosts 4 measure $start_time "$duration_seconds"
# The samples fall between a fault's end and the next fault.
for ((offset = sample_interval - 5; offset < duration_seconds; offset += sample_interval)); do
	sleep $((start_time + offset > EPOCHSECONDS ? start_time + offset - EPOCHSECONDS : 0))
	sample_memory $offset >>"$output_directory/memory.txt"
done
run_on_hosts "$all_hosts" wait-reports

echo "Mean in each sixth of the run, in MB or goroutines:"
summarize_memory
"$fleet" report "$output_directory/hosts" --output "$output_directory/report.json" --plot "$output_directory/gaps.svg"
