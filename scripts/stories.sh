#!/usr/bin/env bash
# Runs each story in a process of its own. The arguments go to `go test -c`, and RUN selects stories by name.
# ONLY=light or ONLY=heavy selects one kind, and AT_ONCE sets how many light ones run at a time.
# In one process the heavy stories would run one after another, as their chains would share it.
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

# playAll plays the stories that it reads, so many at a time.
playAll() {
	# shellcheck disable=SC2016 # The inner shell expands it.
	xargs -r -P "$1" -n 1 bash -c 'play "$0"'
}

# Neighbours in a file are alike. The order of their names read backwards keeps the costly ones apart.
"$work/stories.test" -test.list "${RUN:-.}" | grep -E '^(Test|Fuzz|Example)' | rev | LC_ALL=C sort | rev >"$work/all"
callers "heavy|$(callers heavy | grep . | paste -sd '|')" | grep ^Test >"$work/heavy"

cores=$(nproc)
touch "$work/outcomes"
if [[ ${ONLY:-} != heavy ]]; then
	GOMAXPROCS=$((cores < 4 ? cores : 4)) playAll "${AT_ONCE:-$(((cores + 2) / 2))}" < <(grep -vxFf "$work/heavy" "$work/all")
fi
# A heavy story needs several cores to keep its limits. On a small machine each runs alone.
if [[ ${ONLY:-} != light ]]; then
	playAll $(((cores + 4) / 6 > 1 ? (cores + 4) / 6 : 1)) < <(grep -xFf "$work/heavy" "$work/all")
fi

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
