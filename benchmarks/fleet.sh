#!/usr/bin/env bash
# Runs one host's part of a benchmark on many machines. README.md has a whole run.
#
#   fleet.sh coordinator                     these three start members in the background
#   fleet.sh nodes COUNT RACK [node flags]
#   fleet.sh gateways COUNT [gateway flags]
#   fleet.sh ready                           waits until the local members are ready
#   fleet.sh run START SECONDS [bench flags] on every host, in the background: loads each local
#                                            gateway, measures from the Unix time START, and
#                                            injects FLEET_FAULTS
#   fleet.sh progress                        prints each generator's latest line
#   fleet.sh metrics                         prints the local members' metrics
#   fleet.sh stop                            kills the local members
#   fleet.sh report DIRECTORY [merge flags]  merges all hosts' FLEET_REPORTS, copied to DIRECTORY,
#                                            and compares the result with the goals
#   fleet.sh schedule NODE HOST NODE RACK... prints FLEET_FAULTS with every kind of fault, for a run
#                                            of 285 s: two nodes to crash, a host to cut off, and
#                                            five other racks
#
# FLEET_HOST          the name or address by which other hosts reach this one
# FLEET_COORDINATORS  comma-separated hosts of the coordinators
# FLEET_TLS           a copy of one directory from "tandem certs"
# FLEET_DIRECTORY     receives logs, process IDs and etcd's data
# FLEET_REPORTS       receives the results (default: FLEET_DIRECTORY)
# FLEET_BINARY        the tandem executable (default: from PATH)
# FLEET_MEMBER_BINARY the members' executable, if it is another one
# FLEET_FAULTS        space-separated OFFSET:ACTION:TARGETS[:LABEL]. OFFSET counts seconds from
#                     START. ACTION is kill, pause, drain, cutoff, or external for a fault that
#                     you inject yourself. TARGETS is a comma-separated list of members
#                     (HOST-node-0), hosts, racks and "leader", which is etcd's. cutoff needs
#                     root and nft, and drops all members' packets to and from the target's host.
# FLEET_DOWNTIME      seconds after which a victim is restarted or continued (default: 12)
set -euo pipefail
shopt -s nullglob

binary=${FLEET_BINARY:-tandem}

load_settings() {
	directory=${FLEET_DIRECTORY:?}
	report_directory=${FLEET_REPORTS:-$directory}
	host=${FLEET_HOST:?}
	endpoints=${FLEET_COORDINATORS:?}
	endpoints=${endpoints//,/:2379,}:2379
	member_address=0.0.0.0
	local_address=127.0.0.1
	# In a rehearsal, each host is a loopback address of one machine.
	if [[ $host == 127.* ]]; then
		member_address=$host
		local_address=$host
	fi
	mkdir -p "$directory" "$report_directory"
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
		[[ $targets == *,leader,* && $(curl -sm 1 "$(<"$directory/$name.admin")/metrics") == *$'\netcd_server_is_leader 1'* ]]
	fi
}

# drop_packets TABLE silently drops the TCP packets between this host's members and other hosts'.
# It also hides the nodes' metrics, in which their former sessions would count as repairing.
drop_packets() {
	local ports='{ 2379, 2380, 7000-7499, 9000-9499 }'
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
	sleep_until $((time + ${FLEET_DOWNTIME:-12}))
	if [[ $action == cutoff ]]; then
		nft delete table inet "fleet_$pid"
	elif [[ $signal == STOP ]]; then
		kill -s CONT "$pid"
	else
		start_member "$name"
	fi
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
	touch "$path.pending"
	"$binary" bench "${@:2}" --output "$path.json" >"$directory/$1.log" 2>&1 || tail -n 20 "$directory/$1.log" >"$path.pending"
	gzip -f "$path.json"
	rm "$path.pending"
}

# watch_host [watch flags] also keeps the members' warnings, which name each expired registration.
watch_host() {
	touch "$report_directory/$host-warnings.pending"
	record_report "$host-watch" watch --host "$host" "$@"
	grep -hE '"level":"(WARN|ERROR)"' /dev/null "$directory/$host"-{coordinator,node,gateway}-*.log >"$report_directory/$host.warnings" || true
	rm "$report_directory/$host-warnings.pending"
}

# start_run START SECONDS [bench flags]
start_run() {
	local period=(--start-at "$1" --until $(($1 + $2))) admin_flags=() name file fault
	rm -f "$report_directory/$host".{faults,exits}
	for name in $(list_members); do
		if is_running "$name"; then
			admin_flags+=(--admin-urls "$(<"$directory/$name.admin")")
		fi
	done
	watch_host "${period[@]}" "${admin_flags[@]}" &
	for file in "$directory"/*.url; do
		record_report "$(basename "$file" .url)" --gateways "$(<"$file")" "${period[@]}" "${@:3}" &
	done
	for fault in ${FLEET_FAULTS:-}; do
		schedule_fault "$1" "$fault" &
	done
}

# print_schedule NODE HOST NODE RACK RACK RACK RACK RACK leaves each victim 8 s between its return
# and the next baseline. Nearly every node takes over sessions of a rack, so the second crash follows one.
print_schedule() {
	echo "15:kill:$1:crash 45:cutoff:$2 75:kill:$4:rack 105:kill:$5,leader:rack-leader 135:pause:$6,leader:frozen-rack-leader" \
		"165:pause:leader:frozen-leader 195:kill:$7:rack-before-crash 197:kill:$3:second-crash 230:drain:$8"
}

# count_lost_registrations DIRECTORY counts the expiries among the members that no fault hit.
count_lost_registrations() {
	sed -nE 's/.*"msg":"registration ended.*"member":"([^"]+)".*/\1/p' /dev/null "$1"/**/*.warnings |
		grep -cvxFf <(cut -d ' ' -f 3 "$merge_directory/faults") || true
}

# compare_goals LOST_REGISTRATIONS reads a merged report. The goals of faults apply by label.
compare_goals() {
	awk -v lost_count="$1" '
		function compare_goal(name, actual, goal) {
			printf "%-4s %-45s %6d, at most %d\n", (actual <= goal ? "met" : "MISS"), name, actual, goal
		}
		function parse_worst(spread) { return substr(spread, index(spread, "/") + 1) + 0 }
		function compare_fault(pause_goal, copies_goal) {
			compare_goal($1 ": added pause, ms", parse_worst($5), pause_goal)
			compare_goal($1 ": two copies, ms", parse_worst($6), copies_goal)
		}
		/^Longest pause/ { compare_goal("longest pause, ms", $3, 2999) }
		/^Unexplained failovers/ { compare_goal("failovers without a stall or a lost packet", $3, 0) }
		/^crash x[0-9]+ / { compare_fault(50, 2000) }
		/^cutoff x[0-9]+ / { compare_fault(200, 2000) }
		/^rack x[0-9]+ / { compare_fault(400, 5000) }
		/^(frozen-)?rack-leader x[0-9]+ / { compare_fault(1000, 5000) }
		END { compare_goal("registrations lost by healthy members", lost_count, 0) }'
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
	"$binary" bench merge "$merge_directory"/*.json --fault-log "$merge_directory/faults" "${@:2}" | tee "$merge_directory/text" || status=1
	compare_goals "$(count_lost_registrations "$1")" <"$merge_directory/text"
	for file in "$1"/**/*.pending; do
		echo "INCOMPLETE: a report is missing; see $file"
		status=1
	done
	return "$status"
}

case ${1:-} in
coordinator)
	load_settings
	add_member coordinator 0 2379 --peer-listen "$member_address:2380" --peer-advertise "$host" --data-dir "$directory/etcd" \
		--initial-cluster "$(sed -E 's/[^,]+/&-coordinator-0=&:2380/g' <<<"$FLEET_COORDINATORS")" "${@:2}"
	;;
nodes)
	load_settings
	for ((index = 0; index < $2; index++)); do
		echo "$3" >"$directory/$host-node-$index.rack"
		add_member node $index $((7000 + index)) --etcd-endpoints "$endpoints" --rack "$3" "${@:4}"
	done
	;;
gateways)
	load_settings
	for ((index = 0; index < $2; index++)); do
		echo "http://$local_address:$((8080 + index))" >"$directory/$host-load-$index.url"
		add_member gateway $index $((9000 + index)) --etcd-endpoints "$endpoints" --http-listen "$local_address:$((8080 + index))" "${@:3}"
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
run)
	load_settings
	validate_faults
	if ((${2:?START} <= EPOCHSECONDS)); then
		echo "START $2 must be a Unix time in the future" >&2
		exit 2
	fi
	start_run "$2" "${3:?SECONDS}" "${@:4}" >>"$directory/run.log" 2>&1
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
	for name in $(list_members); do
		if is_running "$name"; then
			kill -s KILL "$(<"$directory/$name.pid")"
		fi
		rm -f "$directory/$name".{admin,command,pid,rack}
	done
	rm -f "$directory"/*.url
	;;
schedule)
	: "${9:?two nodes, a host and five racks are required}"
	print_schedule "${@:2}"
	;;
report)
	merge_reports "${2:?DIRECTORY}" "${@:3}"
	;;
*)
	sed -n '2,/^set/s/^# \{0,1\}//p' "$0" >&2
	exit 2
	;;
esac
