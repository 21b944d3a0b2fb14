#!/usr/bin/env bash
# Puts defects into Belay, one at a time, and fails unless the simulation alone finds each, or else a test that is named here.
# A defect reshuffles a seed, which may then meet some other, rare bug. So it counts as found only once it
# has broken one rule in two seeds, and the clean build breaks that rule in none.
# The sources are not touched. An argument picks defects by name.
# SEEDS and CORES bound the search. With SEEDS=0 it only checks that each defect still applies.
# A defect that needs a rare meeting of faults names them, and both builds then draw only those. FAULTS does that for all.
set -euo pipefail
cd "$(dirname "$0")/.."
only=${1:-}
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
survivors=0 first=0 restores=false seeds=${SEEDS:-2000} cores=${CORES:-$(nproc)}

# violations BUILD FIRST COUNT prints the seed of each, a tab, and its promise and rule.
violations() {
	{ "$scratch/$1" -seed "$2" -seeds "$3" -cores "$cores" -only "$faults" -restores="$restores" -keep-going 2>/dev/null || true; } >"$scratch/report"
	grep -q "^$3 seeds, " "$scratch/report" || { echo "the $1 build did not run its $3 seeds from $2" >&2 && exit 1; }
	sed -nE 's/^seed ([0-9]+) breaks ([a-z]+) at [0-9.]+: ([^:]*).*/\1\t\2: \3/p' "$scratch/report" | sort -n
}

((seeds == 0)) || go run ./test/simulation/build -o "$scratch/clean"

# search sets found to the first two seeds in which the defective build breaks a rule that the clean one keeps.
search() {
	local from step=$((20 * cores)) anyway="$scratch/broken anyway by $faults from $first, $restores"
	[[ -f $anyway ]] || violations clean "$first" $(((seeds + step - 1) / step * step)) >"$anyway"
	found='' && : >"$scratch/broken"
	for ((from = 0; from < seeds && ${#found} == 0; from += step)); do
		violations defective $((first + from)) "$step" >>"$scratch/broken"
		found=$(awk -F '\t' 'FILENAME == ARGV[1] { anyway[$2]; next }
			!($2 in anyway) { if ($2 in first) { print "Seeds " first[$2] " and " $1 " break " $2; exit } first[$2] = $1 }' "$anyway" "$scratch/broken")
	done
}

# plant NAME FILE OLD NEW writes a defective copy of the file, and returns false if that defect is not to be run.
plant() {
	local source
	[[ $1 =~ $only ]] || return 1
	source=$(<"internal/$2")
	if [[ $source != *"$3"* ]]; then
		echo "$1: $2 no longer has: $3" >&2
		exit 1
	fi
	((seeds > 0)) || return 1
	rm -rf "$scratch/internal" && mkdir -p "$scratch/internal/$(dirname "$2")"
	printf '%s\n' "${source/"$3"/"$4"}" >"$scratch/internal/$2"
}

# defect NAME FILE OLD NEW [FAULTS]
defect() {
	local faults=${FAULTS:-${5:-}} found
	plant "$@" || return 0
	go run ./test/simulation/build -defects "$scratch/internal" -o "$scratch/defective"
	search
	printf '| %s | %s |\n' "$1" "${found:-**not found**}${faults:+, with only \`${faults//|/\\|}\`}"
	[[ -n $found ]] || survivors=$((survivors + 1))
}

# tested NAME FILE OLD NEW PACKAGE TEST is for a defect that the simulation cannot find. The test must pass without it, and fail with it.
tested() {
	plant "$@" || return 0
	printf '{"Replace": {"%s": "%s"}}' "$PWD/internal/$2" "$scratch/internal/$2" >"$scratch/overlay.json"
	if go test -run "^$6\$" "./$5" >/dev/null && [[ $(go test -vet=off -overlay "$scratch/overlay.json" -run "^$6\$" "./$5") == *"--- FAIL: $6 "* ]]; then
		printf '| %s | Not the simulation, but `%s` |\n' "$1" "$6"
	else
		printf '| %s | **not found** by `%s` |\n' "$1" "$6"
		survivors=$((survivors + 1))
	fi
}

echo '| Defect | What finds it |'
echo '|---|---|'

# Guards, disabled.
defect 'A check is answered from an unconfirmed state' check/round.go 'settled: c.Sources() == nil}' 'settled: true}; if c.Sources() != nil { r.snapshot = c.Replica.Load() }'
defect 'A confirmation may be older than the question' cluster/tally.go 't.began.Before(q.Arrived)' 't.began.Before(q.Arrived.Add(-500 * time.Millisecond))'
defect 'A validator need not catch up with the voters' cluster/tally.go '!t.reaches(q.first.mark)' 't.secured == nil'
defect 'A halt is acknowledged unconfirmed' quorum/change.go $'if snapshot, err = a.Read(ctx); err != nil {\n\t\treturn nil, ErrOutcomeUnknown' \
	$'if snapshot = a.Replica.Load(); false {\n\t\treturn nil, ErrOutcomeUnknown' '^halt$'
defect 'A diverged validator answers' quorum/read.go ' && !a.Health.Diverged()' ''
defect 'A noted digest is never offered again' recovery/lost_digests.go 'return n.reached[head] == head' 'return false'
defect 'Cross-safe ignores settlement' check/evidence.go 'posted := e.SettlementStands()' 'posted := true'
defect 'Notices are served unconfirmed' validator/read.go $'v.quorum.Read(ctx)\n\tif err != nil {\n\t\treturn nil, err\n\t}\n\treturn v.noticesIn(' \
	$'v.replica.Load(), error(nil)\n\t_ = err\n\treturn v.noticesIn('

# The gate, with one of its steps left out.
defect 'Nothing waits for a sign of life' verdict/frozen.go 'w.MovedSince, w.builtLater = since, slowBeyondLag' '_ = since'
defect 'A rollback does not ask settlement' verdict/drops.go 'l.mayFall(d) && ' '' 'under a batch'
defect 'A chain is sent back without asking settlement' verdict/off_branch.go 'l.settlement.HeadStands(l.settlementLive(&s.Suspicion, s.shownFor)) && ' ''
defect 'Finality is not asked for again' verdict/rule_settlement.go 'through(l.final.Due(0))' 'through(l.now.Add(-MaxLag))' 'about finality'

# Wrong answers and stalls that an earlier version had, put back.
defect 'A node that restarts behind shows a rollback' verdict/low_head.go $'low.rewound && r.hasLasted(low, agreed) && !r.showsNoLowHead(agreed) {\n\t\t\treturn low.to + 1, low.since.Add(lowHeadLasts)' $'low.to >= agreed.Posted && low.to < agreed.Top && r.hadShown(agreed, low.to+1) {\n\t\t\treturn low.to + 1, low.since' 'restarts behind'
defect 'A frozen node is heard' verdict/frozen.go 'return n.BlockTime > 0 && lasted >=' 'return false && lasted >=' 'nodes freeze|^rollback$'
defect 'An abandon is one event' safety/abandon.go 't.chains[i].Abandoned != nil && t.upholdAbandon(i)' 't.chains[i].Abandoned != nil && t.before.chains[i].Abandoned == nil && t.upholdAbandon(i)' 'goes dark'
defect 'An announcement does not ask settlement' verdict/announced.go 'l.unposted(&a.wait) && ' '' 'under a batch'
defect 'A match with a forgotten block counts as final' ingest/digest/matching.go 'final != s.link.Hash ||' 'final != s.link.Hash && false ||' 'alone reads'
defect "A peer's page is spoiled" logindex/wire.go 'return p, rest[len(data):]' 'p.Entries[0]++; return p, rest[len(data):]' 'empty disk|^crash$'

# Each of these goes just beyond something that the judge excuses.
defect 'Settlement that is unread for 3 s has no batch' verdict/unposted.go 'return s.Read(settlement, now) && peersAsked' \
	'return (s.Read(settlement, now) || now.Sub(s.Since) > 3*time.Second) && peersAsked' 'under a batch|node dies|nodes freeze'
defect 'A notice waits for three blocks after a reorganization' verdict/unposted.go 'head.tip.Number <= turned' 'head.tip.Number <= turned+2' 'reorganizes|^rollback$'
restores=true defect 'A restore forgets the halts' safety/restored.go 't.succession = t.successionAfterRestore()' \
	't.succession, t.halts = t.successionAfterRestore(), haltLog{}; t.inForce = nil' '^halt$'
first=7400000
defect 'An age ignores what a block depends on' safety/buried.go 'return s.buried[age-1].result[index]' 'return s.buried[age-1].ceiling[index]'
defect 'An age is a second short' safety/buried.go '.time() < seconds }' '.time()+1 < seconds }'

first=900000
defect 'A stream applies blocks below its level' blockstream/events.go 'through := v.height(v.Vouched)' 'through := v.height(max(v.Vouched-1, 1))'
defect 'A stream keeps blocks whose level has fallen' blockstream/undo.go 'live.Number > head; {' 'false; {'
defect 'An undo goes a block too deep' blockstream/undo.go 'live = v.chain().At(max(head, v.keptBy(fall.New))).Block' \
	'live = v.chain().At(max(v.height(api.Finalized), max(head, 1)-1)).Block'
defect 'A subscriber takes a view from before it came' blockstream/feed.go 'if hasAnswer && isFresh {' 'if _ = isFresh; hasAnswer {'
defect 'A wait goes by the height alone' blockstream/await.go 'case c.IsLive(b) && b.Number <=' 'case b.Number <='

first=1000000000000 derived='derived chain|rollup nodes|under a batch|and a return'
defect 'Cross-safe rests on a reading that is 1 s old' check/derived.go 'true, e.window(0))' 'true, e.window(verdict.BlockAllowance))' 'leaves the source'
defect 'A rollup node that has synced earns a credit' verdict/derivations.go '!shown.Covers(q.agreed.At(n))' 'false' 'nodes sync'
defect 'A safe block falls with no rival' verdict/derived.go 'if s.About.Number <= p.agreed.Posted {' 'if true {' "$derived"
defect 'A block that is due afresh is proof' verdict/hearing.go 'if !c.Has(lost) ||' 'if true ||' 'has reappeared'
defect 'A rival un-posts nothing for 5 s' verdict/derived.go 'return noLongerSafe ||' 'return l.now.Sub(d.Since) > 5*time.Second && noLongerSafe || l.now.Sub(d.Since) > 5*time.Second &&' 'leaves the source'

# What the simulation does not find. journal/simulation.md says why.
tested 'A restarted voter counts before it has recovered' cluster/barrier.go 'serving.RosterAt, index)' '0*serving.RosterAt, index)' internal/cluster TestNothingOlderIsShownAfterwards
tested 'Support is reused for another state' check/support.go ' && s.state == state' '' internal/check TestSupportIsNotReusedForAnotherStateOrForLong
tested 'A fall is applied on another basis' safety/fall.go ' || f.Settlement != t.settlement.revision' '' \
	internal/verdict TestARecordThatIsHeldUpAcrossAReorganizationIsRefused
tested 'A refutation is applied on another basis' safety/refutation.go 'r.Basis != nil && (r' 'false && (r' \
	internal/verdict TestARecordThatIsHeldUpAcrossAReorganizationIsRefused
tested 'A refutation uses readings from before the block' verdict/proof.go 's.evidence(MaxLag, now), f.Block' 'Lately(now), f.Block' \
	internal/verdict TestARefutationNeedsALateReplyOfTheChainAsWellAsOfSettlement
tested 'Evidence may be older than its suspicion' verdict/gate.go 'later(s.Due(late), now.Add(-MaxLag))' 'now.Add(-MaxLag)' internal/verdict TestANodeThatTrailsARollbackDoesNotUndoIt
tested 'Only the first two validators look at a block' ingest/digest/planner.go 'if t.unclaimed.Total <' 'if all >= 2 || t.unclaimed.Total <' \
	internal/ingest/digest TestABlockGoesToEveryValidatorInTurnUntilOneCanDecideIt
tested "Belay's own outage counts as silence" ingest/watch/hearing.go 'silent[k] && !silent[0] {' 'silent[k] {' \
	internal/ingest/watch TestSilenceCountsOnlyWhileTheValidatorRunsAndHearsSettlement
tested "A restore forgets the backup's fallen blocks" safety/restored.go 'c.Uncompared, c.ahead = true, nil' \
	'c.Uncompared, c.ahead, c.voided = true, nil, nil; for it := c.gone.Iterator(); !it.Done(); { key, _, _ := it.Next(); c.gone = c.gone.Delete(key) }' \
	internal/safety TestScripts
tested 'A block stands afresh by its sources as they were agreed' verdict/derived.go '!hope.borneOut(' 'false && !hope.borneOut(' \
	test/stories TestDerived_NoBlockStandsAfreshByALogThatHasGoneAgain
exit "$survivors"
