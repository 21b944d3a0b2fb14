#!/usr/bin/env bash
# Finds one 4-core validator's capacity under peak's ingest, for single calls, JSON batches and the check stream.
# The run around the searches is judged. It needs about 24 cores, and takes six minutes.
#
#   scripts/capacity.sh runs/capacity
#   scripts/capacity.sh runs/capacity '--rates 100000' '--batch 100 --rates 800000'   # just these loads, not judged
set -euo pipefail

dir=${1:?usage: capacity.sh DIR} meridian=${MERIDIAN:-bin/meridian} belay=${BELAY:-bin/belay}
shift
rm -f "$dir/endpoints.json"
"$meridian" run "$(dirname "$0")/../workloads/capacity.yaml" --out "$dir" --validator-cores 4 --belay "$belay" &
run=$!
trap 'kill "$run" 2>/dev/null || true' EXIT
until [[ -f $dir/endpoints.json ]]; do
	kill -0 "$run"
	sleep 0.2
done

# Without a key, only the public's share of the validator would be measured.
key=$("$belay" keys issue capacity --config "$dir/nodes/validator-0/belay.yaml")

# The runner gives the last validator the last four cores.
others=$(node -p 'fs.readFileSync("/proc/self/status", "utf8").match(/Cpus_allowed_list:\s*(.*)/)[1].split(",")
	.flatMap(span => { const [low, high = low] = span.split("-").map(Number); return Array.from({length: high - low + 1}, (_, k) => low + k) })
	.slice(0, -4).join()')
load() { taskset -c "$others" "$meridian" capacity --dir "$dir" --validator validator-2 --key "$key" "$@"; }
if (($#)); then
	for flags; do
		echo "$flags"
		read -ra words <<<"$flags"
		load "${words[@]}"
	done
	exit
fi
load --out "$dir/single.json"
load --batch 100 --out "$dir/batch.json"
load --stream --batch 256 --out "$dir/stream.json"
wait "$run"
