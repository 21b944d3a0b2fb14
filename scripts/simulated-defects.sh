#!/usr/bin/env bash
# Puts defects into Belay, one at a time, and fails unless the simulation alone finds each. A violation counts only if
# the clean build breaks that rule in none of the seeds: a defect reshuffles a seed, which may then meet some other bug.
# The sources are not touched. An argument picks defects by name.
# SEEDS and CORES bound the search. With SEEDS=0 it only checks that each defect still applies.
# A defect that needs a rare meeting of faults names them, and both builds then draw only those. FAULTS does that for all.
set -euo pipefail
cd "$(dirname "$0")/.."
only=${1:-}
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
survivors=0 seeds=${SEEDS:-5000}

# violations runs a build from a seed on, and prints the seed, the promise and the rule of each, and then how many seeds it ran.
violations() {
	{ "$scratch/$1" -seed "$2" -seeds "$((seeds - $2))" -cores "${CORES:-$(nproc)}" -only "$faults" "${@:3}" 2>/dev/null || true; } |
		sed -nE 's/^seed ([0-9]+) breaks ([a-z]+) at [0-9.]+: ([^:]*).*/\1 \2: \3/p; s/^([0-9]+) seeds, .*/\1/p'
}

((seeds == 0)) || go run ./test/simulation/build -o "$scratch/clean"

# search prints the first violation of a rule that the defective build breaks and the clean one keeps.
search() {
	local from=0 report anyway="$scratch/broken anyway by $faults"
	[[ -f $anyway ]] || violations clean 0 -keep-going | sed -nE 's/^[0-9]+ //p' >"$anyway"
	while ((from + 1 < seeds)); do
		report=$(violations defective "$from")
		if grep ' ' <<<"$report" | grep -vFf "$anyway" | sort -n | sed -n '1s/^/seed /p' | grep .; then
			return
		fi
		from=$((from + $(tail -1 <<<"$report")))
	done
}

# defect NAME FILE OLD NEW [FAULTS]
defect() {
	local name=$1 faults=${FAULTS:-${5:-}} source found
	[[ $name =~ $only ]] || return 0
	rm -rf "$scratch/internal"
	source=$(<"internal/$2")
	if [[ $source != *"$3"* ]]; then
		echo "$name: $2 no longer has: $3" >&2
		exit 1
	fi
	((seeds > 0)) || return 0
	mkdir -p "$scratch/internal/$(dirname "$2")"
	printf '%s\n' "${source/"$3"/"$4"}" >"$scratch/internal/$2"
	go run ./test/simulation/build -defects "$scratch/internal" -o "$scratch/defective"
	found=$(search)
	printf '| %s | %s |\n' "$name" "${found:-**not found**}${faults:+, with only \`${faults//|/\\|}\`}"
	[[ -n $found ]] || survivors=$((survivors + 1))
}

echo '| Defect | What the simulation finds |'
echo '|---|---|'

# Guards, disabled.
defect 'A check is answered from an unconfirmed state' validator/inquiry.go 'confirmed.State != q.State' 'false && confirmed != nil'
defect 'A confirmation may be older than the question' cluster/tally.go 't.began.Before(q.Arrived)' 't.began.Before(q.Arrived.Add(-500 * time.Millisecond))'
defect 'A validator need not catch up with the voters' cluster/tally.go '!t.reaches(q.first.mark)' 't.secured == nil'
defect 'A restarted voter counts before it has recovered' cluster/barrier.go 'admittedAt, index)' '0*admittedAt, index)'
defect 'A halt is acknowledged unconfirmed' validator/halt.go $'if snapshot, err = v.read(ctx); err != nil {\n\t\treturn nil, errOutcomeUnknown' \
	$'if snapshot = v.replica.Load(); false {\n\t\treturn nil, errOutcomeUnknown'
defect 'Support is reused for another state' verdict/support.go 's.state == state && ' ''
defect 'A refutation uses readings from before the block' verdict/proof.go 's.evidence(MaxLag, now), f.Block' 'Lately(now), f.Block'
defect 'A diverged validator answers' validator/validator.go ' && !v.health.Diverged()' ''
defect 'Cross-safe ignores settlement' verdict/check.go $'api.CrossSafe:\n\t\treturn e.SettlementStands()' $'api.CrossSafe:\n\t\treturn true'
defect 'Notices are served unconfirmed' validator/read.go $'([]api.Notice, error) {\n\tsnapshot, err := v.read(ctx)' \
	$'([]api.Notice, error) {\n\tsnapshot, err := v.replica.Load(), error(nil)'

# The gate, with one of its steps left out.
defect 'Nothing waits for a sign of life' verdict/nodes.go 'w.MovedSince = since' '_ = since'
defect 'Evidence may be older than its suspicion' verdict/gate.go 'later(s.Due(late), now.Add(-MaxLag))' 'now.Add(-MaxLag)'
defect 'A fall is applied on another basis' safety/fall.go ' || f.Settlement != t.settlement.revision' ''
defect 'A refutation is applied on another basis' safety/refutation.go 'r.Basis != nil && (r' 'false && (r'
defect 'A rollback does not ask settlement' verdict/rule.go ' || !l.unposted(&l.absent)' ''
defect 'A chain is sent back without asking settlement' verdict/rule.go 'l.settlement.stands(l.settlement.moving(l.ask(&l.AskSettlement, &l.astray, MaxLag), late)) && ' ''
defect 'Finality is not asked for again' verdict/rule.go 'through(l.final.Due(0))' 'through(l.now.Add(-MaxLag))'

# Wrong answers and stalls that an earlier version had, put back.
defect 'A node that restarts behind shows a rollback' verdict/reading.go 'd.lasted.Total >= dipLasts' 'd.lasted.Total >= 0'
defect 'A frozen node is heard' verdict/nodes.go 'return n.BlockTime > 0 && lasted >=' 'return false && lasted >='
defect "Belay's own outage counts as silence" validator/hearing.go ' && !silent[0] && next.listened(now) {' ' {'
defect 'An abandon is one event' safety/abandon.go 't.chains[i].Abandoned != nil && t.upholdAbandon(i)' 't.chains[i].Abandoned != nil && t.before.chains[i].Abandoned == nil && t.upholdAbandon(i)'
defect 'An announcement does not ask settlement' validator/rewind.go 'f.settlement.AwaitUnposted(ctx) != nil' 'false' 'under a batch'
defect 'Only the first two validators look at a block' ingest/digest/planner.go 'if t.unclaimed.Total <' 'if all >= 2 || t.unclaimed.Total <' 'off from a chain|forged message$'
exit "$survivors"
