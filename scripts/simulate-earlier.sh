#!/usr/bin/env bash
# Runs the wider simulation on Belay as it was before the gate, to show that it finds that design's defects.
# Both commits are fixed, so a seed always replays. That Belay had no restores, so they are left out.
#
#   scripts/simulate-earlier.sh                                replays the seeds of journal/simulation.md, and fails unless each breaks its rule
#   scripts/simulate-earlier.sh -only 'two rival' -seed 2      prints one seed's trace
#   scripts/simulate-earlier.sh -seeds 1000 -keep-going        searches
set -euo pipefail
cd "$(dirname "$0")/.."
belay=3451a5b simulation=45f702c
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
git archive "$belay" | tar -x -C "$scratch" --exclude test/simulation
git archive "$simulation" test/simulation | tar -x -C "$scratch"
(
	cd "$scratch/test/simulation"
	sed -i 's/\[\]api.Answer{answer})/[]api.Answer{answer}, func(int) bool { return ctx.Err() == nil })/' clients.go
	sed -i 's/HeadPollsPerSecond: 500/&, BlockAllowance: time.Second, SupportAllowance: 8 * time.Second/' machine.go
	sed -i -e 's/return w.restoration.backup != nil/return false/' -e '/r := validator.Restoration/,/^\t\t}/d' -e '/^func (w \*world) approveVoids/,/^}/d' \
		-e '/"bytes"\|"log\/slog"\|provision"\|validator"$/d' restore.go
	sed -i '/^\/\/ A simulated time has only/,/^}/d; /"time"\|sched"/d' build/_standins/validator.go
	cd ../.. && go run ./test/simulation/build -o simulate
)
if (($# > 0)); then
	"$scratch/simulate" "$@"
	exit
fi

# replay DEFECT FAULTS SEED RULE
missed=0
replay() {
	local broken
	broken=$("$scratch/simulate" -only "$2" -seed "$3" 2>&1 | grep -o "seed $3 breaks .*" || true)
	printf '%s\n    %s\n' "$1" "${broken:-seed $3 breaks nothing}"
	[[ $broken == *"$4"* ]] || missed=$((missed + 1))
}

replay "A slow chain's nodes freeze, and a sound block is called invalid" '^rollback$' 6 'a notice of invalid-message is true of no moment'
replay "Settlement's nodes freeze, and a chain is sent back to a dropped batch" '' 25 'a notice of settlement-conflict is true of no moment'
replay 'A rollback is applied as a conflict with a dropped batch' '' 761 'a notice of settlement-conflict is true of no moment'
replay 'A slow wall clock makes a frozen head seem to have moved' '^rollback$' 460 'a notice of invalid-message is true of no moment'
replay 'Two liars add up across a stopped clock' 'about finality' 19 'finalized for a block that is not final'
replay "abandon_after counts Belay's own outage" 'every node' 8 'a chain is abandoned before abandon_after'
replay "abandon_after counts Belay's own pause" '' 956 'a chain is abandoned before abandon_after'
replay 'An announcement undoes a posted block' '' 228 'a notice of rollback is true of no moment'
replay 'One node that drips receipts stops its chain' drips 2 'a cross-unsafe head is not the true one'
replay 'Two forged rivals wait for each other' 'two rival' 2 'valid for a block that a notice had undone'
replay "Settlement drops an abandoned chain's last batch, and its dependents wait" 'goes dark' 77 'a chain is not told of a doomed block'
exit "$missed"
