#!/usr/bin/env bash
# Measures each kind of fault on one machine, and prints the medians and worst cases.
#
#   benchmarks/faults.sh [SCENARIO...]    (default: all that are listed below)
#
#   BINARIES          further tandem executables, whose runs alternate with those of this checkout
#   ROUNDS            runs of each executable, each on a fresh cluster (default: 4)
#   FAULTS            faults of each kind in a run (default: 5)
#   KINDS             comma-separated kinds of fault, in place of the scenario's
#   EXTRA_FLAGS       further flags of tandem bench
#   OUTPUT_DIRECTORY  receives the reports and logs
set -euo pipefail
shopt -s nullglob

all_kinds=kill,group-kill,pause,rack-kill,pair-kill,successor-kill,drain
dense="--workload dense --start-rate 300"
# A tenfold link makes each repair take seconds, not minutes. The nodes need about 100 GB in all.
large="--workload large --memory 28GiB --link-gbps 100 --max-tokens 36000"
# A second crash can then cost rebuilds, of 10 s for each context.
scarce="--wait-for-standbys=false --wait-timeout 10m"

# Each scenario is its kinds of fault, followed by its flags.
declare -A scenarios=(
	[dense]="$all_kinds $dense"
	[dense-rejoin]="$all_kinds $dense --after-rejoin"
	[large]="${all_kinds/rack-kill,/} $large --streams 66"
	[fast]="$all_kinds --workload fast"
	[hybrid]="${all_kinds/group-kill,/} --workload hybrid --memory 28GiB"
	[large-rack]="rack-kill $large --nodes 6 --racks 3 --streams 48"
	[large-rejoin]="kill,pause,drain $large --streams 66 --after-rejoin"
	# The memory holds two copies of each context, but not three.
	[scarce-memory]="${all_kinds/group-kill,/} $dense $scarce --streams 2200 --block-size 512 --memory 1550MB --max-tokens 8000"
	# Each fault comes before the standbys have recovered from the previous one.
	[scarce-budget]="${all_kinds/group-kill,/} $dense $scarce --link-gbps 1 --start-rate 50"
	# The buddies' new blocks take half of the budget, so the standbys' never fit.
	[full-link]="kill,pause,successor-kill,drain $scarce --nodes 8 --streams 1200 --max-tokens 1200 --link-gbps 4"
	[idle]="kill,pause,successor-kill,drain $dense --nodes 4 --racks 4 --streams 360 --idle-sessions 100000"
	[idle-control]="kill,pause,successor-kill,drain $dense --nodes 4 --racks 4 --streams 360"
)

mapfile -t names < <(printf '%s\n' "${!scenarios[@]}" | sort)
for name in "$@"; do
	if [[ ! -v scenarios[$name] ]]; then
		echo "scenario $name must be one of: ${names[*]}" >&2
		exit 2
	fi
done
(($# > 0)) || set -- "${names[@]}"

mkdir -p "${OUTPUT_DIRECTORY:=$(mktemp -d)}"
output_directory=$(realpath "$OUTPUT_DIRECTORY")
tandem=$output_directory/tandem
go build -C "$(dirname "$0")/.." -o "$tandem" ./cmd/tandem
read -ra binaries <<<"${BINARIES:-}"
binaries=("$tandem" "${binaries[@]}")

status=0
for name in "$@"; do
	read -ra flags <<<"${scenarios[$name]#* } ${EXTRA_FLAGS:-}"
	kind_list=${KINDS:-${scenarios[$name]%% *}}
	IFS=, read -ra kinds <<<"$kind_list"
	rm -f "$output_directory/$name".*.json
	for round in $(seq "${ROUNDS:-4}"); do
		for index in "${!binaries[@]}"; do
			path=$output_directory/$name.$index.$round
			echo "Running $name with ${binaries[index]}; see $path.log"
			"$tandem" bench --binary "${binaries[index]}" --seed "$round" --baseline 30s --fault "$kind_list" --faults $((${FAULTS:-5} * ${#kinds[@]})) \
				"${flags[@]}" --output "$path.json" >"$path.log" 2>&1 || status=1
			tail -n 1 "$path.log"
		done
	done
	for index in "${!binaries[@]}"; do
		printf '\n== %s, %s\n' "$name" "${binaries[index]}"
		"$tandem" bench merge "$output_directory/$name.$index".*.json | sed -n '/^ms, median/,$p' || status=1
	done
done
exit "$status"
