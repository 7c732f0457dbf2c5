#!/usr/bin/env bash
# Runs a whole benchmark on many machines. Every host runs the same commands, and takes its role
# from its index: first the coordinators, then the hosts of gateways, then those of nodes.
#
#   layout.sh LAYOUT describe          prints the hosts that the layout needs, and its faults
#   layout.sh LAYOUT start             starts the members, and waits until they are ready
#   layout.sh LAYOUT load              starts the load, and waits until all streams flow
#   layout.sh LAYOUT measure START     injects the faults, after a baseline from the Unix time START,
#                                      and waits until all sessions are verified and deleted
#   layout.sh LAYOUT report DIRECTORY  merges the hosts' reports, and compares them with the goals
#   layout.sh LAYOUT COMMAND           runs any other command of fleet.sh, such as progress or stop
#
# LAYOUT names a file in layouts/. Set FLEET_TLS and FLEET_DIRECTORY as for fleet.sh, and:
#
# FLEET_HOST_INDEX     this host's index, from 0
# FLEET_HOST_FORMAT    the printf format that turns an index into a host's name, such as bench-%d
# FLEET_OVERRIDES      assignments that replace the layout's, such as "token_rate=10 idle_per_node=0"
# FLEET_NODE_FLAGS     further flags of the nodes
# FLEET_GATEWAY_FLAGS  further flags of the gateways
# FLEET_BENCH_FLAGS    further flags of the generators
set -euo pipefail

script_directory=$(dirname "$0")
fleet=$script_directory/fleet.sh

print_usage() {
	sed -n '2,/^set/s/^# \{0,1\}//p' "$0" >&2
	exit 2
}

# format_host INDEX
format_host() {
	# shellcheck disable=SC2059
	printf "${FLEET_HOST_FORMAT:-host-%d}" "$1"
}

# find_first_node INDEX prints the number of the first node on a host. INDEX counts only the hosts of nodes.
find_first_node() {
	echo $((($1 * node_count + node_host_count - 1) / node_host_count))
}

# format_node NUMBER prints a node's name. It is in the cell NUMBER modulo cell_count.
format_node() {
	local number=$(($1 % node_count))
	local index=$((number * node_host_count / node_count))
	echo "$(format_host $((coordinator_host_count + gateway_host_count + index)))-node-$((number - $(find_first_node $index)))"
}

# divide_load COUNT prints a generator's share of COUNT for each node.
divide_load() {
	echo $((($1 * node_count + generator_count - 1) / generator_count))
}

# describe_fault NAME INDEX prints the entries of FLEET_FAULTS for the fault that starts at $offset.
# Each INDEX has other victims.
describe_fault() {
	local number node rack=rack-$(($2 % rack_count))
	number=$(find_first_node "$2")
	node=$(format_node "$number")
	case $1 in
	crash) echo "$offset:kill:$node:$1" ;;
	freeze) echo "$offset:pause:$node:$1" ;;
	drain) echo "$offset:drain:$node:$1" ;;
	cutoff) echo "$offset:cutoff:${node%-node-*}:$1" ;;
	rack) echo "$offset:kill:$rack:$1" ;;
	frozen-rack) echo "$offset:pause:$rack:$1" ;;
	rack-cutoff) echo "$offset:cutoff:$rack:$1" ;;
	rack-drain) echo "$offset:drain:$rack:$1" ;;
	rack-leader) echo "$offset:kill:$rack,leader:$1" ;;
	frozen-rack-leader) echo "$offset:pause:$rack,leader:$1" ;;
	# The second victim is in the same cell, on another host.
	second-crash) echo "$offset:kill:$node:first-crash $((offset + 2)):kill:$(format_node $((number + cell_count * $(find_first_node 1)))):$1" ;;
	quorum) echo "$offset:kill:$(format_host 0)-coordinator-0,$(format_host 1)-coordinator-0:$1" ;;
	*)
		echo "the fault $1 is unknown" >&2
		return 2
		;;
	esac
}

# load_layout NAME
load_layout() {
	local assignment name index=0
	# shellcheck source=/dev/null
	source "$script_directory/layouts/defaults" && source "$script_directory/layouts/$1"
	for assignment in ${FLEET_OVERRIDES:-}; do
		declare -p "${assignment%%=*}" >/dev/null
		declare -g "$assignment"
	done
	generator_count=$((gateway_host_count * gateways_per_host))
	if $has_chat; then
		export FLEET_GATEWAY_URLS=''
		for ((index = 0; index < generator_count; index++)); do
			FLEET_GATEWAY_URLS+=${FLEET_GATEWAY_URLS:+,}http://$(format_host $((coordinator_host_count + index / gateways_per_host))):$((8080 + index % gateways_per_host))
		done
		bench_flags+=' --api session,chat'
		index=0
	fi
	export FLEET_CELLS=$cell_count FLEET_DOWNTIME=$downtime FLEET_FAULTS='' FLEET_COORDINATORS=''
	# The baseline is as long as a fault's window can be.
	offset=$fault_interval
	for name in ${faults//,/ }; do
		FLEET_FAULTS+="$(describe_fault "$name" $index) "
		index=$((index + 1))
		offset=$((offset + fault_interval))
	done
	measurement_seconds=$((offset + extra_seconds))
	for ((index = 0; index < coordinator_host_count; index++)); do
		FLEET_COORDINATORS+=${FLEET_COORDINATORS:+,}$(format_host $index)
	done
}

describe_layout() {
	echo "$coordinator_host_count hosts of $coordinator_cores cores for coordinators"
	echo "$gateway_host_count hosts of $gateway_cores cores for $generator_count gateways and generators"
	echo "$node_host_count hosts of $node_cores cores for $node_count nodes in $rack_count racks and $cell_count cells"
	echo "$((coordinator_host_count * coordinator_cores + gateway_host_count * gateway_cores + node_host_count * node_cores)) cores in all"
	echo "$((node_count * streams_per_node)) streams of $workload at $token_rate tokens/s, and $((node_count * idle_per_node)) idle sessions"
	echo "$measurement_seconds s with the faults $FLEET_FAULTS"
}

# shellcheck disable=SC2086
start_members() {
	local gateway_index=$((FLEET_HOST_INDEX - coordinator_host_count))
	local first_node node_index=$((gateway_index - gateway_host_count))
	if ((node_index >= 0)); then
		first_node=$(find_first_node $node_index)
		FLEET_FIRST_CELL=$first_node "$fleet" nodes $(($(find_first_node $((node_index + 1))) - first_node)) "rack-$((node_index % rack_count))" \
			--block-size "$block_size" --token-rate "$token_rate" --memory "$node_memory" $engine_flags $node_flags ${FLEET_NODE_FLAGS:-}
	elif ((gateway_index >= 0)); then
		FLEET_FIRST_CELL=$((gateway_index * gateways_per_host)) "$fleet" gateways "$gateways_per_host" ${FLEET_GATEWAY_FLAGS:-}
	else
		"$fleet" coordinator
	fi
	# The other cells' coordinators may start later than this host's.
	until ((FLEET_HOST_INDEX > 0 || cell_count == 1)) || "$fleet" add-cells; do
		((SECONDS < 120))
		sleep 1
	done
	"$fleet" ready
}

# shellcheck disable=SC2086
start_load() {
	"$fleet" load --workload "$workload" --block-size "$block_size" --token-rate "$token_rate" $engine_flags \
		--streams "$(divide_load "$streams_per_node")" --idle-sessions "$(divide_load "$idle_per_node")" \
		--max-pause 3s --start-rate "$(awk "BEGIN { print $start_rate / $generator_count }")" $bench_flags ${FLEET_BENCH_FLAGS:-}
	"$fleet" wait-ramp
	"$fleet" progress
}

# compare_goals repeats a merged report, and adds a line for each goal.
compare_goals() {
	awk -v workload="$workload" -v pause_goals="$added_pause_goals" -v copies_goal="$turn_copies_goal" -v longest_goal="$longest_pause_goal" '
		function compare_goal(name, actual, goal) {
			results = results sprintf("%-4s %-52s %6d, at most %d\n", (actual <= goal ? "met" : "MISS"), name, actual, goal)
		}
		function parse_worst(spread) { return substr(spread, index(spread, "/") + 1) + 0 }
		BEGIN { for (count = split(pause_goals, parts, /[ =]/); count > 0; count -= 2) goals[parts[count - 1]] = parts[count] }
		{ print }
		/^Longest pause/ {
			compare_goal("longest pause, ms", $3, longest_goal)
			compare_goal("longest pause in the ramp and the cleanup, ms", $5, longest_goal)
		}
		/^Failovers from healthy nodes/ { compare_goal("failovers from healthy nodes without a stall", $14, 0) }
		/^Ramp.s first token/ { compare_goal("first token in the ramp at p99, ms", $7 + 0, 1000) }
		workload == "agent" && /^Later turn.s first token/ { compare_goal("first token beyond prefill at p99, ms", parse_worst($10), 100) }
		workload == "agent" && /^Mean of [0-9]+ turns/ { compare_goal("prefill, in thousandths of the minimum", 1000 * $8, 1050) }
		/^Registrations lost/ { compare_goal("registrations lost by healthy members", $NF, 0) }
		$2 ~ /^x[0-9]+$/ && $1 in goals {
			compare_goal($1 ": added pause, ms", parse_worst($5), goals[$1])
			compare_goal($1 ": two copies of running turns, ms", parse_worst($7), copies_goal)
		}
		END { printf "\n%s", results }'
}

(($# >= 2)) || print_usage
load_layout "$1"
if [[ $2 != describe && $2 != report ]]; then
	FLEET_HOST=$(format_host "${FLEET_HOST_INDEX:?}")
	export FLEET_HOST
fi
case $2 in
describe) describe_layout ;;
start) start_members ;;
load) start_load ;;
measure)
	"$fleet" measure "${3:?START}" "$measurement_seconds"
	"$fleet" wait-reports
	;;
report) "$fleet" report "${@:3}" | compare_goals ;;
*) "$fleet" "${@:2}" ;;
esac
