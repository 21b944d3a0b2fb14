# The figures of ../cost-of-the-cures.md, from a run's report.json.
def r: if type == "number" then (if . >= 100 then round else . * 100 | round / 100 end) elif type == "array" or type == "object" then map_values(r) else . end;
# For each rise of a chain's cross-safe head: the seconds since that height last became cross-unsafe.
def to_safe: [.timeline.levels[] | . as $p | range(1; length) as $i | $p[$i].heads[2] as $h
	| select($h > $p[$i - 1].heads[2])
	| ([range($i) | select($p[.].heads[1] < $h)] | last // empty) as $j
	| $p[$i].at_s - $p[$j + 1].at_s] | sort | if length > 0 then [length, add / length, last] else [] end;
{
	name, valid: .valid_run, why: (.invalid_because // [] | join(";")[:120]),
	violations: ([.promises[].violations] | add), rules: ([.violations[]?.rule] | unique),
	cascade: [.cascade_ms.p50, .cascade_ms.max], healthy: .cascade_healthy_ms.max,
	leader_lost: .unsent_rollbacks.leader_lost_ms.max, rival: .cascade_from_rival_ms.max,
	resume: .resume_ms.max, notices: .notices_per_rollback.max, undone: [.blocks_undone, .blocks_undone_least],
	check: [.check_ms.p50, .check_ms.p99, .check_ms.p999, .check_p99_worst_10s_ms],
	wait: [.wait_ms.p99, .wait_ms.p999], fresh: .freshness_ms.p99, to_safe: to_safe,
	in_1s: [.answered_share[] * 100], unanswered: .checks_unanswered, gap: .longest_gap_ms,
	consumed: (.consumed_share * 100), answers,
	cores: [.all_validator_cores, .validator_cores, .agent_cores, .simulator_cores], mb: .validator_memory_mb, late: .simulator.late
} | r
