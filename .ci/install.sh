# Functions with which checks install their tools. Source it from the repository's root.
PATH="$PWD/bin/nodejs/bin:$PWD/bin/lint/bin:$PATH:/usr/sbin"
# The linter's cache holds absolute paths. One that checkouts share reports findings in
# the files of a deleted checkout, whose nolint directives it can no longer read.
export GOLANGCI_LINT_CACHE="$PWD/bin/lint-cache"

# count_cores prints how many cores this process has, but at least 2.
count_cores() {
	echo $(($(nproc) > 2 ? $(nproc) : 2))
}

# count_scenario_slots prints how many clusters can run side by side. One needs two thirds of a core on average, but
# its bursts must not keep another's nodes waiting for 120 ms. See journal/run-queue-waits.md.
count_scenario_slots() {
	echo $(($(count_cores) / 2))
}

# run_exclusively NAME COMMAND... keeps concurrent checks from installing NAME at the same time.
run_exclusively() (
	mkdir -p bin
	exec 9>"bin/$1.lock"
	flock 9
	"${@:2}"
)

# install_debian_package PROGRAM PACKAGE installs PACKAGE unless PROGRAM exists.
install_debian_package() {
	hash "$1" 2>/dev/null ||
		DEBIAN_FRONTEND=noninteractive run_exclusively apt sh -c 'apt-get update -qq && apt-get install -y -qq "$0" >/dev/null' "$2"
}

# install_node_modules DIRECTORY installs the packages of DIRECTORY, and a newer Node.js than Debian's.
install_node_modules() {
	run_exclusively nodejs install_missing_node_modules "$1"
	hash -r
}

install_missing_node_modules() {
	if ! node -e 'process.exit(parseInt(process.versions.node) >= 24 ? 0 : 1)'; then
		micromamba create --quiet --yes --prefix "$PWD/bin/nodejs" --channel conda-forge nodejs=24
		hash -r
	fi
	[[ $1/node_modules/.package-lock.json -nt $1/package-lock.json ]] || npm ci --prefix "$1" --ignore-scripts
}

# install_python_linters installs ruff and mypy into $python_linters.
python_linters=$PWD/bin/python-lint/bin
install_python_linters() {
	run_exclusively python-lint sh -ec '[ -x "$0/pip" ] || python3 -m venv "${0%/bin}"
		"$0/pip" install --quiet --disable-pip-version-check --no-compile mypy==2.5.0 ruff==0.17.9' "$python_linters"
}

install_golangci_lint() {
	local version=2.12.2
	if [[ "$(golangci-lint version --short 2>/dev/null)" == "$version" ]]; then
		return
	fi
	# Compiling the linter takes minutes on two cores.
	if hash micromamba 2>/dev/null; then
		micromamba create --quiet --yes --no-deps --prefix "$PWD/bin/lint" --channel conda-forge "golangci-lint=$version"
	else
		GOBIN="$PWD/bin/lint/bin" go install "github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v$version"
	fi
	hash -r
}

# build_last_release builds $last_release_path, and tandem-llama beside it, from git history.
last_release=5be62f35
last_release_path=$PWD/bin/$last_release/tandem
build_last_release() {
	local source_directory
	if [[ ! -x $last_release_path ]]; then
		source_directory=$(mktemp -d)
		git archive "$last_release" | tar -x -C "$source_directory"
		go build -C "$source_directory" -o "$PWD/bin/$last_release/" ./cmd/tandem ./cmd/tandem-llama
		rm -r "$source_directory"
	fi
}

# install_vllm keeps the build, which takes 30 CPU-minutes, in the user's cache. That environment
# imports the adapter from the last checkout that installed it, so the caller keeps a lock until it exits.
install_vllm() {
	local cache=${XDG_CACHE_HOME:-$HOME/.cache}/tandem-ci key
	key=$(find tools/vllm/{build,onednn} -type f | sort | xargs cat | sha256sum | cut -c 1-16)
	mkdir -p bin "$cache"
	exec 8>"$cache/vllm.lock"
	flock 8
	if [[ -L bin/vllm || ! -e bin/vllm ]]; then
		find "$cache" -maxdepth 1 -name 'vllm-*' ! -name "vllm-$key*" -exec rm -rf {} +
		ln -sfn "$cache/vllm-$key" bin/vllm
	fi
	tools/vllm/install
}

# build_shipped_binary runs the Dockerfile's command without the flags of .ci/run, and writes $shipped_path.
shipped_path=$PWD/bin/shipped/tandem
build_shipped_binary() {
	GOFLAGS=-buildvcs=false sh -c "$(sed -n 's|bin/tandem|"$0"|; s/^RUN \(.*go build.*\)/\1/p' deploy/Dockerfile)" "$shipped_path"
}
