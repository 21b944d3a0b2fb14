#!/usr/bin/env bash
# Checks the model of a returning voter, and that it fails without each of its guards.
# Needs spin and a C compiler: apt-get install spin gcc
# It takes some minutes, and about 6 GB of memory.
# Arguments change the bounds of the whole rule's run, as in: spec/check.sh -DWRONG_DISKS=3
set -euo pipefail

model=$(cd "$(dirname "$0")" && pwd)/returning_voter.pml
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$work"
failures=0

# check NAME EXPECTED FLAG...: EXPECTED is "holds", or the property that must break.
check() {
	local name=$1 expected=$2 outcome=unfinished
	shift 2
	cp "$model" model.pml
	spin "$@" -a model.pml
	cc -O2 -w -DSAFETY -DNOFAIR -DMEMLIM=16000 -o pan pan.c
	./pan -m100000 -w26 >report || true
	if grep -q 'assertion violated.*acknowledged' report; then
		outcome=durable
	elif grep -q 'assertion violated.*>=2' report; then
		outcome=replicated
	elif grep -q 'assertion violated' report; then
		outcome=alone
	elif grep -q 'errors: 0' report && ! grep -Eq 'too small|not completed|out of memory' report; then
		outcome=holds
	fi
	[[ $outcome == "$expected" ]] || failures=$((failures + 1))
	printf '%-16s expected %-11s got %-11s %s states\n' "$name" "$expected" "$outcome" "$(awk '/states, stored/ {print $1}' report)"
}

check "the whole rule" holds "$@"
check "no distrust" durable -DWITHOUT_DISTRUST -DREFOUNDINGS=0
check "not all seats" durable -DWITHOUT_ALL_SEATS -DREFOUNDINGS=1
check "no commit of all" durable -DWITHOUT_COMMIT_ALL -DREFOUNDINGS=1
check "no promise" durable -DWITHOUT_PROMISE
check "no old folder" durable -DWITHOUT_OLD_FOLDER -DREFOUNDINGS=1
check "no majority gate" replicated -DWITHOUT_MAJORITY_GATE -DREFOUNDINGS=1

echo "$((7 - failures)) passed, $failures failed"
[[ $failures == 0 ]]
