#!/usr/bin/env bash
# Runs each story in a process of its own, AT_ONCE at a time. The arguments go to `go test -c`, and RUN selects stories by name.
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

# Neighbours in a file are alike, so the order of their names read backwards keeps the heavy ones apart.
# shellcheck disable=SC2016 # The inner shell expands it.
"$work/stories.test" -test.list "${RUN:-.}" | grep -E '^(Test|Fuzz|Example)' | rev | LC_ALL=C sort | rev |
	xargs -P "${AT_ONCE:-$(nproc)}" -n 1 bash -c 'play "$0"'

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
