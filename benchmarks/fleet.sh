#!/usr/bin/env bash
# Runs one host's part of a benchmark on many machines. layout.sh has whole runs.
#
#   fleet.sh coordinator                     these three start members in the background
#   fleet.sh nodes COUNT RACK [node flags]
#   fleet.sh gateways COUNT [gateway flags]
#   fleet.sh add-cells                       on one host: joins the cells into one cluster
#   fleet.sh ready                           waits until the local members are ready
#   fleet.sh load [bench flags]              on every host: starts a watcher, and a generator for
#                                            each local gateway
#   fleet.sh wait-ramp                       waits until the local generators' streams all flow
#   fleet.sh measure START SECONDS           on every host, in the background: measures from the
#                                            Unix time START, and injects FLEET_FAULTS
#   fleet.sh wait-reports                    waits until the sessions are verified and deleted
#   fleet.sh interrupt                       makes the generators and the watcher report at once
#   fleet.sh progress                        prints each generator's latest line
#   fleet.sh metrics                         prints the local members' metrics
#   fleet.sh stop                            kills the local processes, and deletes etcd's data
#   fleet.sh report DIRECTORY [merge flags]  merges all hosts' FLEET_REPORTS, copied to DIRECTORY
#
# FLEET_HOST          the name or address by which other hosts reach this one
# FLEET_COORDINATORS  comma-separated hosts of the coordinators. The cells take three each, in turn.
# FLEET_CELLS         the number of cells (default: 1)
# FLEET_FIRST_CELL    the cell of the first local node or gateway; the others follow in turn
# FLEET_GATEWAY_URLS  all hosts' gateways, comma-separated. They then listen on every address, with
#                     an API key that is derived from FLEET_TLS, and each conversation starts
#                     through a random one. Its stream still uses the local gateway.
# FLEET_TLS           a copy of one directory from "tandem certs"
# FLEET_DIRECTORY     receives logs, process IDs and etcd's data
# FLEET_REPORTS       receives the results (default: FLEET_DIRECTORY)
# FLEET_BINARY        the tandem executable (default: from PATH)
# FLEET_MEMBER_BINARY the members' executable, if it is another one
# FLEET_FAULTS        space-separated OFFSET:ACTION:TARGETS[:LABEL]. OFFSET counts seconds from
#                     START. ACTION is kill, pause, drain, cutoff, or external for a fault that
#                     you inject yourself. TARGETS is a comma-separated list of members
#                     (HOST-node-0, HOST-coordinator-CELL), hosts, racks, and "leader" for the host
#                     of the first cell's etcd leader. cutoff needs
#                     root and nft, and drops all members' packets to and from the target's host.
# FLEET_DOWNTIME      seconds after which a victim is restarted or continued (default: 8)
set -euo pipefail
shopt -s nullglob

binary=${FLEET_BINARY:-tandem}

load_settings() {
	directory=${FLEET_DIRECTORY:?}
	report_directory=${FLEET_REPORTS:-$directory}
	host=${FLEET_HOST:?}
	IFS=, read -ra coordinator_hosts <<<"${FLEET_COORDINATORS:?}"
	cell_count=${FLEET_CELLS:-1}
	member_address=0.0.0.0
	local_address=127.0.0.1
	# In a rehearsal, each host is a loopback address of one machine.
	if [[ $host == 127.* ]]; then
		member_address=$host
		local_address=$host
	fi
	mkdir -p "$directory" "$report_directory"
}

derive_api_key() {
	sha256sum "${FLEET_TLS:?}/member-key.pem" | cut -d ' ' -f 1
}

# select_cell INDEX sets cell, cell_hosts, cell_port, cell_endpoints and cell_flags.
select_cell() {
	cell=$(($1 % cell_count))
	cell_hosts=("${coordinator_hosts[@]:3*cell % ${#coordinator_hosts[@]}:3}")
	cell_port=$((2379 + 2 * cell))
	cell_endpoints=$(IFS=, && echo "${cell_hosts[*]/%/:$cell_port}")
	cell_flags=()
	if ((cell > 0)); then
		cell_flags=(--cell "$cell")
	fi
}

list_members() {
	local file
	for file in "$directory"/*.admin; do
		basename "$file" .admin
	done
}

is_running() {
	[[ -f $directory/$1.pid && $(ps -ww -o args= -p "$(<"$directory/$1.pid")") == *" --name $1 "* ]]
}

# start_member NAME runs the member's saved command, unless it is running.
start_member() {
	local command
	if ! is_running "$1"; then
		mapfile -t command <"$directory/$1.command"
		"${command[@]}" >>"$directory/$1.log" 2>&1 &
		echo $! >"$directory/$1.pid"
	fi
}

# add_member KIND INDEX PORT [flags] serves members on PORT and the admin endpoints on PORT + 500.
add_member() {
	local name=$host-$1-$2 admin_address=$local_address:$(($3 + 500))
	echo "http://$admin_address" >"$directory/$name.admin"
	printf '%s\n' "${FLEET_MEMBER_BINARY:-$binary}" "$1" --name "$name" --listen "$member_address:$3" --advertise "$host" \
		--admin-listen "$admin_address" --tls-dir "${FLEET_TLS:?}" "${@:4}" >"$directory/$name.command"
	: >"$directory/$name.log"
	start_member "$name"
}

sleep_until() {
	sleep "$(awk -v end="$1" -v now="$EPOCHREALTIME" 'BEGIN { printf "%.3f", (end > now ? end - now : 0) }')"
}

# is_target NAME TARGETS
is_target() {
	local name=$1 targets=,$2,
	if [[ $targets == *,"$name",* || $targets == *,"$host",* ]]; then
		return 0
	elif [[ -f $directory/$name.rack ]]; then
		[[ $targets == *,"$(<"$directory/$name.rack")",* ]]
	else
		[[ $targets == *,leader,* && $name == *-coordinator-* && $(curl -sm 1 "http://$local_address:2879/metrics") == *$'\netcd_server_is_leader 1'* ]]
	fi
}

# drop_packets TABLE silently drops the TCP packets between this host's members and other hosts'.
# It also hides the nodes' metrics, in which their former sessions would count as repairing.
drop_packets() {
	local ports='{ 2379-2878, 7000-7499, 9000-9499 }'
	local rules="tcp sport $ports drop; tcp dport $ports drop;"
	nft "table inet $1 {
		chain input { type filter hook input priority 0; tcp dport 7500-7999 drop; iif lo accept; $rules }
		chain output { type filter hook output priority 0; oif lo accept; $rules }
	}"
}

# inject_fault TIME ACTION LABEL NAME hits a member at TIME and restores it later.
inject_fault() {
	local time=$1 action=$2 signal=${signals[$2]} label=$3 name=$4 pid
	pid=$(<"$directory/$name.pid")
	sleep_until "$time"
	if [[ $action == cutoff ]]; then
		drop_packets "fleet_$pid"
	fi
	kill -s "$signal" "$pid"
	echo "$EPOCHREALTIME $label $name" >>"$report_directory/$host.faults"
	if [[ $signal == TERM ]]; then
		while is_running "$name"; do sleep 0.1; done
		echo "$name exited $((${EPOCHREALTIME/./} / 1000 - time * 1000)) ms after its drain began" >>"$report_directory/$host.exits"
	fi
	sleep_until $((time + ${FLEET_DOWNTIME:-8}))
	if [[ $action == cutoff ]]; then
		nft delete table inet "fleet_$pid"
	elif [[ $signal == STOP ]]; then
		kill -s CONT "$pid"
	else
		start_member "$name"
	fi
	echo "$EPOCHREALTIME return $name" >>"$report_directory/$host.faults"
}

declare -A signals=([kill]=KILL [pause]=STOP [drain]=TERM [cutoff]=0 [external]=0)

validate_faults() {
	local fault
	for fault in ${FLEET_FAULTS:-}; do
		if ! [[ $fault =~ ^[1-9][0-9]*:(kill|pause|drain|cutoff|external):[^:]+(:[^:]+)?$ ]]; then
			echo "$fault in FLEET_FAULTS must have the form OFFSET:kill|pause|drain|cutoff|external:TARGETS[:LABEL]" >&2
			exit 2
		elif [[ $fault == *:cutoff:* ]] && { [[ $host == 127.* ]] || ! nft list tables >/dev/null; }; then
			echo "$fault in FLEET_FAULTS needs root, nft and a FLEET_HOST that is not on loopback" >&2
			exit 2
		fi
	done
}

# schedule_fault START FAULT selects the local victims two seconds before the fault.
schedule_fault() {
	local offset action targets label name
	IFS=: read -r offset action targets label <<<"$2"
	sleep_until $(($1 + offset - 2))
	for name in $(list_members); do
		if is_target "$name" "$targets" && is_running "$name"; then
			inject_fault $(($1 + offset)) "$action" "${label:-$action}" "$name" &
		fi
	done
}

# record_report NAME [bench arguments] leaves NAME.pending until the report is complete.
record_report() {
	local path=$report_directory/$1
	"$binary" bench "${@:2}" --on-signal --output "$path.json" >"$directory/$1.log" 2>&1 &
	echo $! >"$directory/$1.bench"
	wait $! || tail -n 20 "$directory/$1.log" >"$path.pending"
	if [[ $2 == watch ]]; then
		save_warnings
	fi
	gzip -f "$path.json" && rm "$path.pending"
	rm "$directory/$1.bench"
}

# save_warnings keeps each expired registration, and the first 20 lines of every other message.
save_warnings() {
	awk -F '"msg":"' '/"level":"(WARN|ERROR)"/ { split($2, parts, "\""); if (++counts[parts[1]] <= 20 || /registration ended/) print }' \
		/dev/null "$directory/$host"-{coordinator,node,gateway}-*.log >"$report_directory/$host.warnings"
}

# start_recorder NAME [bench arguments]
start_recorder() {
	touch "$report_directory/$1.pending" "$directory/$1.bench"
	: >"$directory/$1.log"
	record_report "$@" &
}

# signal_recorders SIGNAL
signal_recorders() {
	local file
	for file in "$directory"/*.bench; do
		kill -s "$1" "$(<"$file")" || true
	done
}

# start_load [bench flags]
start_load() {
	local admin_flags=() opening_flags=() name file
	if [[ -n ${FLEET_GATEWAY_URLS:-} ]]; then
		opening_flags=(--opening-gateways "$FLEET_GATEWAY_URLS" --api-key "$(derive_api_key)")
	fi
	rm -f "$report_directory/$host".{faults,exits}
	for name in $(list_members); do
		admin_flags+=(--admin-urls "$(<"$directory/$name.admin")")
	done
	start_recorder "$host-watch" watch --host "$host" --wait-timeout 10m "${admin_flags[@]}"
	for file in "$directory"/*.url; do
		start_recorder "$(basename "$file" .url)" --gateways "$(<"$file")" "${opening_flags[@]}" "$@"
	done
}

wait_for_ramp() {
	local file name
	for file in "$directory"/*.url; do
		name=${file%.url}
		until grep -q ' warm-up: ' "$name.log"; do
			if [[ ! -f $name.bench ]]; then
				tail -n 5 "$name.log" >&2
				exit 1
			fi
			sleep 1
		done
	done
}

wait_for_reports() {
	while compgen -G "$directory/*.bench" >/dev/null; do
		sleep 0.5
	done
}

# run_measurement START SECONDS
run_measurement() {
	local fault
	for fault in ${FLEET_FAULTS:-}; do
		schedule_fault "$1" "$fault" &
	done
	sleep_until "$1"
	signal_recorders USR1
	sleep_until $(($1 + $2))
	signal_recorders USR1
}

# count_lost_registrations DIRECTORY counts the expiries among the members that no fault hit.
count_lost_registrations() {
	sed -nE 's/.*"msg":"registration ended.*"member":"([^"]+)".*/\1/p' /dev/null "$1"/**/*.warnings |
		grep -cvxFf <(cut -d ' ' -f 3 "$merge_directory/faults") || true
}

# merge_reports DIRECTORY [merge flags] fails if a generator or watcher has left no report.
merge_reports() {
	local file status=0
	merge_directory=$(mktemp -d)
	trap 'rm -r "$merge_directory"' EXIT
	shopt -s globstar
	for file in "$1"/**/*.json.gz; do
		cp "$file" "$merge_directory"
	done
	gunzip -r "$merge_directory"
	cat /dev/null "$1"/**/*.faults >"$merge_directory/faults"
	cat /dev/null "$1"/**/*.exits | sort -nk3 | tail -n 1
	"$binary" bench merge "$merge_directory"/*.json --fault-log "$merge_directory/faults" "${@:2}" || status=1
	echo "Registrations lost by healthy members: $(count_lost_registrations "$1")"
	for file in "$1"/**/*.pending; do
		echo "INCOMPLETE: a report is missing; see $file"
		status=1
	done
	return "$status"
}

case ${1:-} in
coordinator)
	load_settings
	for ((index = 0; index < cell_count; index++)); do
		select_cell $index
		if [[ " ${cell_hosts[*]} " == *" $host "* ]]; then
			peer_port=$((cell_port + 1))
			add_member coordinator $cell $cell_port "${cell_flags[@]}" --data-dir "$directory/etcd/$cell" \
				--peer-listen "$member_address:$peer_port" --peer-advertise "$host" \
				--initial-cluster "$(sed -E "s/([^,]+):$cell_port/\1-coordinator-$cell=\1:$peer_port/g" <<<"$cell_endpoints")" "${@:2}"
		fi
	done
	;;
add-cells)
	load_settings
	cells=()
	for ((index = 1; index < cell_count; index++)); do
		select_cell $index
		cells+=("$cell=$cell_endpoints")
	done
	select_cell 0
	"${FLEET_MEMBER_BINARY:-$binary}" cell add "${cells[@]}" --etcd-endpoints "$cell_endpoints" --tls-dir "${FLEET_TLS:?}"
	;;
nodes)
	load_settings
	for ((index = 0; index < $2; index++)); do
		select_cell $((${FLEET_FIRST_CELL:-0} + index))
		echo "$3" >"$directory/$host-node-$index.rack"
		add_member node $index $((7000 + index)) "${cell_flags[@]}" --etcd-endpoints "$cell_endpoints" --rack "$3" "${@:4}"
	done
	;;
gateways)
	load_settings
	http_address=$local_address
	key_flags=()
	if [[ -n ${FLEET_GATEWAY_URLS:-} ]]; then
		(umask 077 && echo "$(derive_api_key) bench" >"$directory/api-keys")
		http_address=$member_address
		key_flags=(--api-keys "$directory/api-keys")
	fi
	for ((index = 0; index < $2; index++)); do
		select_cell $((${FLEET_FIRST_CELL:-0} + index))
		echo "http://$local_address:$((8080 + index))" >"$directory/$host-load-$index.url"
		add_member gateway $index $((9000 + index)) "${cell_flags[@]}" --etcd-endpoints "$cell_endpoints" \
			--http-listen "$http_address:$((8080 + index))" "${key_flags[@]}" "${@:3}"
	done
	;;
ready)
	load_settings
	for name in $(list_members); do
		if ! curl -sfo /dev/null -m 2 --retry 90 --retry-delay 1 --retry-all-errors "$(<"$directory/$name.admin")/readyz"; then
			echo "$name is not ready: $(tail -n 3 "$directory/$name.log")" >&2
			exit 1
		fi
	done
	;;
load)
	load_settings
	validate_faults
	start_load "${@:2}" >>"$directory/run.log" 2>&1
	;;
wait-ramp)
	load_settings
	wait_for_ramp
	;;
wait-reports)
	load_settings
	wait_for_reports
	;;
interrupt)
	load_settings
	signal_recorders TERM
	wait_for_reports
	;;
measure)
	load_settings
	validate_faults
	if ((${2:?START} <= EPOCHSECONDS)); then
		echo "START $2 must be a Unix time in the future" >&2
		exit 2
	fi
	run_measurement "$2" "${3:?SECONDS}" >>"$directory/run.log" 2>&1 &
	;;
progress)
	load_settings
	for file in "$directory"/*-load-*.log; do
		tail -n 1 "$file"
	done
	;;
metrics)
	load_settings
	for name in $(list_members); do
		{ curl -sm 2 "$(<"$directory/$name.admin")/metrics" || true; } | sed -nE "s/^(tandem|process)_/$name &/p"
	done
	;;
stop)
	load_settings
	signal_recorders KILL
	for name in $(list_members); do
		if is_running "$name"; then
			kill -s KILL "$(<"$directory/$name.pid")"
		fi
		rm -f "$directory/$name".{admin,command,pid,rack}
	done
	wait_for_reports
	rm -rf "$directory"/*.url "$directory/api-keys" "$directory/etcd"
	;;
report)
	merge_reports "${2:?DIRECTORY}" "${@:3}"
	;;
*)
	sed -n '2,/^set/s/^# \{0,1\}//p' "$0" >&2
	exit 2
	;;
esac
