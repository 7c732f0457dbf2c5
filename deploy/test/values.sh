#!/usr/bin/env bash
# Tests that the chart names the cause of wrong values, and what it computes from right ones.
set -euo pipefail

# expect_output STATUS PATTERN VALUES [OPTION...]
expect_output() {
	local output status=0
	output=$(helm template deploy/helm -f <(echo 'image: tandem') -f - "${@:4}" <<<"$3" 2>&1) || status=$?
	if ((status != $1)) || ! grep -qE -e "$2" <<<"$output"; then
		printf '%s\n' "values $3: expected status $1 and $2, got $status:" "${output:0:2000}" >&2
		return 1
	fi
}

expect_output 1 'image is required' 'image: ""'
expect_output 1 'rollout is "", .*coordinators, rack-a, rack-b, rack-c, gateways' '{}' --is-upgrade
expect_output 1 'rollout is "rack-d"' 'rollout: rack-d'
expect_output 1 '/racks.*minItems' 'racks: [a, b]'
expect_output 1 "/node/engine.*'fake', 'vllm', 'upstream'" 'node: {engine: vLLM}'
expect_output 1 "/cells/0/node.*'gpu' not allowed" 'cells: [{id: 0, node: {gpu: 2}}]'
expect_output 1 "'--max-streams' does not match" 'node: {flags: {--max-streams: 2}}'
expect_output 1 'id 1 twice' 'cells: [{id: 1}, {id: 1}]'
expect_output 1 '/store/url' 'store: {url: /var/lib/store}'
expect_output 1 'set only one' 'store: {url: "s3://a", claim: b}'
expect_output 1 'engine is fake' 'node: {vllm: {model: a}}'
expect_output 1 'vllm.image is required' 'node: {engine: vllm}'
expect_output 1 'cell 1: node.vllm.model is required' 'cells: [{id: 0}, {id: 1, node: {engine: vllm, vllm: {image: a}}}]'
expect_output 1 'memoryGiB 16 leaves under 1 GiB' 'node: {engine: vllm, vllm: {image: a, model: b}}'
expect_output 1 'upstream.container.image is required' 'node: {engine: upstream}'
expect_output 1 'prometheusURL is required' 'node: {autoscaling: {enabled: true}}'
expect_output 1 'maxReplicasPerRack 8 is below' 'node: {replicasPerRack: 9}' -f deploy/helm/examples/keda.yaml

expect_output 0 'cpu: 500m' 'node: {cpus: 500m}'
# 105% of that, plus 512 MiB, is 168 GiB.
expect_output 0 '--memory=163352MiB' '{}' -f deploy/helm/examples/vllm.yaml
# Two cells on three racks serve the model, at a utilization of 0.7.
expect_output 0 'threshold: "4.2"' 'cells: [{id: 0}, {id: 1}, {id: 2, node: {autoscaling: {enabled: false}}}]' -f deploy/helm/examples/keda.yaml
