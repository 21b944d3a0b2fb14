#!/usr/bin/env bash
# cost-of-a-log.sh BIN WORKLOAD SECONDS: a judged run with agents and no AVX-512. It prints the validators' time for each
# log that was digested in its first SECONDS, in ns and by kind of work. It needs perf and jq.
out=$(mktemp -d)
trap 'rm -rf "$out"' EXIT
GODEBUG=cpu.avx512f=off "$1/meridian" run "$2" --agents --validator-cores 2 --out "$out/run" >"$out/text" 2>&1 &
run=$!
logs() {
	for url in $(jq -r '.validators[].rpc' "$out/run/endpoints.json" 2>/dev/null); do curl -sm 3 "$url/metrics"; done |
		awk '/^belay_digest_logs_total.*"first"/ { n += $2 } END { printf "%d\n", n }'
}
while kill -0 $run && (($(logs) < 100000)); do sleep 0.5; done
pids=$(for pid in $(pgrep -f "^$(realpath "$1")/belay"); do grep -qa agent "/proc/$pid/cmdline" || echo "$pid"; done | paste -sd,)
before=$(logs)
perf record -q -e cpu-clock -F 499 -g -o "$out/perf" -p "$pids" -- sleep "$3"
count=$(($(logs) - before))
wait $run
jq -r -f "$(dirname "$0")/../../scripts/measure.jq" "$out/run/report.json" | sed 's/cascade.*cores/cores/; s/ agents.*;/;/'
perf script -i "$out/perf" -F ip,sym 2>/dev/null | awk -v logs=$count 'BEGIN { RS = "" }
	{ kind = "" }
	/asm_exc_page_fault/ { kind = "new-pages" }
	!kind && /gcBgMarkWorker|gcAssistAlloc|bgsweep|bgscavenge/ { kind = "gc" }
	!kind && /transfers\./ { kind = "rest" }
	!kind && /f1600x4|StateX4|sumFour.abi0|absorbFour/ && /bulk\.|ethrpc\.|\.PackAs/ { kind = "keccak" }
	!kind && /bulk\.|ethrpc\.(receiptRoot|join)|\.PackAs|\.remember|\.sumOf/ { kind = "hash" }
	!kind && /ethrpc\.(readFrames|fold|.*draft|.*Logs|.*Compact)|persistConn/ { kind = "receive" }
	!kind && /Digester\)\.run/ { kind = "match" }
	{ samples[kind ? kind : "rest"]++ }
	END { for (kind in samples) printf "%s %d, ", kind, samples[kind] * 2e6 / logs; print logs " logs" }'
