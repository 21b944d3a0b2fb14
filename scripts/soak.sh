#!/usr/bin/env bash
# Runs a workload, and samples each validator's memory, goroutines and disk into DIR/samples.tsv.
#
#   scripts/soak.sh workloads/soak.yaml runs/soak
set -euo pipefail

workload=${1:?usage: soak.sh WORKLOAD DIR} dir=${2:?usage: soak.sh WORKLOAD DIR}
meridian=${MERIDIAN:-bin/meridian}
pace_s=15
metrics=(process_resident_memory_bytes go_memstats_next_gc_bytes go_goroutines process_open_fds
	belay_log_bytes belay_index_disk_bytes)

# sample prints one row, or nothing if the validator is down.
sample() {
	local name=$1 rpc=$2 page row metric
	page=$(curl -sf -m 2 "$rpc/metrics") || return 0
	row=$SECONDS$'\t'$name
	for metric in "${metrics[@]}"; do
		row+=$'\t'$(awk -v name="$metric" '$1 == name { value = $2 } END { printf "%.0f", value }' <<<"$page")
	done
	printf '%s\t%s\n' "$row" "$(du -sb "$dir/nodes/$name/data/log" 2>/dev/null | cut -f1)"
}

mkdir -p "$dir"
(IFS=$'\t' && echo "seconds${IFS}validator${IFS}${metrics[*]}${IFS}log_folder_bytes") >"$dir/samples.tsv"
"$meridian" run "$workload" --out "$dir" &
run=$!
trap 'kill $run 2>/dev/null || true' EXIT
while sleep "$pace_s" && kill -0 "$run" 2>/dev/null; do
	[[ -f $dir/endpoints.json ]] || continue
	while read -r name rpc; do
		sample "$name" "$rpc"
	done < <(jq -r '.validators[] | "\(.name) \(.rpc)"' "$dir/endpoints.json") >>"$dir/samples.tsv"
done
wait "$run"
