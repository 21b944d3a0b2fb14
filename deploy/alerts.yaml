# Prometheus rules for validators scraped as the job "belay". With several clusters, give
# each target a "cluster" label. docs/runbook.md has an entry for each alert.
groups:
  - name: belay-network
    rules:
      - alert: BelayHalted
        expr: max by (cluster) (belay_halts_in_force) > 0
        labels: { severity: page }
        annotations:
          summary: "A halt is in force, and only an operator can lift it."
      - alert: BelayChainIgnoresHalt
        expr: max by (cluster, chain) (belay_consumed_while_halted) > 0
        labels: { severity: page }
        annotations:
          summary: "Chain {{ $labels.chain }} has consumed {{ $value }} messages against a halt."
      - alert: BelayRebuildOwed
        expr: min by (cluster, chain) (belay_rebuild_owed) == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "Chain {{ $labels.chain }} has not obeyed a notice."
      - alert: BelayInvalidBlock
        expr: max by (cluster, cause) (increase(belay_notices_total{cause=~"invalid-message|cycle|settlement-conflict"}[10m])) > 0
        labels: { severity: ticket }
        annotations:
          summary: "A sequencer published a block that cannot stand: {{ $labels.cause }}."
      - alert: BelayChainSilent
        expr: min by (cluster, chain) (belay_chain_silent) == 1
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "No validator hears chain {{ $labels.chain }}."
      - alert: BelayCrossUnsafeStalled
        expr: >
          max by (cluster, chain) (changes(belay_head{level="cross-unsafe"}[1m])) == 0
          and max by (cluster, chain) (changes(belay_head{level="local-unsafe"}[1m])) > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "Chain {{ $labels.chain }} grows, but its blocks do not become cross-unsafe."
      - alert: BelayFinalityStalled
        expr: max by (cluster, chain) (changes(belay_head{level="finalized"}[30m])) == 0
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: "No block of chain {{ $labels.chain }} has been finalized for an hour."

  - name: belay-validators
    rules:
      - alert: BelayUnavailable
        expr: max by (cluster) (belay_ready or up{job="belay"} * 0) == 0
        for: 15s
        labels: { severity: page }
        annotations:
          summary: "No validator can answer, so no chain can consume messages."
      - alert: BelayValidatorDown
        expr: up{job="belay"} == 0 or belay_ready == 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} is down, or cut off from the quorum."
      - alert: BelayDiverged
        expr: belay_diverged == 1
        labels: { severity: page }
        annotations:
          summary: "The state of {{ $labels.instance }} differs from its peers'."
      - alert: BelayEndpointSilent
        expr: belay_chain_silent == 1 and on (cluster, chain) min by (cluster, chain) (belay_chain_silent) == 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} cannot hear chain {{ $labels.chain }}, though another validator can."
      - alert: BelayChecksSlow
        expr: histogram_quantile(0.99, rate(belay_check_duration_seconds_bucket[2m])) > 0.05
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The p99 of checks on {{ $labels.instance }} is {{ $value | humanizeDuration }}."
      - alert: BelayOverloaded
        expr: rate(belay_rpc_refused_total[2m]) > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} is refusing work at its limit of {{ $labels.limit }}."
      - alert: BelayIndexDiskFailing
        expr: increase(belay_index_unwritten_total[10m]) > 0 or increase(belay_index_damaged_total[10m]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} cannot write its log index, or read it back."
