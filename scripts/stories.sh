#!/usr/bin/env bash
# Runs every story, in one process for each 6 cores. The arguments go to `go test`.
# Within a process the heavy stories run one after another, as their chains share it. That alone would take a quarter of an hour.
set -euo pipefail
cd "$(dirname "$0")/.."

cores=$(nproc)
shares=$((cores < 12 ? 1 : cores / 6))
names=$(go test "$@" -list . ./test/stories | grep -E '^(Test|Fuzz|Example)')
logs=$(mktemp -d)
trap 'rm -rf "$logs"' EXIT

running=()
for ((k = 0; k < shares; k++)); do
	share=$(awk "NR % $shares == $k" <<<"$names" | paste -sd '|')
	go test "$@" -parallel $((cores / shares)) -run "^($share)\$" ./test/stories >"$logs/$k" 2>&1 &
	running+=($!)
done

failed=0
for k in "${!running[@]}"; do
	wait "${running[k]}" || failed=1
	cat "$logs/$k"
done
exit $failed
