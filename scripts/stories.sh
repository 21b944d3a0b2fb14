#!/usr/bin/env bash
# Runs each story in a process of its own. The arguments go to `go test -c`, and RUN selects stories by name.
# Each is first played on the fake clock. Those that say they need real processes are then played in real time: the light
# ones, AT_ONCE at a time, and then the heavy ones. BELAY_CLOCK=real, or BELAY_BIN, plays them all so.
# ONLY=fake stops after the fake clock. ONLY=light and ONLY=heavy then play one kind of what that has left.
set -euo pipefail
cd "$(dirname "$0")/../test/stories"

work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
go test -c -o "$work/stories.test" "$@" .
go -C ../../tools/s3 tool -n versitygw >/dev/null # or many stories would build it at once

# play runs one story, and notes how it ended and how many seconds it took.
play() {
	../../scripts/await-idle.sh
	local began=$SECONDS outcome=passed
	"$work/stories.test" -test.run "^$1\$" -test.parallel 3 -test.timeout "$limit" >"$work/$1.log" 2>&1 || outcome=failed
	if grep -q 'NEEDS REAL PROCESSES: ' "$work/$1.log"; then
		echo "$1" >>"$work/real"
	else
		echo "$outcome $((SECONDS - began)) $1 ($BELAY_CLOCK clock)" >>"$work/outcomes"
	fi
}
export -f play
export work GORACE=atexit_sleep_ms=0

# callers prints the functions that call one whose name matches a pattern.
callers() {
	awk -v called="[^A-Za-z]($1)[(]" '/^func / { name = $2; sub(/[(].*/, "", name); next } $0 ~ called { print name }' ./*_test.go
}

# playAll plays the stories that it reads, so many at a time.
playAll() {
	# shellcheck disable=SC2016 # The inner shell expands it.
	xargs -r -P "$1" -n 1 bash -c 'play "$0"'
}

# Neighbours in a file are alike. The order of their names read backwards keeps the costly ones apart.
spread() { rev | LC_ALL=C sort | rev; }

"$work/stories.test" -test.list "${RUN:-.}" | grep -E '^(Test|Fuzz|Example)' | spread >"$work/all"
callers "heavy|$(callers heavy | grep . | paste -sd '|')" | grep ^Test >"$work/heavy"

cores=$(nproc)
few=$((cores < 4 ? cores : 4))
touch "$work/outcomes" "$work/real"
left=../../bin/stories-for-real-time.txt
if [[ ${BELAY_CLOCK:-} == real || -n ${BELAY_BIN:-} ]]; then
	cp "$work/all" "$work/real"
elif [[ ${ONLY:-} == light || ${ONLY:-} == heavy ]]; then
	grep -xFf "$left" "$work/all" >"$work/real" || [[ -f $left ]]
else
	# A busy machine cannot fail these, so they take every core.
	BELAY_CLOCK=fake limit=20m GOMAXPROCS=$few playAll $((cores + 1)) <"$work/all"
	echo "$(wc -l <"$work/outcomes") stories on the fake clock took $SECONDS s, and $(wc -l <"$work/real") need real processes."
	mkdir -p "$(dirname "$left")"
	[[ ${ONLY:-} != fake ]] || cp "$work/real" "$left"
fi
export BELAY_CLOCK=real limit=30m
if [[ ${ONLY:-light} == light ]]; then
	GOMAXPROCS=$few playAll "${AT_ONCE:-$(((cores + 2) / 2))}" < <(grep -vxFf "$work/heavy" "$work/real" | spread)
fi
# A heavy story needs several cores to keep its limits. On a small machine each runs alone.
if [[ ${ONLY:-heavy} == heavy ]]; then
	playAll $(((cores + 4) / 6 > 1 ? (cores + 4) / 6 : 1)) < <(grep -xFf "$work/heavy" "$work/real" | spread)
fi

failed=$(awk '$1 == "failed" { print $3 }' "$work/outcomes")
for name in $failed; do
	cat "$work/$name.log"
done
echo "The stories took $SECONDS s. The slowest:"
sort -k2,2nr "$work/outcomes" | awk 'NR <= 10 { print "  " $2 " s", $3, $4, $5 }'
awk '$1 == "failed" { print "FAIL", $3, $4, $5 }' "$work/outcomes"
echo "stories: $(grep -c ^passed "$work/outcomes") passed, $(wc -w <<<"$failed") failed"
[[ -z $failed ]]
