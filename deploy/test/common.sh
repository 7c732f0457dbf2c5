# Functions for the tests in this directory. .ci/checks/deploy runs each test from the
# repository's root in new network, mount and PID namespaces, so a test's addresses
# and mounts are private and its processes end with it.
set -Eeuo pipefail
trap 'echo "$BASH_SOURCE:$LINENO: failed: $BASH_COMMAND" >&2' ERR
[[ -v TANDEM_TEST_IS_ISOLATED ]] || { echo "Run this test through .ci/checks/deploy." >&2 && exit 1; }

work_directory=$(mktemp -d)
finish_test() {
	local exit_code=$?
	((exit_code == 0)) || tail -n 8 "$work_directory"/*.log
	{ jobs -p | xargs -r kill -KILL || true; wait; } 2>/dev/null
	rm -rf "$work_directory"
}
trap finish_test EXIT
ip link set lo up

api_key=$(tandem keygen)
readonly api_key tls_directory=$work_directory/etc/tls
tandem certs --dir "$tls_directory" --hosts api.example.com >/dev/null
echo "$api_key acme" >"$work_directory/etc/keys.txt"

wait_until() {
	local deadline=$((SECONDS + ${timeout_seconds:-60}))
	until "$@" >"$work_directory/wait.log" 2>&1; do
		((SECONDS < deadline)) || { echo "timeout while waiting for: $*" >&2 && return 1; }
		sleep 0.2
	done
}

expect_failure() {
	! "$@" 2>/dev/null
}

# request_admin_path ADMIN_ADDRESS PATH
request_admin_path() {
	curl -fsS --max-time 10 --noproxy '*' --cacert "$tls_directory/ca.pem" --connect-to "::$1" "https://tandem-member$2"
}

is_member_ready() {
	request_admin_path "$1" /readyz
}

# has_ready_nodes CELL COUNT needs TANDEM_ETCD_ENDPOINTS and TANDEM_TLS_DIR.
has_ready_nodes() {
	(($(tandem status --all --json | jq --arg cell "$1" '[.nodes[] | select(.cell == $cell and .state == "ready")] | length') == $2))
}

# request_stream GATEWAY_ADDRESS BODY
request_stream() {
	curl -fsSN --noproxy '*' --cacert "$tls_directory/ca.pem" --connect-to "::$1" \
		-H "Authorization: Bearer $api_key" https://api.example.com/v1/sessions -d "$2"
}

# check_stream GATEWAY_ADDRESS ETCD_ENDPOINT drains the owner of a running stream and
# compares the response with an uninterrupted one.
check_stream() {
	local target=(--etcd-endpoints "$2" --tls-dir "$tls_directory") owner
	request_stream "$1" '{"id": "drained", "model": "fake", "prompt": "Hello", "max_tokens": 200}' >"$work_directory/actual" &
	local stream_pid=$!
	wait_until grep -q 'event: token' "$work_directory/actual"
	owner=$(tandem status "${target[@]}" session drained --tenant acme --json | jq -r '.replicas[0].node')
	tandem drain "${target[@]}" "$owner"
	wait "$stream_pid"
	grep -q 'event: done' "$work_directory/actual"
	request_stream "$1" '{"model": "fake", "prompt": "Hello", "max_tokens": 200}' | cmp - "$work_directory/actual"
	tandem status "${target[@]}" | tail -n 1
}
