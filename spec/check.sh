#!/usr/bin/env bash
# Checks the model of a returning voter, and that it fails without each of its guards.
# Needs spin and a C compiler: apt-get install spin gcc
# It takes some minutes, and about 6 GB of memory. With --quick, the whole rule is checked
# within smaller bounds, and all of it takes about a minute and 1 GB.
# Arguments change the bounds of the whole rule's run, as in: spec/check.sh -DWRONG_DISKS=3
set -euo pipefail

model=$(cd "$(dirname "$0")" && pwd)/returning_voter.pml
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$work"
checks=0 failures=0 optimize=-O2 table=-w26

# check NAME EXPECTED FLAG...: EXPECTED is "holds", or the property that must break.
check() {
	local name=$1 expected=$2 outcome=unfinished
	shift 2
	cp "$model" model.pml
	spin "$@" -a model.pml
	cc $optimize -w -DSAFETY -DNOFAIR -DMEMLIM=16000 -o pan pan.c
	./pan -m100000 $table >report || true
	if grep -q 'assertion violated.*acknowledged' report; then
		outcome=durable
	elif grep -q 'assertion violated.*>=2' report; then
		outcome=replicated
	elif grep -q 'assertion violated' report; then
		outcome=alone
	elif grep -q 'errors: 0' report && ! grep -Eq 'too small|not completed|out of memory' report; then
		outcome=holds
	fi
	checks=$((checks + 1))
	[[ $outcome == "$expected" ]] || failures=$((failures + 1))
	printf '%-16s expected %-11s got %-11s %s states\n' "$name" "$expected" "$outcome" "$(awk '/states, stored/ {print $1}' report)"
}

if [[ ${1-} == --quick ]]; then
	optimize=-O1 table=-w24
	check "two bootstraps" holds -DBOOTSTRAPS=2 -DWRONG_DISKS=1
	check "two wrong disks" holds -DBOOTSTRAPS=1 -DWRONG_DISKS=2
else
	check "the whole rule" holds "$@"
fi
check "no distrust" durable -DWITHOUT_DISTRUST -DBOOTSTRAPS=0
check "not all voters" durable -DWITHOUT_ALL_VOTERS -DBOOTSTRAPS=1
check "no commit of all" durable -DWITHOUT_COMMIT_ALL -DBOOTSTRAPS=1
check "no promise" durable -DWITHOUT_PROMISE
check "no old log" durable -DWITHOUT_OLD_LOG -DBOOTSTRAPS=1
check "no majority gate" replicated -DWITHOUT_MAJORITY_GATE -DBOOTSTRAPS=1

echo "$((checks - failures)) passed, $failures failed"
[[ $failures == 0 ]]
