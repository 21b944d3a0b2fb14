#!/usr/bin/env bash
# Runs a range of chaos seeds side by side, and prints a row for each. Exits 0 only if all pass.
# A run that fails keeps its whole folder under DIR. One that passes keeps its report and its logs.
#
#   scripts/chaos.sh 1 200 runs          # JOBS at a time; by default one for every four cores
#   ROUNDS=3 scripts/chaos.sh 1 50 runs  # three times the faults
set -euo pipefail

usage="usage: chaos.sh FIRST LAST DIR"
first=${1:?$usage} last=${2:?$usage}
export dir=${3:?$usage} meridian=${MERIDIAN:-bin/meridian}
jobs=${JOBS:-$((($(nproc) + 3) / 4))}

run() {
	local out=$dir/chaos-$1
	mkdir -p "$out"
	if "$meridian" chaos --seed "$1" --rounds "${ROUNDS:-1}" --out "$out" >"$out/output.txt" 2>&1; then
		rm -rf "$out/history" "$out"/nodes/*/data
	fi
}
export -f run

row() {
	local out=$dir/chaos-$1 cluster
	if [[ ! -f $out/report.json ]]; then
		printf '%s\tBROKEN\t-\t-\t-\t-\t%s\n' "$1" "$(tail -n 1 "$out/output.txt")"
		return
	fi
	cluster=$(awk '$1 == "voters:" { v = $2 } $1 == "readers:" { r = $2 } END { print v "+" r + 0 }' "$out/workload.yaml")
	jq -r --arg cluster "$cluster" '
		([.violations[]? | "\(.promise)/\(.rule)"] | unique) as $broken
		| [.seed, (if $broken != [] then "VIOLATION" elif .valid_run then "pass" else "INVALID" end), $cluster,
			([.promises[].examined] | add), (.longest_gap_ms | round), ([0, .cascades[].clock_ms] | max | round),
			($broken + (.invalid_because // []) | join("; "))]
		| @tsv' "$out/report.json"
}

seq "$first" "$last" | xargs -P "$jobs" -I SEED bash -c 'run SEED'
rows=$(for seed in $(seq "$first" "$last"); do row "$seed"; done)
printf 'seed\tresult\tcluster\texamined\tgap_ms\tcascade_clock_ms\twhy\n%s\n' "$rows"
awk -F '\t' '$2 == "pass" { passed++ } END { printf "%d of %d passed\n", passed, NR; exit passed != NR }' <<<"$rows"
