#!/usr/bin/env bash
# Usage: generate.sh TANDEM_BINARY OUTPUT_DIRECTORY
# Stores a release's coordinator data and a snapshot of it, for release_test.go.
set -euo pipefail
tandem=$1 output_directory=$2 work_directory=$(mktemp -d)
manifest=$work_directory/cluster/cluster.json
"$tandem" cluster --dir "$work_directory/cluster" --port 0 --nodes 6 --racks 6 --gateways 1 --coordinators 1 --memory 256MiB &
launcher_pid=$!
trap 'kill "$launcher_pid"; wait; rm -rf "$work_directory"' EXIT
until [[ -e $manifest ]]; do sleep 0.1; done
sessions_url=$(jq -r '.gateways[0].url' "$manifest")/v1/sessions

create_session() {
	curl -fsS -o /dev/null "$sessions_url" -d "{\"id\": \"$1\", \"model\": \"fake\", \"prompt\": \"Hello\", \"max_tokens\": 1}"
}

# kill_replicas SESSION_ID FILTER kills the nodes that the jq FILTER selects from the session's status.
kill_replicas() {
	for name in $(curl -fsS "$sessions_url/$1" | jq -r "$2"); do
		jq --arg name "$name" '.nodes[] | select(.name == $name).pid' "$manifest"
	done | xargs kill -KILL
}

get_coordinator_flag() {
	jq -r --arg flag "--$1" '.coordinators[0].command | join("=") | split("=") | .[index($flag) + 1]' "$manifest"
}

create_session lost
kill_replicas lost '.owner, .buddies[]'
until curl -sS "$sessions_url/lost" | grep -q '"failed"'; do sleep 0.5; done
create_session moved
kill_replicas moved .owner
until curl -sS "$sessions_url/moved" | jq -e '.epoch == 2' >/dev/null; do sleep 0.5; done
create_session idle
create_session deleted
curl -fsS -X DELETE "$sessions_url/deleted"
sleep 1

"$tandem" coordinator snapshot "$work_directory/snapshot.db" --etcd-endpoints "$(get_coordinator_flag listen)"
kill -KILL "$(jq '.coordinators[0].pid' "$manifest")"
cp -r "$(get_coordinator_flag data-dir)" "$work_directory/data"
rm "$work_directory"/data/member/wal/*.tmp
python3 -m zipfile -c "$output_directory/stored.zip" "$work_directory/data" "$work_directory/snapshot.db"
