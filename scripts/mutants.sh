#!/usr/bin/env bash
# Breaks the safety core on purpose, one way at a time, and shows which tests notice.
# It fails if a breakage goes unnoticed. The sources are not touched: each mutant is a
# build overlay. The core's audits are off, so that the tests get no help from them.
set -euo pipefail
cd "$(dirname "$0")/../internal/safety"
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
survivors=0

# mutant NAME FILE OLD NEW
mutant() {
	local source
	source=$(<"$2")
	if [[ $source != *"$3"* ]]; then
		echo "$1: $2 no longer has: $3" >&2
		exit 1
	fi
	printf '%s\n' "${source/"$3"/"$4"}" >"$scratch/mutant.go"
	printf '{"Replace": {"%s": "%s"}}' "$PWD/$2" "$scratch/mutant.go" >"$scratch/overlay.json"
	go test -c -vet=off -overlay "$scratch/overlay.json" -o "$scratch/tests" .

	local model=missed scripts
	"$scratch/tests" -test.timeout 5m -test.run TestAgreesWithModel -rapid.nofailfile -rapid.shrinktime 0s >/dev/null 2>&1 || model=caught
	scripts=$("$scratch/tests" -test.run TestScripts 2>&1 | sed -n 's|.*--- FAIL: TestScripts/\(.*/.*\) (.*|\1|p' || true)
	printf '| %s | %s | %s | %s |\n' "$1" "$model" "$(wc -w <<<"$scripts")" "$(head -1 <<<"$scripts")"
	[[ $model == caught || -n $scripts ]] || survivors=$((survivors + 1))
}

echo '| Breakage | Random histories | Scripts that fail | The first of them |'
echo '|---|---|---|---|'
mutant 'The cut makes one pass' cut.go $'first - 1\n\t\t\t\tmoved = true' 'first - 1'
mutant 'The cascade goes one hop' cascade.go 't.lower(survivors, t.cutOf((*chain).final))' \
	'func() map[int]int { hop, below := map[int]int{}, append(Cut{}, survivors...); for i := range below { for ; below.escape(t.chains[i].at(survivors[i]).Reach) >= 0; survivors[i]-- { hop[i] = below.escape(t.chains[i].at(survivors[i]).Reach) } }; return hop }()'
mutant 'No cycle test' digest.go 'if gainedEdges {' 'if false {'
mutant 'A cycle test on blocks' cycle.go '!to.before(position{c.block, c.edges[0].Log})' 'c.block <= to.block'
mutant 'A log may consume itself' cycle.go '!to.before(position{c.block, c.edges[0].Log})' '(position{c.block, c.edges[0].Log}).before(to)'
mutant 'The rebuild point is the invalid block' cascade.go 'RebuildOn: c.at(number - 1).Block' 'RebuildOn: c.at(number).Block'
mutant 'A notice says to rewind one too far' notice.go 'new(old.at(from-1).Block)' 'new(old.at(max(from, old.final()+2)-2).Block)'
mutant 'Invalid is not for ever' chain.go 'if gone.Fate.Invalid {' 'if false {'
mutant 'Rolled back is for ever' chain.go 'if gone.Fate.Invalid {' 'if true {'
mutant 'A link is matched by height alone' digest.go '!source.isLive(link.Block)' 'link.Block.Number > source.live()'
mutant 'Links do not pass to descendants' digest.go 'b.Reach = higher(inherited, b.Reach)' '_ = inherited'
mutant 'A block rises while it waits' chain.go 'b.Digested && len(b.Waits) == 0' 'b.Digested'
mutant 'A stale head is believed' head.go 'h.Revision != c.Revision' 'h.Revision > c.Revision'
mutant 'A refutation outlives its source' refutation.go '&& !source.has(r.Against)' '&& false'
mutant 'Cross-safe ignores sources' cut.go 'range t.level(api.CrossSafe)' 'range t.cutOf(func(c *chain) uint64 { return t.ceiling(c, api.CrossSafe) })'
mutant 'Whatever is posted is final' cut.go 'c.postedBy(s.settlement.finalized().Number)' 'c.Posted'
mutant 'Batches are not reconsidered' batches.go 'c.retakeFrom(c.batchOf(c.Corroborated + 1))' 'c.Posted = min(c.Posted, c.live())'
mutant 'Vouching ignores waits' cut.go 'slices.ContainsFunc(b.Waits, inDoubt)' 'slices.ContainsFunc(b.Waits[:0], inDoubt)'
mutant 'A block that may wait for a fallen one is vouched for' cut.go ' || source.hasFallenBy(w.Number)' ''
mutant 'A checkpoint forgets gone blocks' checkpoint.go 'range saved.Gone {' 'range saved.Gone[:0] {'
mutant 'A cascade misses blocks that are not matched' cut.go 'for n := matched + 1; n <= high; n++ {' 'for n := matched + 1; n < matched; n++ {'
mutant 'Timestamps must rise' head.go 'header.Time < time' 'header.Time <= time'
mutant 'An edge always names the block linked' digest.go 'cmp.Or(edge.SourceBlock, linked[edge.Source])' 'linked[edge.Source]'
mutant 'A circle cannot run through an earlier block' cycle.go 'block--' 'block--; break'
mutant 'Fallen blocks return with no new one' rewind.go 'gone != nil && gone.Fate.Notice > 0' 'gone != nil && false'
mutant 'Announced blocks return below the last' rewind.go 'tip.Number <= r.Last.Number' 'tip == named'
mutant 'An announcement undoes what was built upon' rewind.go ' || c.builtUpon(r)' ''
mutant 'An announcement undoes posted blocks' rewind.go 'r.First.Number <= c.Posted' 'r.First.Number <= c.final()'
mutant 'An abandon spares the blocks that wait' abandon.go 't.waitingFor(i)' 'nil'
mutant 'An abandoned chain is told to rebuild' notice.go 'c.Abandoned.Notice == t.nextNotice()' 'false'
mutant 'A chain that has returned still refutes' refutation.go 'case r.Abandoned && (source.Abandoned == nil ||' 'case r.Abandoned && source.Abandoned != nil && ('
mutant 'A retired chain returns' head.go 'if c.retired() {' 'if false {'
mutant 'A rival need not be sound' dispute.go 'rival.Block.Number <= tried.Sound' 'tried.isLive(rival.Block)'
mutant 'A trial looks only at the rival' dispute.go 'n <= supposed.Posted;' 'n <= min(rival.Number, supposed.Posted);'
mutant 'A sound block may rest on a disputed one' dispute.go 'c.pending() && c.Posted < c.Heads[api.CrossUnsafe]' 'false'
mutant 'Rivals tried together are skipped together' dispute.go 'len(r.Rivals) == 1 ||' 'true ||'
mutant 'A chain is told to rebuild on an unproven block' rebuild.go 'min(c.Sound, c.Posted)' 'c.Posted'
mutant 'A disputed block refutes' refutation.go 'source.disputes(height) && !allLack' 'false && allLack'
mutant 'A block with a stand-in refutes' refutation.go ' || source.hasStandIn(height)' ''
mutant 'A disputed block is vouched for' cut.go ', s.chains[i].undisputed()' ''
mutant 'An order outlives its settled head' batches.go 'c.reviewOwed()' ''
mutant 'A replay takes the first batch' replay.go 'return found != nil &&' 'return false &&'
mutant 'A replay does not wait for the rest' batches.go ' || batch.Late && t.settlement.behind' ''
mutant 'A replay trusts a head from before it' backlog.go 'if from.Late {' 'if false {'
mutant 'Batches overtake those not yet read' backlog.go ' || c.unread.Len() > 0' ''
mutant "A halt's key works only once" halt.go 'min(h.After, uint64(len(t.halts)))' '0'
mutant 'A resume lifts the newest halt' halt.go $'\tcase t.halts[r.Halt-1].Resumed != nil:\n\t\treturn ErrNoNews\n\t}' $'\t}\n\tr = &Resume{Halt: uint64(len(t.halts))}'
exit "$survivors"
