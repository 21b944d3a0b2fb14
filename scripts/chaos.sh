#!/usr/bin/env bash
# Runs a range of chaos seeds side by side, and prints a row as each ends. Exits 0 only if all pass.
# It needs only bash, jq, and meridian with belay beside it. A run takes about two minutes.
#
#   scripts/chaos.sh 1 200 runs                 # JOBS at a time; by default one for every four cores
#   ROUNDS=3 scripts/chaos.sh 1 50 runs         # three times the faults
#   AGENTS=true scripts/chaos.sh 1 50 runs      # an agent for each chain; without, the faults of agents are skipped
#   SHARE=4/12 scripts/chaos.sh 1 300 runs      # the fifth of twelve machines, which count from 0, takes every twelfth seed
#
# A run whose every violation has the cause of a known issue is an OPEN-BUG, with that bug's name. It does not pass.
# DIR/results.tsv has the rows so far. A run that passes keeps its report and its logs. One that fails keeps its whole
# folder, and its seed is at once added to DIR/failed-seeds.txt and, in a checkout, to the list that `make regressions` runs.
set -euo pipefail

usage="usage: chaos.sh FIRST LAST DIR"
first=${1:?$usage} last=${2:?$usage} share=${SHARE:-0/1} root=$(dirname "$0")/..
export dir=${3:?$usage} meridian=${MERIDIAN:-$root/bin/meridian} rounds=${ROUNDS:-1} agents=${AGENTS:-false}
export regressions=$root/meridian/testdata/failed-seeds.txt
[[ $agents == true || $agents == false ]] || { echo "AGENTS must be true or false" >&2 && exit 2; }
jobs=${JOBS:-$((($(nproc) + 3) / 4))}
command -v jq >/dev/null || { echo "chaos.sh needs jq" >&2 && exit 2; }

run() {
	local out=$dir/chaos-$1 line="$1 $rounds"
	[[ $agents == false ]] || line+=" --agents"
	mkdir -p "$out" && rm -f "$out/report.json"
	if "$meridian" chaos --seed "$1" --rounds "$rounds" --agents="$agents" --out "$out" >"$out/output.txt" 2>&1; then
		rm -rf "$out/history" "$out"/nodes/*/{data,chain,*.checks,*.facts,*.polls}
	else
		echo "$line" >>"$dir/failed-seeds.txt"
		if [[ -f $regressions ]] && ! grep -qx "$line" "$regressions"; then
			echo "$line" >>"$regressions"
		fi
	fi
	row "$1" | tee -a "$dir/results.tsv"
}

row() {
	local out=$dir/chaos-$1 cluster
	if [[ ! -f $out/report.json ]]; then
		printf '%s\tBROKEN\t-\t-\t-\t-\t%s\n' "$1" "$(tail -n 1 "$out/output.txt")"
		return
	fi
	cluster=$(awk '$1 == "voters:" { v = $2 } $1 == "readers:" { r = $2 } END { print v "+" r + 0 }' "$out/workload.yaml")
	jq -r --arg cluster "$cluster" '
		([.violations[]? | .bug // "\(.promise)/\(.rule)"] | unique) as $broken
		| [.seed, (if any(.violations[]?; .bug == null) then "VIOLATION" elif $broken != [] then "OPEN-BUG" elif .valid_run then "pass" else "INVALID" end), $cluster,
			([.promises[].examined] | add), (.longest_gap_ms | round), ([0, .cascades[].clock_ms] | max | round),
			($broken + (.invalid_because // []) | join("; "))]
		| @tsv' "$out/report.json"
}
export -f run row

seeds=$(seq $((first + ${share%/*})) "${share#*/}" "$last")
mkdir -p "$dir"
printf 'seed\tresult\tcluster\texamined\tgap_ms\tcascade_clock_ms\twhy\n' | tee "$dir/results.tsv"
xargs -P "$jobs" -I SEED bash -c 'run SEED' <<<"$seeds"
awk -F '\t' -v all="$(wc -w <<<"$seeds")" '$2 == "pass" { passed++ } END { printf "%d of %d passed\n", passed, all; exit passed != all }' "$dir/results.tsv"
