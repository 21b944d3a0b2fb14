#!/usr/bin/env bash
# Runs flood.yaml with each validator on 2 cores, and asks for /metrics on a new connection twice a second meanwhile.
# It prints the judge's figures, the slowest /metrics in each flood, and the leaders that each validator saw.
# It needs about 16 quiet cores, and takes four minutes.
#
#   scripts/flood-run.sh runs/flood
set -euo pipefail

dir=${1:?usage: flood-run.sh DIR} meridian=${MERIDIAN:-bin/meridian} belay=${BELAY:-bin/belay}
rm -rf "$dir"
mkdir -p "$dir"
"$meridian" run "${WORKLOAD:-workloads/flood.yaml}" --out "$dir" --validator-cores 2 --belay "$belay" >"$dir.log" 2>&1 &
run=$!
trap 'kill "$run" 2>/dev/null || true' EXIT
until [[ -f $dir/endpoints.json ]]; do
	kill -0 "$run"
	sleep 0.2
done

# scrape notes when it asked, curl's exit code, the seconds taken, and how many new leaders the validator has seen.
scrape() {
	while kill -0 "$run" 2>/dev/null; do
		curl -s -m 10 -w '\ntook %{exitcode} %{time_total}\n' "$2/metrics" |
			awk -v port="$1" -v at="$(date +%s.%N)" '/^belay_log_leader_changes_total/ {seen = $2} /^took/ {print port, at, $2, $3, seen}' || true
		sleep 0.5
	done >>"$dir/scrapes.txt"
}
while read -r port url; do
	scrape "$port" "$url" &
done < <(node -p 'require(process.argv[1]).validators.map(v => `public ${v.rpc}\nadmin ${v.admin}`).join("\n")' "$(realpath "$dir/endpoints.json")")
status=0
wait "$run" || status=$?
wait

node - "$(realpath "$dir")" <<'END'
const dir = process.argv[2], report = require(`${dir}/report.json`), start = Date.parse(report.start) / 1000
const scrapes = require('fs').readFileSync(`${dir}/scrapes.txt`, 'utf8').trim().split('\n').map(line => line.split(' '))
const worst = all => all?.length ? Math.round(Math.max(...all)) : '-'
for (const [k, flood] of report.floods.entries()) {
	const event = report.events.filter(e => e.do == 'flood')[k]
	// Exit code 7 is a validator that has been killed.
	const slowest = port => worst(scrapes.filter(([p, at, code]) => p == port && code != 7 && at - start > event.start_s && at - start < event.end_s).map(s => 1000 * s[3]))
	console.log(`${flood.with}: halt ${worst(flood.halt_ms)}, notice ${worst(flood.notice_ms)}, sequencers ${Math.round(flood.sequencer_check_ms.p99)},`,
		`entry points ${Math.round(flood.check_ms.p99)}, /metrics ${slowest('public')} (admin ${slowest('admin')}); ${event.detail.match(/\d+ requests\/s/)}`)
}
console.log(`valid ${report.valid_run}, violations [${(report.violations ?? []).map(v => v.rule)}], ${Math.round(report.validator_memory_mb)} MB,`,
	`${worst(scrapes.map(s => s[4] || 0))} leaders; outside floods: sequencers ${Math.round(report.sequencer_check_ms.p99)}, entry points ${Math.round(report.check_ms.p99)}`)
END
exit "$status"
