#!/usr/bin/env bash
# Installs host a under the container's systemd, with the commands of the manual. The other
# hosts are copies of its units with other paths.
source deploy/test/common.sh

# run_documented_commands PAGE PATTERN runs the lines of PAGE that match PATTERN.
run_documented_commands() {
	local commands
	commands=$(grep -E "$2" "$1")
	(cd "$work_directory/etc" && bash -euc "$commands")
}

# copy_host NAME IP CELL
copy_host() {
	sed "s/^HOST_NAME=.*/HOST_NAME=$1/; s/^HOST_IP=.*/HOST_IP=$2/; s/=rack-a/=rack-$1/
		s/^TANDEM_CELL=.*/TANDEM_CELL=$3/; /^TANDEM_ETCD_ENDPOINTS=/s/2379/$((2379 + 10 * $3))/g" /etc/tandem/tandem.env >"/etc/tandem/$1.env"
	for unit in deploy/systemd/tandem-*; do
		sed -E "s/tandem.env/$1.env/; s,(Directory=|/var/lib/)tandem,&_$1,; s/([ =])tandem-/&$1-/g" "$unit" \
			>"/etc/systemd/system/tandem-$1-${unit#*tandem-}"
	done
	ip address add "$2" dev lo
}

get_main_pid() {
	systemctl show --value --property=MainPID "$@"
}

are_all_members_scraped() {
	[[ "$(promtool query instant http://127.0.0.1:9090 'sum(up)')" == *'=> 9 @'* ]]
}

# is_leader ADMIN_ADDRESS
is_leader() {
	request_admin_path "$1" /metrics | grep -x 'etcd_server_is_leader 1'
}

cp bin/tandem deploy/systemd/* "$work_directory/etc"
echo 'TANDEM_ENGINE_COMMAND="SERVE_FAKE_ENGINE=0s /source/bin/cli.test"' >>"$work_directory/etc/tandem.env"
run_documented_commands docs/deploying.md '^   (useradd|install) '
problems=$(systemd-analyze verify /etc/systemd/system/tandem-* 2>&1) && [[ -z "$problems" ]] || { echo "$problems" >&2 && exit 1; }

echo "The journal keeps a burst of usage records. By default, it drops those beyond 10,000 to 60,000."
for kind in node gateway; do
	sed 's/^ExecStart=.*/ExecStart=sh -c "seq 70000; exec sleep infinity"/' "deploy/systemd/tandem-$kind.service" >"/etc/systemd/system/burst-$kind.service"
	systemctl start "burst-$kind"
	timeout_seconds=30 wait_until journalctl --unit="burst-$kind" --lines=1 --grep='^70000$'
	systemctl stop "burst-$kind"
done
journalctl --follow --lines=0 >"$work_directory/journal.log" &

ip address add 10.0.0.1 dev lo
copy_host b 10.0.1.1 0
copy_host c 10.0.2.1 0
copy_host d 10.0.3.1 1
copy_host e 10.0.4.1 1
run_documented_commands docs/deploying.md '^   systemctl enable --now tandem-coordinator '
systemctl start tandem-{b,c}-{coordinator,node,gateway}
run_documented_commands docs/deploying.md '^   systemctl enable --now tandem-coordinator@'
systemctl start tandem-{b,c}-coordinator@{1,2} tandem-{d,e}-node
for address in 10.0.{0,1,2}.1:{2381,2391,2401,7001,7101}; do
	wait_until is_member_ready "$address"
done

cp deploy/prometheus/{prometheus,alerts}.yml "$tls_directory/ca.pem" "$work_directory"
prometheus --config.file="$work_directory/prometheus.yml" --storage.tsdb.path="$work_directory/metrics" \
	--web.listen-address=127.0.0.1:9090 &>"$work_directory/prometheus.log" &

echo "A failed reload returns an error, and leaves the gateway running."
first_pid=$(get_main_pid tandem-gateway)
echo TANDEM_DRAIN_TIMEOUT=invalid >>/etc/tandem/tandem.env
expect_failure systemctl reload tandem-gateway
sed -i '$d' /etc/tandem/tandem.env
[[ $(get_main_pid tandem-gateway) == "$first_pid" ]]

echo "A gateway that crashes after a reload restarts while its predecessor serves a stream."
request_stream 10.0.0.1:8443 '{"model": "fake", "prompt": "Hello", "max_tokens": 12000}' >"$work_directory/long" &
long_stream_pid=$!
wait_until grep -q 'event: token' "$work_directory/long"
systemctl reload tandem-gateway
[[ $(get_main_pid tandem-gateway) != "$first_pid" ]]
systemctl kill --kill-whom=main --signal=KILL tandem-gateway
wait_until is_member_ready 10.0.0.1:7101
wait_until are_all_members_scraped

echo "A node's engine runs until the drain has ended."
systemctl stop tandem-node
journalctl --sync
journalctl --unit=tandem-node >"$work_directory/node.log"
grep -q 'draining on a signal' "$work_directory/node.log"
expect_failure grep 'engine failed' "$work_directory/node.log"
systemctl start tandem-node
wait_until is_member_ready 10.0.0.1:7001
check_stream 10.0.0.1:8443 10.0.0.1
kill "$long_stream_pid" # This fails if the stream has ended.

echo "Three hosts run the coordinators of three cells, and each has one leader."
export TANDEM_ETCD_ENDPOINTS=10.0.0.1,10.0.1.1,10.0.2.1 TANDEM_TLS_DIR=$tls_directory
run_documented_commands docs/deploying.md '^   tandem cell add'
wait_until has_ready_nodes cell-1 2
for address in 10.0.0.1:2381 10.0.1.1:2391 10.0.2.1:2401; do
	timeout_seconds=150 wait_until is_leader "$address"
done

echo "One target restarts or stops a host's coordinators, and their snapshots can be restored."
run_documented_commands docs/maintenance.md '^tandem coordinator snapshot'
previous_pids=$(get_main_pid tandem-coordinator tandem-coordinator@{1,2} | grep .)
systemctl restart tandem-coordinators.target
for address in 10.0.0.1:{2381,2391,2401}; do
	wait_until is_member_ready "$address"
done
expect_failure grep -Fx "$previous_pids" <(get_main_pid tandem-coordinator tandem-coordinator@{1,2})
systemctl stop tandem-coordinators.target
wait_until expect_failure systemctl is-active tandem-coordinator tandem-coordinator@{1,2}
mv "$work_directory"/etc/backup.db{.cell-0,}
run_documented_commands docs/maintenance.md '^(set -a|rm -rf /var/lib/tandem|tandem coordinator restore)'
[[ -d /var/lib/tandem/member && -d /var/lib/tandem-cell-1/member ]]
