#!/usr/bin/env bash
# Runs a workload with programs that have phases.patch, and records what phases.py needs. It needs root, for perf.
#
#   journal/experiments/phases.sh FOLDER workloads/target.yaml --agents
set -u
here=$(dirname "$0") && export PROBE=$1 && shift && mkdir -p "$PROBE" && OUT=$(mktemp -d) && export OUT
python3 "$here/phases.py" sample "$PROBE" &
sampler=$!
perf record -q -a -g -F 49 -e cpu-clock -k CLOCK_REALTIME -o "$OUT/perf.data" -- \
	"$here/../../scripts/measure.sh" "$@" | tee "$PROBE/summary.txt"
kill $sampler
cp "$OUT/report.json" "$PROBE"
perf script -i "$OUT/perf.data" -F pid,time,ip,sym 2>/dev/null | python3 "$here/phases.py" fold "$PROBE"
tail -n 300 "$OUT"/nodes/validator-*/log >"$PROBE/logs.txt"
rm -rf "$OUT"
