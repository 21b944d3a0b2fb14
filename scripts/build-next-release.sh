#!/usr/bin/env bash
# Builds a later release of this source, for the strict check's rolling upgrade: scripts/build-next-release.sh bin/belay-next
# Under its rules halts are numbered by tens, so validators that disagreed on the rules in force would diverge.
set -euo pipefail
overlay=$(mktemp -d)
trap 'rm -rf "$overlay"' EXIT
core=$PWD/internal/safety

sed 's/^var LatestRules = /&1 + /' "$core/rules.go" >"$overlay/rules.go"
sed 's|t.lastHalt()+1|&+9*uint64(t.rules/LatestRules)|' "$core/halt.go" >"$overlay/halt.go"
for file in rules.go halt.go; do
	if cmp -s "$core/$file" "$overlay/$file"; then
		echo "$core/$file has changed: mend $0" >&2
		exit 1
	fi
done
printf '{"Replace": {"%s": "%s", "%s": "%s"}}' "$core/rules.go" "$overlay/rules.go" "$core/halt.go" "$overlay/halt.go" >"$overlay/overlay.json"
go build -overlay "$overlay/overlay.json" -o "$1" ./cmd/belay
