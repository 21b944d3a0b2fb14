#!/usr/bin/env bash
# Checks the models of the agreed log, and that they fail without each of their guards.
# Needs spin and a C compiler: apt-get install spin gcc
# It takes some minutes, and about 6 GB of memory. With --quick, the whole rules are checked
# within smaller bounds, and all of it takes about a minute and a half and 1 GB.
# Arguments change the bounds of the first run, as in: spec/check.sh -DWRONG_DISKS=3
set -euo pipefail

spec=$(cd "$(dirname "$0")" && pwd)
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$work"
checks=0 failures=0 optimize=-O2 table=-w26

# check NAME EXPECTED FLAG...: EXPECTED is "holds", or the property that must break.
check() {
	local name=$1 expected=$2 outcome=unfinished
	shift 2
	cp "$spec/$model" model.pml
	spin "$@" -a model.pml
	cc $optimize -w -DSAFETY -DNOFAIR -DMEMLIM=16000 -o pan pan.c
	./pan -m100000 $table >report || true
	if grep -q 'assertion violated.*acknowledged' report; then
		outcome=durable
	elif grep -q 'assertion violated.*>=2' report; then
		outcome=replicated
	elif grep -q 'assertion violated.*readerIndex' report; then
		outcome=fresh
	elif grep -q 'assertion violated.*log.index' report; then
		outcome=unstuck
	elif grep -q 'assertion violated' report; then
		outcome=alone
	elif grep -q 'errors: 0' report && ! grep -Eq 'too small|not completed|out of memory' report; then
		outcome=holds
	fi
	checks=$((checks + 1))
	[[ $outcome == "$expected" ]] || failures=$((failures + 1))
	printf '%-18s expected %-11s got %-11s %s states\n' "$name" "$expected" "$outcome" "$(awk '/states, stored/ {print $1}' report)"
}

model=returning_voter.pml
if [[ ${1-} == --quick ]]; then
	optimize=-O1 table=-w24
	check "two bootstraps" holds -DBOOTSTRAPS=2 -DWRONG_DISKS=1
	check "two wrong disks" holds -DBOOTSTRAPS=1 -DWRONG_DISKS=2
	check "a clean stop" holds -DSTOPS=1 -DBOOTSTRAPS=1 -DWRONG_DISKS=1
	check "a revival" holds -DNOTES=1 -DBOOTSTRAPS=1 -DWRONG_DISKS=1
else
	check "the whole rule" holds "$@"
	check "two revivals" holds -DNOTES=2 -DSTOPS=1 -DBOOTSTRAPS=1 -DWRONG_DISKS=1
	check "two clean stops" holds -DSTOPS=2 -DBOOTSTRAPS=1 -DWRONG_DISKS=2
fi
check "no distrust" durable -DWITHOUT_DISTRUST -DBOOTSTRAPS=0
check "not all voters" durable -DWITHOUT_ALL_VOTERS -DBOOTSTRAPS=1
check "no commit of all" durable -DWITHOUT_COMMIT_ALL -DBOOTSTRAPS=1
check "no promise" durable -DWITHOUT_PROMISE
check "no old log" durable -DWITHOUT_OLD_LOG -DBOOTSTRAPS=1
check "no majority gate" replicated -DWITHOUT_MAJORITY_GATE -DBOOTSTRAPS=1
optimize_rest=$optimize optimize=-O0 # these end sooner than the compiler would
check "no spending" durable -DWITHOUT_SPENDING -DSTOPS=1 -DBOOTSTRAPS=0
check "not most tickets" durable -DWITHOUT_MOST_TICKETS -DSTOPS=1 -DBOOTSTRAPS=0
check "a broken promise" alone -DWITHOUT_KEEPING_PROMISE -DSTOPS=1 -DBOOTSTRAPS=1 -DWRONG_DISKS=0
check "not the noted log" durable -DWITHOUT_NOTED_LOG -DNOTES=1 -DBOOTSTRAPS=0
check "a promised note" alone -DWITHOUT_ENDING_NOTE -DNOTES=1 -DBOOTSTRAPS=1 -DWRONG_DISKS=0
optimize=$optimize_rest

model=changing_voters.pml
if [[ ${1-} == --quick ]]; then
	check "changes" holds -DREADER=0 -DWRONG_DISKS=1
	check "from two" holds -DREADER=0 -DWRONG_DISKS=1 -DFOUNDERS=3
	check "a reader" holds -DCHANGES=0 -DWRITES=3 -DWRONG_DISKS=1
else
	check "from one voter" holds -DREADER=0
	check "from two" holds -DREADER=0 -DWRONG_DISKS=1 -DFOUNDERS=3
	check "from three" holds -DREADER=0 -DFOUNDERS=7
	check "two bootstraps" holds -DREADER=0 -DCHANGES=1 -DWRITES=2 -DWRONG_DISKS=3 -DBOOTSTRAPS=2
	check "a reader of two" holds -DFOUNDERS=3 -DCHANGES=0 -DWRITES=3
	check "a reader, a change" holds -DCHANGES=1 -DWRITES=3 -DWRONG_DISKS=1
	check "and two changes" holds -DWRONG_DISKS=1
fi
optimize=-O0 # these end sooner than the compiler would
check "no configuration" durable -DWITHOUT_CONFIGURATION -DREADER=0 -DWRONG_DISKS=1
check "not the removed" durable -DWITHOUT_REMOVED -DREADER=0 -DWRONG_DISKS=1 -DFOUNDERS=3
check "no generations" fresh -DWITHOUT_GENERATIONS -DCHANGES=0 -DWRITES=3 -DWRONG_DISKS=1 -DIGNORE_STUCK
check "no generations" unstuck -DWITHOUT_GENERATIONS -DCHANGES=0 -DWRITES=2 -DWRONG_DISKS=1
check "no admission" fresh -DWITHOUT_ADMISSION -DFOUNDERS=7 -DCHANGES=0 -DWRONG_DISKS=0

model=skipped_voter.pml optimize=$optimize_rest
check "a skipped voter" holds
check "and a snapshot" holds -DSNAPSHOTS=1 -DWRONG_DISKS=0 -DSTOPS=0
optimize=-O0
check "no shunning" durable -DWITHOUT_SHUNNING -DSTOPS=0 -DBOOTSTRAPS=3 -DWRONG_DISKS=0
check "no taking part" durable -DWITHOUT_TAKING_PART -DSTOPS=0
check "no witnesses" durable -DWITHOUT_WITNESSES
check "no archive" durable -DWITHOUT_ARCHIVE -DSNAPSHOTS=1 -DWRONG_DISKS=0 -DSTOPS=0

model=displaced_log.pml
check "a displaced log" holds
check "no second review" durable -DWITHOUT_SECOND_REVIEW
check "no marks" durable -DWITHOUT_MARKS

echo "$((checks - failures)) passed, $failures failed"
[[ $failures == 0 ]]
