#!/usr/bin/env bash
# Verifies the units, runs their command lines for three hosts without systemd, and
# scrapes them with the example Prometheus configuration.
source deploy/test/common.sh

mount --bind bin /usr/local/bin
problems=$(systemd-analyze verify deploy/systemd/*.service 2>&1) && [[ -z "$problems" ]] || { echo "$problems" >&2 && exit 1; }

# start_unit KIND HOST_NAME HOST_IP [SETTING]
start_unit() {
	set -a
	source <(relocate_paths "$2" <deploy/systemd/tandem.env)
	HOST_NAME=$2 HOST_IP=$3 TANDEM_RACK=rack-$2
	eval "exec $(sed -n "s/^${4:-ExecStart}=//p" "deploy/systemd/tandem-$1.service" | relocate_paths "$2")"
}

for host in a=10.0.0.1 b=10.0.1.1 c=10.0.2.1; do
	ip address add "${host#*=}" dev lo
	for kind in coordinator node gateway; do
		start_unit "$kind" "${host%=*}" "${host#*=}" &>"$work_directory/$kind-${host%=*}.log" &
	done
done
for address in 10.0.{0,1,2}.1:{2381,7001,7101}; do
	wait_until is_member_ready "$address"
done

cp deploy/prometheus/{prometheus,alerts}.yml "$tls_directory/ca.pem" "$work_directory"
prometheus --config.file="$work_directory/prometheus.yml" --storage.tsdb.path="$work_directory/metrics" \
	--web.listen-address=127.0.0.1:9090 &>"$work_directory/prometheus.log" &

are_all_members_scraped() {
	[[ "$(promtool query instant http://127.0.0.1:9090 'sum(up)')" == *'=> 9 @'* ]]
}
wait_until are_all_members_scraped
(start_unit gateway a 10.0.0.1 ExecReload) &>"$work_directory/gateway-successor.log"
wait_until grep -q 'a successor has taken over' "$work_directory/gateway-a.log"
check_stream 10.0.0.1:8443 10.0.0.1

# The commands of docs/maintenance.md.
relocate_paths restored <deploy/systemd/tandem.env >"$work_directory/etc/tandem.env"
commands=$(grep -E '^(set -a|tandem coordinator [a-z])' docs/maintenance.md | relocate_paths restored)
(cd "$work_directory" && bash -euc "$commands")
[[ -d $work_directory/data-restored/member ]]
