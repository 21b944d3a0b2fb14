#!/usr/bin/env bash
# scripts/measure.sh, and then the retries, the cascades, and the worst check p99 of every two seconds.
OUT=$(mktemp -d)
export OUT
scripts/measure.sh "$@"
jq -r '
	([.timeline.checks | range(0; length; 2) as $k | [.[$k:$k + 2][].p99] | max | round] | join(" ")),
	(.answers | with_entries(select(.key | test("retry|fail"))) | tostring),
	([.cascades[] | [.at_s, .notice_ms, .ms, .resume_ms, .blocks] | map(round) | join("/")] | join(" "))
' "$OUT/report.json"
rm -rf "$OUT"
