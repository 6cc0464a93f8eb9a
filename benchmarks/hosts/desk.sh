#!/usr/bin/env bash
# The steps of a desk trial on several hosts. docs/performance.md gives their order.
set -euo pipefail

usage="Usage, in a checkout:
  desk.sh package OUTPUT_DIRECTORY HOSTS_FILE   builds the programs and a cluster's configuration
Usage, in a copy of that directory on each host:
  desk.sh start HOST [DURABLE_DIRECTORY NODE...]  starts its nodes, with the data of NODEs elsewhere
  desk.sh benchmark CLASS ARGUMENT...             runs a benchmark, such as desk.data.DeskImport"

script_directory=$(cd "${BASH_SOURCE[0]%/*}" && pwd -P)

create_package() {
  local output_directory=$1 hosts_file=$2
  # shellcheck source=bin/environment.sh
  source "$script_directory/../../bin/environment.sh"
  select_jdk
  update_build cli
  update_build benchmarks
  mkdir -p "$output_directory"/{bin,lib,benchmark-lib}
  cp "$root_directory"/bin/{fenceline,environment.sh,startup-cache.sh} "$output_directory/bin"
  cp "$script_directory"/{desk.sh,sample_host.py} "$output_directory"
  cp "$root_directory"/target/launcher/cli/*.jar "$output_directory/lib"
  local jar
  for jar in "$root_directory"/target/launcher/benchmarks/*.jar; do
    [[ -e $output_directory/lib/${jar##*/} ]] || cp "$jar" "$output_directory/benchmark-lib"
  done
  "$root_directory/bin/fenceline" cluster init --dir "$output_directory/cluster" "$hosts_file"
}

start_nodes() {
  local host=$1 durable_directory=${2:-} node
  mkdir -p "$script_directory/cluster/nodes"
  for node in "${@:3}"; do
    mkdir -p "$durable_directory/$node"
    ln -sfn "$durable_directory/$node" "$script_directory/cluster/nodes/$node"
  done
  exec "$script_directory/bin/fenceline" cluster up --dir "$script_directory/cluster" --host "$host"
}

run_benchmark() {
  # shellcheck source=bin/environment.sh
  source "$script_directory/bin/environment.sh"
  select_jdk
  local user_options
  read -r -a user_options <<<"${BENCHMARK_JAVA_OPTIONS:--Xmx4g}"
  exec "$JAVA_HOME/bin/java" "${module_options[@]}" --add-modules=jdk.incubator.vector \
    "${user_options[@]}" -cp "$script_directory/lib/*:$script_directory/benchmark-lib/*" \
    "io.fenceline.benchmarks.$1" "${@:2}"
}

case ${1:-} in
  package) create_package "${@:2}" ;;
  start) start_nodes "${@:2}" ;;
  benchmark) run_benchmark "${@:2}" ;;
  *) echo "$usage" >&2 && exit 2 ;;
esac
