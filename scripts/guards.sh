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
guard 'Invalid ignores settlement' verdict/proof.go 'f.Outcome == Found || settlement.recorded(w)' 'true' internal/verdict .
guard 'Cross-safe ignores settlement' verdict/check.go 'e.SettlementStands() || e.restsOnWhatStands(i, b)' 'true' test/stories SilentSettlementStops
guard 'A posted block proves a log absent before it is sound' verdict/proof.go 'min(c.Posted(), c.Height(api.CrossUnsafe))' 'c.Posted()' test/stories MayBeInvalidProves
guard 'A check may execute on an unknown chain' verdict/check.go 'e.State.IndexOf(on); !known' 'e.State.IndexOf(on); false && known' test/stories OnAnUnknownChain

# The gate: asking again.
guard 'Gate: replies from before the suspicion count' verdict/gate.go 'later(s.Due(late), now.Add(-MaxLag))' 'now.Add(-MaxLag)' internal/verdict .
guard 'Gate: replies of any age count' verdict/gate.go 'later(s.Due(late), now.Add(-MaxLag))' 's.Due(late)' internal/verdict .
guard 'Gate: new blocks are not asked for again' verdict/rule.go 'l.nodes.Agree == 1' 'l.nodes.Agree > 0' internal/verdict .
guard 'Gate: finality is not asked for again' verdict/rule.go 'through(l.final.evidence(0, l.now))' 'through(Lately(l.now))' internal/verdict .
guard 'Gate: an old word on finality counts' verdict/rule.go ' && !r.FinalityAsked.Before(w.Since)' '' internal/verdict .
guard 'Gate: a low head is not asked for again' verdict/rule.go 'l.stayedBelow(l.dipped.evidence(0, l.now))' 'l.stayedBelow(Lately(l.now))' internal/verdict .
guard 'Gate: a rival is not asked for again' verdict/rule.go 'l.nodes.Agree > 1 {' 'false {' internal/verdict .
guard 'Gate: a rival need not last' verdict/rule.go 'l.absent.evidence(RivalLasts, l.now)' 'l.absent.evidence(0, l.now)' internal/verdict .

# The gate: asking late.
guard 'Gate: a node that trails can undo a rollback' verdict/rule.go 'if held && !older && !obeying {' 'if !obeying {' internal/verdict .
guard 'Gate: a sibling of the block to rebuild on need not last' verdict/rule.go ' && !obeying {' ' && (!obeying || held) {' internal/verdict .
guard 'Gate: fallen blocks are not asked for late' verdict/rule.go $'\t\tlate = MaxLag\n' $'\t\tlate = 0\n' internal/verdict .
guard 'Gate: a batch displaces before settlement is asked late' verdict/rule.go 'late := max(0, published.Add(MaxLag).Sub(s.Since))' \
	'late := time.Duration(0)' internal/verdict .
guard 'Gate: a chain is sent back before it is asked late' verdict/rule.go 'w := l.astray.evidence(MaxLag, l.now)' 'w := l.astray.evidence(0, l.now)' internal/verdict .
guard 'Gate: a refutation does not ask late' verdict/proof.go 's.evidence(MaxLag, now)' 's.evidence(0, now)' internal/verdict .

# The gate: a sign of life.
guard 'Gate: no sign of life is ever needed' verdict/nodes.go 'w.MovedSince = since' '_ = since' internal/verdict .
guard 'Gate: a node that has just frozen can undo a rollback' verdict/rule.go 'late = l.nodes.moving(late, l.absent.Due(MaxLag))' '' internal/verdict .
guard 'Gate: frozen nodes of settlement bear out a batch' verdict/rule.go 'mustMove || l.settlement.quick()' 'mustMove' internal/verdict .
guard 'Gate: frozen nodes of settlement send a chain back' verdict/rule.go 'mustMove || l.settlement.quick()' 'l.settlement.quick()' internal/verdict .
guard 'Gate: a chain behind frozen nodes is sent back twice' verdict/rule.go 'l.agreed.dropped(rival) && l.agreed.dropped(shown.Head()) || l.agreed.Owed != nil && l.agreed.Owed.FirstReplaced == rival' 'false' internal/verdict .
guard 'Gate: frozen nodes show a log absent' verdict/proof.go 'return nodes.Stands(b, moving(nodes))' 'return nodes.Stands(b, w)' internal/verdict .
guard 'Gate: frozen nodes show a log absent from a posted block' verdict/proof.go '(alive || ' '(alive || true || ' internal/verdict .
guard 'Gate: frozen nodes of settlement keep a chain astray' verdict/proof.go '!settlement.stands(moving(settlement.Nodes))' 'false' internal/verdict .
guard 'Gate: a node that had its rival first need not move' verdict/rule.go 'r.stay.shown.Before(first)' 'false' internal/verdict .
guard 'Gate: frozen nodes show a chain disobeying' verdict/proof.go 'left || nodes.heard(r, moving)' 'left || true' internal/verdict .

# The gate: the wait for settlement.
guard 'Gate: a rival does not wait for settlement' verdict/rule.go '!l.absent.Unposted(l.settlement, l.now)' 'false' internal/verdict .
guard 'Gate: a low head does not wait for settlement' verdict/rule.go '!l.dipped.Unposted(l.settlement, l.now) || ' '' internal/verdict .
guard 'Gate: an announcement does not wait for settlement' validator/rewind.go 'f.settlement.AwaitUnposted(ctx) != nil' 'false' test/stories AnAnnouncementOfAPostedBlock
guard 'Gate: a batch on its way to the log is not waited for' verdict/gate.go 'case settlement.HasNews(settlement.Agreed, now):' 'case false:' internal/verdict .
guard 'Gate: a block of settlement that cannot be read is waited for for ever' verdict/gate.go '!settlement.Stalled.IsZero() &&' 'false &&' internal/verdict .
guard 'Gate: silent settlement is waited for for ever' verdict/gate.go 's.blind.Total >= MaxLag' 'false' internal/verdict .
guard 'Gate: a pause counts as waiting for settlement' verdict/gate.go 's.blind.Look(now, 2*LookPace)' 's.blind.Look(now, time.Hour)' internal/verdict .
guard 'Gate: a batch need not still be posted' verdict/rule.go 'return l.settlement.stands(w)' 'return true' internal/verdict .
guard 'Gate: a refutation does not wait for settlement' verdict/proof.go 'c.Pending() || !settlement.recorded(w)' 'c.Pending()' internal/verdict .
guard 'Gate: a refutation does not wait for a conflict' verdict/proof.go 'c.Pending() || !settlement' '!settlement' internal/verdict .

# The gate: the revision.
guard 'Gate: a reading from before the last revision counts' verdict/rule.go 'r.Revision < revision' 'r.Revision < 0*revision' internal/verdict .
guard 'Gate: a suspicion outlives the head that it arose on' verdict/rule.go 'top.Number >= g.top.Number || agreed.grown > g.revision' 'false' internal/verdict .
guard "Gate: a fall outlives settlement's revision" safety/fall.go ' || f.Settlement != t.settlement.revision' '' internal/verdict .
guard 'Gate: a refutation outlives its revisions' safety/refutation.go 'r.Basis != nil && *r.Basis != t.before.Basis(i)' 'false' internal/verdict .

# The rule for nodes.
guard 'Clients can drive polls at any rate' ingest/watch/poller.go 'time.Sleep(time.Until(allowed))' '' test/stories FasterThanItsRate
guard 'Nodes: one is enough' verdict/nodes.go 'return count >= n.Agree' 'return count >= 1' internal/verdict .
guard 'Nodes: the highest decides the head' verdict/nodes.go 'heights[len(heights)-n.Agree]' 'heights[len(heights)-1]' internal/verdict .
guard 'Nodes: a frozen one is heard' verdict/nodes.go 'return !n.stoodStill(w.Now.Sub(n.moved(r)))' 'return true' internal/verdict .
guard 'Nodes: a frozen one gives evidence' verdict/nodes.go 'return !n.stoodStill(r.Asked.Sub(r.stay.shown))' 'return true' internal/verdict .
guard 'Nodes: one that is first seen is taken for lively' verdict/nodes.go 'at.Sub(r.stay.moved) > MaxLag' 'false' internal/verdict .
guard 'Nodes: a lower head is a rollback at once' verdict/rule.go 'd.lasted.Total >= dipLasts' 'd.lasted.Total >= 0' internal/verdict .
guard 'Nodes: a head that rises still counts as low' verdict/reading.go 'tip <= last.Tip.Number && ' '' internal/verdict .
guard 'Nodes: a pause counts towards a low head' verdict/reading.go 'lasted.Look(r.Asked, MaxLag)' 'lasted.Look(r.Asked, time.Hour)' internal/verdict .
guard 'Nodes: one that never showed a block can roll it back' verdict/rule.go ' && hadShown(r, d.to+1)' '' internal/verdict .
guard "Nodes: only one's own sight of the sequencer's head counts" verdict/nodes.go 'number <= agreed.chain.SequencerShown()' 'false' internal/verdict .
guard "Nodes: one's word on finality is believed" verdict/rule.go 'min(l.agreed.Top, r.Finalized)' \
	'min(l.agreed.Top, max(r.Finalized, l.nodes.Readings[0].Finalized))' internal/verdict .

# Second readings, and silence.
guard 'Reading: a peer that hears no node tries all the same' ingest/digest/reread.go '!d.Chains()[q.Chain].Watcher.Nodes().Answering(time.Now())' \
	'false' internal/ingest/digest .
guard 'Reading: one waits for the other' ingest/digest/reread.go 'go func() { absence' 'func() { absence' internal/ingest/digest .
guard 'Reading: an abandoned chain may drip it' ingest/digest/reread.go 's.Chain(source).Abandoned()' 'false' test/stories ToDripASecondReading
guard 'Silence: it counts while settlement is unheard' validator/hearing.go ' && !silent[0]' '' internal/validator .
guard 'Silence: it counts through a pause' validator/hearing.go $'\t\tnext.awake = now\n' '' internal/validator .

# One chain's waiting blocks.
guard 'Turns: a block that has long waited takes none' ingest/digest/block.go ' && time.Since(began) < longWait' '' internal/ingest/digest Turn
guard 'Turns: a block far ahead takes none at first' ingest/digest/block.go 'm.near() && ' '' internal/ingest/digest Turn
guard 'A full queue reads no later block' ingest/digest/queue.go 'takeIn(b, true)' '' internal/ingest/digest AFullQueue
guard 'A block is judged on another parent than its own' ingest/digest/block.go 'c.At(t.block.Number-1).Hash != m.header.Parent' 'false' test/stories MovesToAWrongParent

# After a restore.
guard 'A block falls with what a backup had' ingest/digest/task.go 'state.AnyStale()' 'false' test/stories 'AReplayFromABackup|ARestore'
exit "$survivors"
