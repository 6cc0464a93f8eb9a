#!/usr/bin/env bash
# Upgrades a cluster under the desk's load, from this checkout to a copy with the next feature level.
# Usage: benchmarks/rolling_upgrade.sh DIRECTORY [OPTION of DeskBenchmark...]
# DIRECTORY keeps the second build and the logs. CLUSTER_OPTIONS replaces those of `cluster up`.
set -euo pipefail
previous=$(realpath "$(dirname "${BASH_SOURCE[0]}")/..")
directory=$(realpath -m "$1")
next=$directory/next
cluster=--dir=$directory/cluster
shift
read -r -a cluster_options <<<"${CLUSTER_OPTIONS:---stores=4 --gateways=2}"
warm_up_seconds=30

build_next_release() {
  local state=$next/raft/src/main/java/io/fenceline/raft/state
  mkdir -p "$next"
  tar -C "$previous" --exclude=target --exclude='./.[eg]*' --exclude=./.minio -cf - . | tar -C "$next" -xf -
  sed -i -E 's/(int CURRENT = \w+);/\1 + 1;/' "$state/FeatureLevel.java"
  # The next level has another limit for roll-ups, which the streams reach during the trial.
  python3 - "$state/LogPolicy.java" <<'PYTHON'
import pathlib, re, sys
file = pathlib.Path(sys.argv[1])
text = file.read_text()
current = re.search(r"LogPolicy CURRENT =(.*?);", text, re.S)[1]
changed, change_count = re.subn(r"RollUps\(\d+,", "RollUps(64,", current)
assert change_count == 1 and "PREVIOUS = CURRENT" in text
previous = current.replace("FeatureLevel.CURRENT", "FeatureLevel.CURRENT - 1")
file.write_text(text.replace(current, changed).replace("PREVIOUS = CURRENT", "PREVIOUS =" + previous))
PYTHON
  "$next/bin/fenceline" --version
}

print_with_seconds() {
  while read -r line; do printf '%4d s %s\n' $(($(date +%s) - start_time - warm_up_seconds)) "$line"; done
}

[[ -d $next/target/launcher ]] || build_next_release
[[ ${1:-} != --build-only ]] || exit 0
trap '"$next/bin/fenceline" cluster down "$cluster" && rm -rf "$directory/cluster"' EXIT
"$previous/bin/fenceline" cluster up "$cluster" "${cluster_options[@]}"
"$previous/bin/benchmark" DeskBenchmark "$cluster" "$@" --import-only

start_time=$(($(date +%s) + 20))
"$previous/bin/benchmark" DeskBenchmark "$cluster" --faults=NONE --no-burst "$@" \
  "--warm-up=$warm_up_seconds" "--start-time=$(date -u -d "@$start_time" +%FT%TZ)" >"$directory/desk.log" 2>&1 &
sleep $((start_time + warm_up_seconds + 10 - $(date +%s)))
kill -0 $! || { cat "$directory/desk.log" && exit 1; }
for step in restart upgrade; do
  "$next/bin/fenceline" cluster $step "$cluster" 2>&1 | print_with_seconds | tee "$directory/$step.log"
done
desk_status=0
wait $! || desk_status=$?
sed -n '/^From /p; /^Summary of seed/,$p' "$directory/desk.log"
exit $desk_status
