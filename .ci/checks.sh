# The checks that need little besides Go. Source it from the repository's root.
source .ci/install.sh

# list_cores prints the number of each core that this process may use.
list_cores() {
	python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)), sep="\n")'
}

run_in_each_module() {
	local module_file
	for module_file in go.mod */go.mod */*/go.mod; do
		(cd "$(dirname "$module_file")" && "$@")
	done
}

# compile_packages ARGUMENT... fills the build cache, so that concurrent checks do not
# compile the same package. No test runs here, so garbage collection can be rare.
compile_packages() {
	GOGC=400 go list -export -deps -test "$@" >/dev/null
}

# list_real_time_packages omits the simulator, which has a virtual clock and keeps every core busy.
list_real_time_packages() {
	go list ./... | grep -Ev '/internal/testtools/sim(/|$)'
}

# list_packages omits the fault suite, which is a check of its own.
list_packages() {
	list_real_time_packages | grep -v '/test$'
}

# compute_package_timeout prints about twice the time of the slowest package, so that a hang delays little else.
compute_package_timeout() {
	echo $((5 + 45 / $(count_cores)))m
}

# test_packages runs one package at a time. A member that waits 120 ms for a CPU counts as failed, and the
# linker or another package's tests would cause such waits. The tests of one package mostly sleep.
test_packages() {
	go test -count=1 -timeout "$(compute_package_timeout)" -p 1 -parallel "$(count_cores)" "$@"
}

test_module() {
	[[ $PWD == */test/acceptance ]] || test_packages $(list_packages)
}

check_build() {
	go build -o bin/tandem ./cmd/tandem
	run_in_each_module compile_packages ./...
	build_last_release
}

check_race_build() {
	CGO_ENABLED=1 compile_packages -race $(list_packages)
}

check_shipped_build() {
	build_shipped_binary
}

check_vllm_build() {
	install_vllm
}

# This is the test command of README.md, which must stay quick on two cores. See test_packages for -p.
check_quick() {
	GOFLAGS="${GOFLAGS/ -tags=long/} -count=1 -timeout=5m -p=1" taskset --cpu-list "$(list_cores | head -n 2 | paste -s -d ,)" go test ./...
}

check_test() {
	run_in_each_module test_module
}

check_faults() {
	go test ./test -count=1 -parallel "$(count_scenario_slots)"
}

check_simulator() {
	go test -count=1 ./internal/testtools/sim/...
}

check_namespaces() {
	install_debian_package tc iproute2
	install_debian_package nft nftables
	# These run one after another, because a burst of one fills three cores.
	go test ./test -count=1 -namespaces -run 'PacketDrops|SlowNode|InterfaceBudget|SplitWithBridge|ConsecutiveEtcdCuts'
}

run_acceptance_tests() {
	build_last_release
	go test -C test/acceptance -count=1 -cores "$(count_cores)" -release "$last_release_path" "$@"
}

check_acceptance() {
	run_acceptance_tests -v
}

# This check runs only by name. It needs root, 16 idle cores and 60 GB.
check_extended() {
	install_debian_package tc iproute2
	install_debian_package nft nftables
	run_acceptance_tests -full-size -run '^Test(Dense|Large|Fast|Hybrid|ManyIdleSessions|OverloadWithLongPrompts|TwoCrashesAmongIdleSessions)$'
	run_acceptance_tests -namespaces -run '^Test(NetworkFaults|RequestsOnFaultyLinks|RequestsRaceDoubleCutoffs|RandomSplits)$'
	tools/llama/install
	run_acceptance_tests -model "$PWD/bin/llama/models/smollm2.gguf" -llama-library "$PWD/bin/llama/lib" -run '^TestRealModel$'
	tools/sglang/install
	go test -count=1 ./test/upstream -run TestStockServer -serve "$PWD/tools/sglang/serve"
	go test ./test -count=1 -exhaustive
	install_debian_package mkfs.xfs xfsprogs
	unshare --mount go test ./internal/operations/cli -count=1 -timeout 30m -run PowerCuts -power-cuts 20
	go test ./test/upgrade -count=1 -release "$last_release_path" -run TurnStoreOnAndOff -store
}

check_race() {
	# By default, each process sleeps for a second before it exits.
	export GORACE=atexit_sleep_ms=0
	# Under the detector, one test of a cluster can keep two cores busy.
	CGO_ENABLED=1 test_packages -race -short -parallel $((($(count_cores) + 1) / 2)) $(list_packages)
}

check_mutation() {
	go test ./internal/testtools/sim/mutation -count=1 -parallel $((($(count_cores) + 3) / 4)) -v -mutants
}

check_vet() {
	GOGC=400 run_in_each_module go vet ./...
}

check_darwin() {
	GOOS=darwin GOARCH=arm64 go list -deps -json ./... | go run .ci/typecheck/main.go
}

check_lint() {
	install_golangci_lint
	GOGC=200 run_in_each_module golangci-lint run ./...
	install_python_linters
	git ls-files '*.py' | xargs "$python_linters/ruff" check --no-cache
}

run_check() {
	if declare -F "check_${1//-/_}" >/dev/null; then
		"check_${1//-/_}"
	else
		".ci/checks/$1"
	fi
}
