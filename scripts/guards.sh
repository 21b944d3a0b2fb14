#!/usr/bin/env bash
# Disables the guards outside the safety core, one at a time, and fails unless a test notices each.
# The sources are not touched: each mutant is a build overlay. An argument picks guards by name.
set -euo pipefail
cd "$(dirname "$0")/.."
only=${1:-}
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
survivors=0

# guard NAME FILE OLD NEW PACKAGE TESTS
guard() {
	[[ $1 == *"$only"* ]] || return 0
	local source failed
	source=$(<"internal/$2")
	if [[ $source != *"$3"* ]]; then
		echo "$1: $2 no longer has: $3" >&2
		exit 1
	fi
	printf '%s\n' "${source/"$3"/"$4"}" >"$scratch/mutant.go"
	printf '{"Replace": {"%s": "%s"}}' "$PWD/internal/$2" "$scratch/mutant.go" >"$scratch/overlay.json"
	go test -c -vet=off -tags crashpoints -overlay "$scratch/overlay.json" -o "$scratch/tests" "./$5"
	failed=$(cd "$5" && "$scratch/tests" -test.run "$6" -test.failfast 2>&1 | sed -n 's|^--- FAIL: \([^ ]*\) .*|\1|p' | head -1 || true)
	printf '| %s | %s |\n' "$1" "${failed:-**none**}"
	[[ -n $failed ]] || survivors=$((survivors + 1))
}

echo '| Guard disabled | The test that notices |'
echo '|---|---|'

# Confirming the agreed log.
guard 'A check is answered from an unconfirmed state' validator/inquiry.go 'confirmed.State != q.State' 'false && confirmed != nil' test/stories AWokenValidator
guard 'A confirmation may be older than the question' cluster/tally.go 't.began.Before(q.Arrived)' 't.began.Before(q.Arrived.Add(-500 * time.Millisecond))' internal/cluster .
guard 'A validator need not catch up with the voters' cluster/tally.go '!t.reaches(q.first.mark)' 't.secured == nil' internal/cluster .
guard 'A restarted voter counts before it has recovered' cluster/barrier.go 'admittedAt, index)' '0*admittedAt, index)' internal/cluster .
guard 'A halt is acknowledged unconfirmed' validator/halt.go $'if snapshot, err = v.read(ctx); err != nil {\n\t\treturn nil, errOutcomeUnknown' \
	$'if snapshot = v.replica.Load(); false {\n\t\treturn nil, errOutcomeUnknown' test/stories AHaltIsNotAcknowledged
guard 'Notices are served unconfirmed' validator/read.go $'([]api.Notice, error) {\n\tsnapshot, err := v.read(ctx)' \
	$'([]api.Notice, error) {\n\tsnapshot, err := v.replica.Load(), error(nil)' test/stories CutOffFromTheQuorum
guard 'A diverged validator answers' validator/validator.go ' && !v.health.Diverged()' '' test/stories ADivergedReplica

# The archive, and old blocks.
guard 'Archive: any table is believed' logindex/object.go 'sha256.Sum256(data) != digest' 'false' internal/logindex ClustersKey
guard 'Archive: any leaf is believed' logindex/object.go 'leaf[pathStart:]) != t.root' 'leaf[pathStart:]) == (common.Hash{})' internal/logindex NoChangeToAnObject
guard 'Archive: a corrected page stays cached' logindex/archive.go ' && p.digest == a.digest(id.segment())' '' internal/logindex NoLongerBelieved
guard 'Archive: a reply may be huge' bucket/read.go '8 << 10' '64 << 20' internal/bucket FarLonger
guard 'Archive: all keys are one account' logindex/lane.go 'Asker{keyed, account}' 'Asker{class: keyed}' internal/logindex OneKeyCannot
guard 'Archive: accounts take no turns' logindex/lane.go $'\t\t\tl.turns = append(l.turns, q)\n\t\t}\n\t\tq.serving++' \
	$'\t\t\tl.turns = slices.Insert(l.turns, 0, q)\n\t\t}\n\t\tq.serving++' internal/logindex AccountsTakeTurns
guard 'Archive: a rationed read fails at once' logindex/fetch.go 'err = read(); !errors.Is(err, ethrpc.ErrRationed) {' 'err = read(); true {' internal/logindex AsksMoreOften
guard 'Archive: keys share the ration of strangers' ethrpc/limits.go 'forClientKey{}, withKeys' 'forClientKey{}, anyone' internal/ethrpc StrangersCannotSpend

# Deciding a check.
guard 'Support is reused for another state' verdict/support.go 's.state == state && ' '' internal/verdict .
guard 'Invalid ignores settlement' verdict/proof.go 'f.Outcome == Found || settlement.recorded(onSettlement)' 'true' internal/verdict .
guard 'Cross-safe ignores settlement' verdict/check.go $'case api.CrossSafe:\n\t\treturn e.SettlementStands()' $'case api.CrossSafe:\n\t\treturn true' test/stories SilentSettlementStops
guard 'A posted block proves a log absent before it is sound' verdict/proof.go 'min(c.Posted(), c.Height(api.CrossUnsafe))' 'c.Posted()' test/stories MayBeInvalidProves
guard 'A check may execute on an unknown chain' verdict/check.go 'e.State.IndexOf(on); !known' 'e.State.IndexOf(on); false && known' test/stories OnAnUnknownChain

# Refuting a block.
guard 'A refutation uses readings from before the block' verdict/proof.go 'Since: seen.Add(MaxLag)' 'Since: seen.Add(-MaxLag)' internal/verdict .
guard 'A refutation believes nodes that have just frozen' verdict/proof.go 'w.MovedSince = w.Since' '' internal/verdict .

# The rule for nodes.
guard 'A stale reading is reported' verdict/rule.go 'r.Revision != revision' 'r.Revision > revision' internal/verdict .
guard 'Clients can drive polls at any rate' ingest/watch/poller.go 'time.Sleep(time.Until(allowed))' '' test/stories FasterThanItsRate
guard 'One node is enough' verdict/nodes.go 'return count >= n.Agree' 'return count >= 1' internal/verdict .
guard 'The highest node decides the head' verdict/nodes.go 'heights[len(heights)-n.Agree]' 'heights[len(heights)-1]' internal/verdict .
guard 'A frozen node is heard' verdict/nodes.go ' && !n.frozen(r, w.Now)' '' internal/verdict .
guard 'A node that is first seen is taken for lively' verdict/reading.go 'later(r.Asked, reply.Asked.Add(-age))' 'reply.Asked.Add(0 * age)' internal/verdict .
guard 'A lower head is a rollback at once' verdict/rule.go 'd.lasted >= dipLasts' 'd.lasted >= 0' internal/verdict .
guard 'A head that rises still counts as low' verdict/reading.go 'tip <= last.Tip.Number && ' '' internal/verdict .
guard 'A node that never showed a block can roll it back' verdict/reading.go ' || !r.peak.Has(agreed.At(tip+1))' '' internal/verdict .
guard 'A rival need not last' verdict/rule.go 'r.Asked.Sub(r.rival.at) < r.rivalMustLast(agreed)' 'false' internal/verdict .
guard 'A node that has just frozen can undo a rollback' verdict/rule.go 'r.mayTrail && n.movesOften()' 'false' internal/verdict .
guard 'A node that trails can undo a rollback' verdict/rule.go 'r.mayTrail || obeying' 'obeying' internal/verdict .
guard 'A chain is called astray without asking settlement' verdict/rule.go 'return s.stands(w) && s.recorded(w)' 'return w.Now == now' test/stories FollowsAReorganization
guard 'A rollback does not wait for batches being recorded' verdict/rule.go 'return now.Sub(later(rivalSeen, s.Revised)) >= settlementCatchUp' 'return true' test/stories HeardOfLate
guard "One node's finality is believed" verdict/nodes.go 'min(b.Head().Number, r.Finalized)' 'min(b.Head().Number, max(r.Finalized, n.Readings[len(n.Readings)/2].Finalized))' test/stories OneNodesWord

# After a restore.
guard 'A restored cluster digests before it has caught up' ingest/digest/digester.go 'd.awaitPresent(ctx)' '' test/stories AReplayFromABackup
exit "$survivors"
