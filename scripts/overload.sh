#!/usr/bin/env bash
# Runs workloads that narrow the validators' links or cap their CPU, one at a time, and prints each one's figures. It
# needs jq and about five cores. It exits 0 only if every run is valid, breaks no promise, is level within 20 s of its
# last event, and has each halt acknowledged within 2 s.
#
#   scripts/overload.sh                                        # all of workloads/overload
#   ONLY='link-*' scripts/overload.sh --agents --scale-limits 0.56
#   ONLY=cpu-outage OUT=runs/overload scripts/overload.sh      # keeps the runs' folders
#
# Further arguments go to `meridian run`. meridian/README.md says which limits suit which run.
set -euo pipefail

root=$(dirname "$0")/.. failed=0
out=${OUT:-$(mktemp -d)}
[[ -n ${OUT:-} ]] || trap 'rm -rf "$out"' EXIT
for workload in "$root"/workloads/overload/${ONLY:-*}.yaml; do
	name=$(basename "$workload" .yaml)
	dir=$out/$name result=passed
	mkdir -p "$dir" && rm -f "$dir/report.json"
	"${MERIDIAN:-$root/bin/meridian}" run "$workload" --out "$dir" --validator-cores 1 "$@" >"$dir/output.txt" 2>&1 &&
		jq -e '.overload | all(.lags[]; .level and .outlasted_s <= 20) and all(.halt_ms[]; . <= 2000)' "$dir/report.json" >/dev/null ||
		result=FAILED failed=1
	echo "$name $result"
	if [[ -f $dir/report.json ]]; then
		sed -n '/^with plenty/,$p' "$dir/output.txt" | grep -E '^(with |starved|behind|halts|invalid run| )' || true
		jq -r '.promises[].rules | to_entries[] | select(.value.violations > 0) | "broken        \(.key), \(.value.violations) times"' "$dir/report.json"
	else
		tail -n 3 "$dir/output.txt"
	fi
	[[ -n ${OUT:-} ]] || rm -rf "$dir"
done
exit $failed
