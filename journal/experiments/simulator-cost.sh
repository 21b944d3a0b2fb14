#!/usr/bin/env bash
# simulator-cost.sh MERIDIAN BELAY WORKLOAD [flags]: one judged run with agents, and what the simulator took.
here=$(dirname "$0") out=$(mktemp -d)
trap 'rm -rf "$out"' EXIT
MERIDIAN=$1 OUT=$out "$here/../../scripts/measure.sh" "$3" --belay "$2" "${@:4}"
jq -r '.simulator | def tenths: map(. * 10 | round) | join(" ");
	"late p99/max " + ([.late_ms | to_entries[] | "\(.key) \(.value.p99 | round)/\(.value.max | round)"] | join(" ")),
	"runner \(.cores.runner * 100 | round)% before \(.core_seconds_before // 0 | round) core-s, \(.memory_mb // 0 | round) MB",
	(.cores_each_2s // empty | "chains " + (.chains | tenths), "entries " + (.entry_points | tenths),
		"pushing " + (.pushing | tenths))' "$out/report.json"
grep -E '^ *-[0-9.]+s' "$out/output.txt" | cut -c 1-18 | tr -d '\n'
grep -o '^Judged in[^T]*' "$out/output.txt"
du -sm "$out" | cut -f 1
