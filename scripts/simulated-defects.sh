#!/usr/bin/env bash
# Puts defects into Belay, one at a time, and fails unless the simulation alone finds each.
# The sources are not touched. An argument picks defects by name. SEEDS and CORES bound the search.
set -euo pipefail
cd "$(dirname "$0")/.."
only=${1:-}
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
survivors=0

# defect NAME FILE OLD NEW
defect() {
	local name=$1 source found
	[[ $name =~ $only ]] || return 0
	rm -rf "$scratch/internal"
	source=$(<"internal/$2")
	if [[ $source != *"$3"* ]]; then
		echo "$name: $2 no longer has: $3" >&2
		exit 1
	fi
	mkdir -p "$scratch/internal/$(dirname "$2")"
	printf '%s\n' "${source/"$3"/"$4"}" >"$scratch/internal/$2"
	go run ./test/simulation/build -defects "$scratch/internal" -o "$scratch/simulate"
	found=$("$scratch/simulate" -seeds "${SEEDS:-5000}" -cores "${CORES:-$(nproc)}" 2>&1 | grep -m1 ' breaks ' || true)
	printf '| %s | %s |\n' "$name" "${found:-**not found**}"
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
defect 'Invalid ignores settlement' verdict/proof.go 'f.Outcome == Found || settlement.recorded(onSettlement)' 'true'
defect 'A stale reading is reported' ingest/watch/poller.go 'reading := last.Next(reply, agreed)' \
	'reading := last.Next(reply, w.subject.agreed(w.Replica.Load().State))'
defect 'A refutation uses readings from before the block' verdict/proof.go 'Since: seen.Add(MaxLag)' 'Since: time.Time{}'
defect 'A diverged validator answers' validator/validator.go ' && !v.health.Diverged()' ''
defect 'Cross-safe ignores settlement' verdict/check.go $'case api.CrossSafe:\n\t\treturn e.SettlementStands()' $'case api.CrossSafe:\n\t\treturn true'
defect 'Notices are served unconfirmed' validator/read.go $'([]api.Notice, error) {\n\tsnapshot, err := v.read(ctx)' \
	$'([]api.Notice, error) {\n\tsnapshot, err := v.replica.Load(), error(nil)'

# Wrong answers that an earlier version gave, put back.
defect 'A node that restarts behind shows a rollback' verdict/rule.go 'd.lasted >= dipLasts' 'd.lasted >= 0'
defect 'A frozen node is heard' verdict/nodes.go ' && !n.frozen(r, w.Now)' ''
defect 'A batch overrules before it is known to be sound' safety/batches.go 'case b.Number <= c.live():' 'case false:'
defect 'A chain is called astray without asking settlement' verdict/rule.go 'return s.stands(w) && s.recorded(w)' 'return w.Now == now'
defect 'Only the first two validators look at a block' ingest/digest/planner.go 'if t.unclaimed < patience {' 'if t.unclaimed < patience || all >= 2 {'
exit "$survivors"
