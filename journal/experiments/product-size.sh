#!/usr/bin/env bash
# Counts the product's lines, peer endpoints and named durations at a commit. See ../readable-gate.md.
set -euo pipefail
cd "$(dirname "$0")/../.."
commit=${1:-HEAD}
product=('internal/*.go' 'cmd/belay/*.go' 'api/*.go' 'client/*.go' 'message/*.go' ':!*_test.go')

# A file counts for the first feature that its path matches.
git grep -c '' "$commit" -- "${product[@]}" | awk -F: '
	{ part = "the rest" }
	$2 ~ /logcopy|takeover|taken_over|log_copy|restore_copy|raftlog\/copy/ { part = "takeovers, and the copy of the log" }
	$2 ~ /\/acts|admins|roles|operator\/credentials|kubernetes|(api|client|query|rpc)\/heads\.go|(client|query)\/await\.go/ { part = "roles, acts, heads, Kubernetes" }
	$2 ~ /routes?\.go|halt_scope|demands|exposed/ { part = "routes" }
	$2 ~ /transfers|deliveries/ { part = "the record of transfers" }
	$2 ~ /checkstream|client\/(stream|flight)/ { part = "the check stream" }
	$2 ~ /derived|afresh|\/safe(_heads)?\.go|verdict\/(hope|failure)|supernode/ { part = "derived chains" }
	$2 ~ /agent|api\/compact|receipts_compact|client\/push/ { part = "the agent" }
	{ lines[part] += $3; lines["all"] += $3 }
	END { for (part in lines) print lines[part], "lines:", part }' | sort -rn

count() { git grep -hE "$1" "$commit" -- "${@:2}" ':!*_test.go' | wc -l; }
echo "$(count '[mM]ux\.HandleFunc\(' 'internal/*.go' ':!internal/rpc' ':!internal/agent') peer endpoints"
duration=$'^(\t|const |var )\\w+(, \\w+)* += .*time\\.(Microsecond|Millisecond|Second|Minute|Hour)'
echo "$(count "$duration" 'internal/*.go') lines that name a duration"
echo "$(count "$duration" 'internal/verdict/*.go') of them in internal/verdict"
