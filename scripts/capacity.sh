#!/usr/bin/env bash
# Finds one 4-core validator's capacity under peak's ingest, for single calls, JSON batches and the check stream.
# The run around the searches is judged. It needs about 24 cores, and takes six minutes.
#
#   scripts/capacity.sh runs/capacity
set -euo pipefail

dir=${1:?usage: capacity.sh DIR} meridian=${MERIDIAN:-bin/meridian} belay=${BELAY:-bin/belay}
rm -f "$dir/endpoints.json"
"$meridian" run workloads/capacity.yaml --out "$dir" --validator-cores 4 &
run=$!
trap 'kill "$run" 2>/dev/null || true' EXIT
until [[ -f $dir/endpoints.json ]]; do
	kill -0 "$run"
	sleep 0.2
done

# Without a key, only the public's share of the validator would be measured.
key=$("$belay" keys issue capacity --config "$dir/nodes/validator-0/belay.yaml")

# The runner gives the validator the machine's last four cores.
load() { taskset -c "0-$(($(nproc) - 5))" "$meridian" capacity --dir "$dir" --key "$key" "$@"; }
load --out "$dir/single.json"
load --batch 100 --out "$dir/batch.json"
load --stream --batch 256 --out "$dir/stream.json"
wait "$run"
