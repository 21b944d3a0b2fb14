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
	"$scratch/tests" -test.run TestAgreesWithModel -rapid.nofailfile -rapid.shrinktime 0s >/dev/null 2>&1 || model=caught
	scripts=$("$scratch/tests" -test.run TestScripts 2>&1 | sed -n 's|.*--- FAIL: TestScripts/\(.*/.*\) (.*|\1|p' || true)
	printf '| %s | %s | %s | %s |\n' "$1" "$model" "$(wc -w <<<"$scripts")" "$(head -1 <<<"$scripts")"
	[[ $model == caught || -n $scripts ]] || survivors=$((survivors + 1))
}

echo '| Breakage | Random histories | Scripts that fail | The first of them |'
echo '|---|---|---|---|'
mutant 'The cut makes one pass' cut.go $'first - 1\n\t\t\tmoved = true' 'first - 1'
mutant 'The cascade goes one hop' cascade.go 't.lower(survivors, t.cutOf((*chain).final))' \
	'func() map[int]int { hop, below := map[int]int{}, append(Cut{}, survivors...); for i := range below { for ; below.escape(t.chains[i].at(survivors[i]).Reach) >= 0; survivors[i]-- { hop[i] = below.escape(t.chains[i].at(survivors[i]).Reach) } }; return hop }()'
mutant 'No cycle test' cycle.go 'if len(b.Edges) == 0 {' 'if true {'
mutant 'A cycle test on blocks' cycle.go ' || log < c.edges[0].Log' ''
mutant 'A log may consume itself' cycle.go 'log < c.edges[0].Log' 'log <= c.edges[0].Log'
mutant 'The rebuild point is the invalid block' cascade.go 'RebuildOn: c.at(number - 1).Block' 'RebuildOn: c.at(number).Block'
mutant 'A notice says to rewind one too far' notice.go 'new(old.at(from-1).Block)' 'new(old.at(max(from, old.final()+2)-2).Block)'
mutant 'Invalid is not for ever' chain.go 'if gone.Fate.Invalid {' 'if false {'
mutant 'Rolled back is for ever' chain.go 'if gone.Fate.Invalid {' 'if true {'
mutant 'A link is matched by height alone' digest.go '!source.isLive(link.Block)' 'link.Block.Number > source.live()'
mutant 'Links do not pass to descendants' digest.go 'for n := number; n <= c.live(); n++ {' 'for n := number; n <= number; n++ {'
mutant 'A block rises while it waits' chain.go 'b.Digested && len(b.Waits) == 0' 'b.Digested'
mutant 'A stale head is believed' head.go 'h.Revision != c.Revision' 'h.Revision > c.Revision'
mutant 'A refutation outlives its source' digest.go '&& !t.chains[i].has(r.Against)' '&& false'
mutant 'Cross-safe ignores sources' cut.go 'range t.level(api.CrossSafe)' 'range t.cutOf(func(c *chain) uint64 { return t.ceiling(c, api.CrossSafe) })'
mutant 'Whatever is posted is final' cut.go 'c.postedBy(s.settlement.finalized().Number)' 'c.Posted'
mutant 'Batches are not reconsidered' cascade.go 'c.retakeFrom(c.batchOf(height + 1))' 'c.Posted = height'
mutant 'Vouching ignores waits' cut.go 'slices.ContainsFunc(b.Waits, unheard)' 'slices.ContainsFunc(b.Waits[:0], unheard)'
mutant 'A checkpoint forgets gone blocks' checkpoint.go 'range saved.Gone {' 'range saved.Gone[:0] {'
mutant 'A resume lifts the newest halt' halt.go $'\tcase t.halts[r.Halt-1].Resumed != nil:\n\t\treturn ErrNoNews\n\t}' $'\t}\n\tr = &Resume{Halt: uint64(len(t.halts))}'
exit "$survivors"
