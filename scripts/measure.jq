# Sums up a report.json in a few lines, for measure.sh. The last line has the main figures.
def n: if . >= 100 then round elif . >= 10 then (. * 10 | round) / 10 else (. * 100 | round) / 100 end;
def worst: if .count > 0 then .max | n else "-" end;
def ms: if . >= 1000 then "\(. / 1000 | round)s" else round end;
def percent: if . then . * 100 | round else "-" end;
def tenths: . * 10 | round;

# A row has the highest value of each span: 6 s in a run of three minutes.
(.duration_s / 60 | ceil * 2) as $span
| def row($name; $seconds_each; format):
    ($span / $seconds_each) as $n
    | "\($name): " + ([range(0; length; $n) as $k | .[$k:$k + $n] | max | format] | join(" "));
  "The worst of each \($span) s, with cores in tenths:",
  ([.timeline.checks[]?.p99] | row("check p99"; 1; ms)),
  ([.timeline.checks[]?.wait_p99] | row("wait p99"; 1; ms)),
  ([.timeline.checks[]?.freshness_p99 // 0] | row("fresh p99"; 1; ms)),
  ([.timeline.checks[]? | if .consumed_share then [0, 1 - .consumed_share] | max else null end] | row("% not consumed"; 1; percent)),
  (("checks", "nodes", "blocks") as $duty | [.timeline.checks[]?.late_p99[$duty] // 0] | row("late \($duty)"; 1; ms)),
  (.validator_cores_each_2s // empty | row("validators"; 2; tenths)),
  (.simulator.cores_each_2s.chains // empty | row("chains"; 2; tenths)),
  (.simulator.cores_each_2s.entry_points // empty | row("entries"; 2; tenths)),
  "retries: " + ([.answers | to_entries | map(select(.key | test("^retry|^failed"))) | sort_by(-.value)[:4][]
    | "\(.key | ltrimstr("retry/")) \(.value / 1000 | round)k"] | join(" ")),
  "cascades (s:ms): " + ([.cascades | sort_by(-.ms)[:10] | sort_by(.at_s)[] | "\(.at_s | round):\(.ms | n)"] | join(" ")),
  "simulator: \(.simulator.memory_mb // 0 | round) MB; late p99/max "
    + ([.simulator.late_ms | to_entries[] | "\(.key) \(.value.p99 | n)/\(.value.max | n)"] | join(" ")),
  (.violations[:1][] | "first violation: \(.rule) at \(.at_s | n) s: \(.answer[:90]); but \(.truth[:90])"),

([.promises[].rules | to_entries[] | select(.value.violations > 0) | "\(.key) x\(.value.violations)"] as $broken
| [
  "\(.name) \(.duration_s)s: " + (if .valid_run then "valid" else "INVALID (\(.invalid_because | join("; ")[:240]))" end),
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
    + " chains \(.simulator.cores.chains | n) entries \(.simulator.cores.entry_points | n)"
    + " simulator's busiest \(.simulator.busiest_cores // 0 | n)",
  "a validator's memory \(.validator_memory_mb | round) MB",
  (.simulator | select(.late) | "SIMULATOR LATE (\(.late_because | join("; ")))")
]
| join("; "))
