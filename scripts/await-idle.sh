#!/usr/bin/env bash
# Waits until this process's cores are half idle, and the host takes little of their time. Each timed test starts so.
# BELAY_WAITED names the file that counts one run's waits. They total at most 5 minutes, and tests then start at once.
# Without that variable nothing waits.
set -euo pipefail
[[ -n ${BELAY_WAITED:-} ]] || exit 0
look_seconds=0.2 most_seconds=295 # The last look may end later.

# One waits at a time, so that those who wait do not all start together.
exec 9>>"$BELAY_WAITED"
flock 9

ours() { awk -v list="$(taskset -pc $$ | sed 's/.*: //')" '
	BEGIN { for (i = split(list, ranges, ","); i > 0; i--) { n = split(ranges[i], ends, "-"); for (c = ends[1]; c <= ends[n]; c++) mine["cpu" c] } }
	$1 in mine { idle += $5 + $6; stolen += $9; for (i = 2; i <= 9; i++) all += $i }
	END { printf "%.0f %.0f %.0f\n", all, idle, stolen }' /proc/stat; }

# The file has a line for each look, which begins with the microseconds that it took.
now() { echo "${EPOCHREALTIME/[.,]/}"; }
waited() { awk '{ sum += $1 } END { printf "%.0f", sum / 1e6 }' "$BELAY_WAITED"; }
began=$(now)
while (($(waited) < most_seconds)); do
	read -r all idle stolen < <(ours)
	sleep $look_seconds
	read -r all_after idle_after stolen_after < <(ours)
	((all = all_after - all, idle = idle_after - idle, stolen = stolen_after - stolen, 1))
	ended=$(now)
	echo "$((ended - began)) $all $idle $stolen" >&9
	began=$ended
	((2 * idle < all || 10 * stolen > all)) || break
done
