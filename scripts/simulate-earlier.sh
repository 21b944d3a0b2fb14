#!/usr/bin/env bash
# Runs the wider simulation on Belay as it was before the gate, to show that it finds that design's defects. Arguments go to the simulation.
# Both commits are fixed, so the seeds in journal/simulation.md always replay. That Belay had no restores, so they are left out.
#
#   scripts/simulate-earlier.sh -seed 0 -seeds 3000 -keep-going
set -euo pipefail
cd "$(dirname "$0")/.."
belay=3451a5b simulation=a76a99e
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
"$scratch/simulate" "$@"
