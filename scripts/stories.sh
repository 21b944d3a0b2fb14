#!/usr/bin/env bash
# Runs each story in a process of its own. The arguments go to `go test -c`, and RUN selects stories by name.
# AT_ONCE sets how many light ones run at a time. In one process the heavy stories would run one after another, as their chains would share it.
set -euo pipefail
cd "$(dirname "$0")/../test/stories"

work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
go test -c -o "$work/stories.test" "$@" .

# play runs one story, and notes how it ended and how many seconds it took.
play() {
	local began=$SECONDS outcome=passed
	"$work/stories.test" -test.run "^$1\$" -test.parallel 3 -test.timeout 30m >"$work/$1.log" 2>&1 || outcome=failed
	echo "$outcome $((SECONDS - began)) $1" >>"$work/outcomes"
}
export -f play
export work

# callers prints the functions that call one whose name matches a pattern.
callers() {
	awk -v called="[^A-Za-z]($1)[(]" '/^func / { name = $2; sub(/[(].*/, "", name); next } $0 ~ called { print name }' ./*_test.go
}

# playAll plays the stories that it reads, so many at a time, at a niceness.
playAll() {
	# shellcheck disable=SC2016 # The inner shell expands it.
	nice -n "$2" xargs -r -P "$1" -n 1 bash -c 'play "$0"'
}

# Neighbours in a file are alike. The order of their names read backwards keeps the costly ones apart.
"$work/stories.test" -test.list "${RUN:-.}" | grep -E '^(Test|Fuzz|Example)' | rev | LC_ALL=C sort | rev >"$work/all"
callers "heavy|$(callers heavy | grep . | paste -sd '|')" | grep ^Test >"$work/heavy"

# A heavy story needs several cores, so all else gives way to it. On a small machine each runs alone.
cores=$(nproc)
playAll $(((cores + 7) / 8)) 0 < <(grep -xFf "$work/heavy" "$work/all") &
((cores > 8)) || wait
GOMAXPROCS=$((cores < 4 ? cores : 4)) playAll "${AT_ONCE:-$(((cores + 2) / 2))}" 10 < <(grep -vxFf "$work/heavy" "$work/all")
wait

failed=$(awk '$1 == "failed" { print $3 }' "$work/outcomes")
for name in $failed; do
	cat "$work/$name.log"
done
echo "The stories took $SECONDS s. The slowest:"
sort -k2,2nr "$work/outcomes" | awk 'NR <= 10 { print "  " $2 " s", $3 }'
for name in $failed; do
	echo "FAIL $name"
done
echo "stories: $(grep -c ^passed "$work/outcomes") passed, $(wc -w <<<"$failed") failed"
[[ -z $failed ]]
