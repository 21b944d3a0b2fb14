#!/usr/bin/env bash
# Runs a workload with each validator on cores of its own, and prints the processor and the figures, the main ones last.
# A validator gets 4 cores, or 6 for the workloads whose names begin with "target".
# The simulator and the agents share the rest. It needs jq.
#
#   scripts/measure.sh real-peak --agents
#   scripts/measure.sh real-peak --json                                # checks as JSON-RPC calls
#   scripts/measure.sh target --agents --duration 50s                  # only the first 50 s
#   scripts/measure.sh cascades-rival-edges --announce-rewinds=false
#   taskset -c 0-15 scripts/measure.sh peak                            # on half the machine
#   OUT=runs/mine scripts/measure.sh mine.yaml                         # keeps the run's folder
#
# Further arguments go to `meridian run`. Times are in ms. It exits 0 only for a valid run with no violation.
set -euo pipefail

root=$(dirname "$0")/..
workload=${1:?usage: measure.sh WORKLOAD [FLAGS OF meridian run]}
shift
[[ -f $workload ]] || workload=$root/workloads/${workload%.yaml}.yaml
cores=4
[[ $(basename "$workload") != target*.yaml ]] || cores=6
out=${OUT:-$(mktemp -d)}
[[ -n ${OUT:-} ]] || trap 'rm -rf "$out"' EXIT
mkdir -p "$out" && rm -f "$out/report.json"

# The core-seconds for which a virtual machine has waited for its host.
stolen() { awk -v hz="$(getconf CLK_TCK)" '$1 == "cpu" { print int($9 / hz) }' /proc/stat; }

before=$(stolen) status=0
"${MERIDIAN:-$root/bin/meridian}" run "$workload" --out "$out" --validator-cores "$cores" "$@" >"$out/output.txt" 2>&1 ||
	status=$?
awk -F '\t*: ' -v cores="$(nproc)" -v stolen=$(($(stolen) - before)) '
	{ field[$1] = $2 }
	END {
		printf "%s, family %s, %s AVX-512; %d cores; %d core-seconds stolen\n",
			field["model name"], field["cpu family"], field["flags"] ~ /avx512f/ ? "with" : "no", cores, stolen
	}' /proc/cpuinfo
if [[ ! -f $out/report.json ]]; then
	tail -n 5 "$out/output.txt"
	exit 1
fi
grep -o 'too few cores.*' "$out/output.txt" || true
grep -o '^Judged in[^T]*' "$out/output.txt" || true
jq -r -f "$root/scripts/measure.jq" "$out/report.json"
exit $status
