# Puts a report.json on one line, for measure.sh.
def n: if . >= 100 then round elif . >= 10 then (. * 10 | round) / 10 else (. * 100 | round) / 100 end;
def worst: if .count > 0 then .max | n else "-" end;

[.promises[].rules | to_entries[] | select(.value.violations > 0) | "\(.key) x\(.value.violations)"] as $broken
| [
  "\(.name) \(.duration_s)s: " + (if .valid_run then "valid" else "INVALID (\(.invalid_because[0]))" end),
  (if $broken == [] then "no violation" else "BROKEN " + ($broken | join(", ")) end),
  "check p50 \(.check_ms.p50 | n) p99 \(.check_ms.p99 | n) worst10s \(.check_p99_worst_10s_ms | n)",
  "wait p99 \(.wait_ms.p99 | n)",
  "fresh p50 \(.freshness_ms.p50 | n) p99 \(.freshness_ms.p99 | n)",
  "consumed \(.consumed_share * 100 | n)%",
  (.unsent_rollbacks
    | "cascade \(.ms | worst) healthy \(.healthy_ms | worst) leader-lost \(.leader_lost_ms | worst)"
    + " from-rival \(.from_rival_ms | worst) notices \(.notices | worst) resume \(.resume_ms | worst)"),
  (.sent_rollbacks.ms | select(.count > 0) | "sent \(worst)"),
  "undone \(.blocks_undone)",
  "cores validators \(.all_validator_cores - .agent_cores - .push_cores | n) agents \(.agent_cores | n) push \(.push_cores | n)"
    + " chains \(.simulator.cores.chains | n) entries \(.simulator.cores.entry_points | n)",
  "\(.validator_memory_mb | round) MB",
  (.simulator | select(.late) | "SIMULATOR LATE " + ([.late_ms | to_entries[] | "\(.key) \(.value.p99 | n)"] | join(" ")))
]
| join("; ")
