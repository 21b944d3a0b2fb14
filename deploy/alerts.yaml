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
        expr: min by (cluster, chain) (belay_chain_silent) == 1 unless max by (cluster, chain) (belay_chain_abandoned) == 1
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "No validator hears chain {{ $labels.chain }}."
      - alert: BelayChainAbandoned
        expr: max by (cluster, chain) (belay_chain_abandoned) == 1
        labels: { severity: ticket }
        annotations:
          summary: "Chain {{ $labels.chain }} was abandoned, and has not returned."
      - alert: BelayCannotFollow
        expr: >
          max by (cluster, chain, kind) (belay_chain_problem{kind!="silent"}) == 1
          unless on (cluster, chain) belay_chain_abandoned == 1
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "Belay cannot follow chain {{ $labels.chain }}: {{ $labels.kind }}."
      - alert: BelayCrossUnsafeStalled
        expr: max by (cluster, chain) (belay_chain_overdue{kind="stalled"}) == 1
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "Blocks do not become cross-unsafe, for want of a block of chain {{ $labels.chain }}."
      - alert: BelayFinalityStalled
        expr: max by (cluster, chain, kind) (belay_chain_overdue{kind=~"not-posting|not-finalizing"}) == 1
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: "Finality has stopped, because chain {{ $labels.chain }} is {{ $labels.kind }}."

  - name: belay-nodes
    rules:
      - alert: BelayNodeDissents
        expr: max by (cluster, chain, node) (belay_node_state{state="dissenting"}) == 1
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "Node {{ $labels.node }} of chain {{ $labels.chain }} shows another branch than the others, or false data."
      - alert: BelayNoNodeToSpare
        # A chain that was given no more nodes than must agree never had one to spare, and `belay doctor` says so.
        expr: >
          sum without (node, state) (belay_node_state{state="healthy"}) == belay_nodes_must_agree
          and count without (node, state) (belay_node_state{state="healthy"}) > belay_nodes_must_agree
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "If one more node of chain {{ $labels.chain }} fails, {{ $labels.instance }} cannot follow it."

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
      - alert: BelayValidatorSlow
        expr: max by (member) (avg_over_time(belay_member_slow[2m])) > 0.5
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.member }} is slow, and the other validators are doing its share."
      - alert: BelayReadingsDiffer
        expr: increase(belay_digest_mismatches_total[1h]) > 0
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} found that two readings of one block differ: some validator computes wrongly."
      - alert: BelayDiverged
        expr: belay_diverged == 1
        labels: { severity: page }
        annotations:
          summary: "The state of {{ $labels.instance }} differs from its peers'."
      - alert: BelayMethodPanicked
        expr: belay_rpc_panics_total > 0
        labels: { severity: ticket }
        annotations:
          summary: "A call of {{ $labels.method }} on {{ $labels.instance }} met a bug."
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
      - alert: BelayArchiveFailing
        expr: increase(belay_archive_failures_total[5m]) > 0 or belay_log_copy_failing == 1
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} cannot use the archive's store."
      - alert: BelayArchiveDamaged
        expr: increase(belay_archive_damaged_total[10m]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} found an object in the archive damaged or gone."
      - alert: BelayIndexDiskFailing
        expr: increase(belay_index_unwritten_total[10m]) > 0 or increase(belay_index_damaged_total[10m]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} cannot write its log index, or read it back."
      - alert: BelayIndexOverBudget
        expr: belay_index_over_budget_bytes > 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "The log index of {{ $labels.instance }} exceeds its budget."
      - alert: BelayCertificateExpiring
        expr: belay_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: { severity: ticket }
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."
