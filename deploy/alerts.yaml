# Prometheus rules for validators scraped as the job "belay". With several clusters, give
# each target a "cluster" label. docs/running/runbook.md has an entry for each alert.
# belay_trouble is the list that `belay status` shows. Each validator that follows the chains has one belay_applied_index.
# One that is not ready may be cut off, and its view of the chains out of date. So it neither raises a chain's alert nor silences one.
groups:
  - name: belay-network
    rules:
      - alert: BelayHalted
        expr: max by (cluster) (belay_trouble{kind="halted"})
        labels: { severity: page }
        annotations:
          summary: "A halt is in force, and only an operator can lift it."
          runbook_url: https://github.com/meridian-network/belay/blob/main/docs/running/runbook.md#belayhalted
      - alert: BelayChainIgnoresHalt
        expr: max by (cluster, chain, chain_name) (belay_trouble{kind="ignores-halt"})
        labels: { severity: page }
        annotations:
          summary: "Chain {{ or $labels.chain_name $labels.chain }} has consumed messages against a halt."
          runbook_url: https://github.com/meridian-network/belay/blob/main/docs/running/runbook.md#belaychainignoreshalt
      - alert: BelayLateNotice
        expr: >
          max by (cluster, cause) (increase(belay_doubt_to_notice_seconds_count[10m])
          - ignoring (le) increase(belay_doubt_to_notice_seconds_bucket{le=~"10|10.0"}[10m])) > 0.5
        labels: { severity: ticket }
        annotations:
          summary: "A notice of the cause {{ $labels.cause }} came over 10 s after the first doubt."
          runbook_url: https://github.com/meridian-network/belay/blob/main/docs/running/runbook.md#belaylatenotice
      - alert: BelayRebuildOwed
        expr: >
          count by (cluster, chain, chain_name) (belay_trouble{kind="rebuild-owed"} unless on (cluster, instance) belay_ready == 0)
          >= on (cluster) group_left count by (cluster) (belay_applied_index unless on (cluster, instance) belay_ready == 0)
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "Chain {{ or $labels.chain_name $labels.chain }} has not obeyed a notice."
          runbook_url: https://github.com/meridian-network/belay/blob/main/docs/running/runbook.md#belayrebuildowed
      - alert: BelayInvalidBlock
        expr: max by (cluster, cause) (increase(belay_notices_total{cause=~"invalid-message|cycle|settlement-conflict"}[10m])) > 0
        labels: { severity: ticket }
        annotations:
          summary: "A sequencer published a block that cannot stand: {{ $labels.cause }}."
          runbook_url: https://github.com/meridian-network/belay/blob/main/docs/running/runbook.md#belayinvalidblock
      - alert: BelayChainSilent
        expr: >
          count by (cluster, chain, chain_name) (belay_trouble{kind="silent"} unless on (cluster, instance) belay_ready == 0)
          >= on (cluster) group_left count by (cluster) (belay_applied_index unless on (cluster, instance) belay_ready == 0)
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "No validator that is ready hears chain {{ or $labels.chain_name $labels.chain }}."
          runbook_url: https://github.com/meridian-network/belay/blob/main/docs/running/runbook.md#belaychainsilent
      - alert: BelayChainAbandoned
        expr: max by (cluster, chain, chain_name) (belay_trouble{kind="abandoned"})
        labels: { severity: ticket }
        annotations:
          summary: "Chain {{ or $labels.chain_name $labels.chain }} was abandoned, and has not returned."
          runbook_url: https://github.com/meridian-network/belay/blob/main/docs/running/runbook.md#belaychainabandoned
      - alert: BelayCannotFollow
        expr: >
          max by (cluster, chain, chain_name, kind)
          (belay_trouble{kind=~"no-agreement|unrecordable|unreadable|oversize|backlog|awaits-settlement|awaits-next-block|in-doubt|unread-rival|no-safe-head|no-activation|safe-invalid"}
          unless on (cluster, instance) belay_ready == 0)
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "Belay cannot follow chain {{ or $labels.chain_name $labels.chain }}: {{ $labels.kind }}."
          runbook_url: https://github.com/meridian-network/belay/blob/main/docs/running/runbook.md#belaycannotfollow
      - alert: BelayCrossUnsafeStalled
        expr: max by (cluster, chain, chain_name) (belay_trouble{kind="stalled"} unless on (cluster, instance) belay_ready == 0)
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "Blocks do not become cross-unsafe, for want of a block of chain {{ or $labels.chain_name $labels.chain }}."
          runbook_url: https://github.com/meridian-network/belay/blob/main/docs/running/runbook.md#belaycrossunsafestalled
      - alert: BelayFinalityStalled
        expr: >
          max by (cluster, chain, chain_name, kind)
          (belay_trouble{kind=~"not-posting|not-finalizing"} unless on (cluster, instance) belay_ready == 0)
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: "Finality has stopped, because chain {{ or $labels.chain_name $labels.chain }} is {{ $labels.kind }}."
          runbook_url: https://github.com/meridian-network/belay/blob/main/docs/running/runbook.md#belayfinalitystalled

  - name: belay-nodes
    rules:
      - alert: BelayNodeDissents
        expr: max by (cluster, chain, chain_name, name) (belay_trouble{kind="dissenting"})
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "Node {{ $labels.name }} of chain {{ or $labels.chain_name $labels.chain }} shows another branch than the others, or false data."
          runbook_url: https://github.com/meridian-network/belay/blob/main/docs/running/runbook.md#belaynodedissents
      - alert: BelayNoNodeToSpare
        # A chain that was given no more nodes than must agree never had one to spare, and `belay doctor` says so.
        expr: >
          sum without (node, state) (belay_node_state{state="healthy"}) == belay_nodes_must_agree
          and count without (node, state) (belay_node_state{state="healthy"}) > belay_nodes_must_agree
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "If one more node of chain {{ or $labels.chain_name $labels.chain }} fails, {{ $labels.instance }} cannot follow it."
          runbook_url: https://github.com/meridian-network/belay/blob/main/docs/running/runbook.md#belaynonodetospare

  - name: belay-validators
    rules:
      - alert: BelayUnavailable
        expr: max by (cluster) (belay_ready or up{job="belay"} * 0) == 0
        for: 15s
        labels: { severity: page }
        annotations:
          summary: "No validator can answer, so no chain can consume messages."
          runbook_url: https://github.com/meridian-network/belay/blob/main/docs/running/runbook.md#belayunavailable
      - alert: BelayValidatorDown
        expr: up{job="belay"} == 0 or belay_ready == 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} is down, or cut off from the quorum."
          runbook_url: https://github.com/meridian-network/belay/blob/main/docs/running/runbook.md#belayvalidatordown
      - alert: BelayValidatorSlow
        expr: max by (cluster, name) (belay_trouble{kind="validator-slow"})
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.name }} is slow, and the other validators are doing its share."
          runbook_url: https://github.com/meridian-network/belay/blob/main/docs/running/runbook.md#belayvalidatorslow
      - alert: BelayReadingsDiffer
        expr: belay_trouble{kind="readings-differ"}
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} found that two readings of one block differ: some validator computes wrongly."
          runbook_url: https://github.com/meridian-network/belay/blob/main/docs/running/runbook.md#belayreadingsdiffer
      - alert: BelayDiverged
        expr: belay_trouble{kind="diverged"}
        labels: { severity: page }
        annotations:
          summary: "The state of {{ $labels.instance }} differs from its peers'."
          runbook_url: https://github.com/meridian-network/belay/blob/main/docs/running/runbook.md#belaydiverged
      - alert: BelayMethodPanicked
        expr: belay_trouble{kind="panicked"}
        labels: { severity: ticket }
        annotations:
          summary: "A call to {{ $labels.instance }} met a bug."
          runbook_url: https://github.com/meridian-network/belay/blob/main/docs/running/runbook.md#belaymethodpanicked
      - alert: BelayEndpointSilent
        expr: >
          belay_trouble{kind="silent"} and on (cluster, chain)
          count by (cluster, chain) (belay_trouble{kind="silent"} unless on (cluster, instance) belay_ready == 0)
          < on (cluster) group_left count by (cluster) (belay_applied_index unless on (cluster, instance) belay_ready == 0)
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} cannot hear chain {{ or $labels.chain_name $labels.chain }}, though another validator can."
          runbook_url: https://github.com/meridian-network/belay/blob/main/docs/running/runbook.md#belayendpointsilent
      - alert: BelayChecksSlow
        expr: histogram_quantile(0.99, rate(belay_check_duration_seconds_bucket[2m])) > 0.05
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The p99 of checks on {{ $labels.instance }} is {{ $value | humanizeDuration }}."
          runbook_url: https://github.com/meridian-network/belay/blob/main/docs/running/runbook.md#belaychecksslow
      - alert: BelayOverloaded
        expr: rate(belay_rpc_refused_total[2m]) > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} is refusing {{ $labels.class }} work at its limit of {{ $labels.limit }}."
          runbook_url: https://github.com/meridian-network/belay/blob/main/docs/running/runbook.md#belayoverloaded
      - alert: BelayArchiveFailing
        expr: increase(belay_archive_failures_total[5m]) > 0 or belay_trouble{kind=~"archive-failing|log-copy-failing"}
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} cannot use the archive's store."
          runbook_url: https://github.com/meridian-network/belay/blob/main/docs/running/runbook.md#belayarchivefailing
      - alert: BelayArchiveDamaged
        expr: belay_trouble{kind="archive-damaged"}
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} found an object in the archive damaged or gone."
          runbook_url: https://github.com/meridian-network/belay/blob/main/docs/running/runbook.md#belayarchivedamaged
      - alert: BelayIndexDiskFailing
        expr: belay_trouble{kind="index-failing"}
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} cannot write its log index, or read it back."
          runbook_url: https://github.com/meridian-network/belay/blob/main/docs/running/runbook.md#belayindexdiskfailing
      - alert: BelayIndexOverBudget
        expr: belay_trouble{kind="index-over-budget"}
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "The log index of {{ $labels.instance }} exceeds its budget."
          runbook_url: https://github.com/meridian-network/belay/blob/main/docs/running/runbook.md#belayindexoverbudget
      - alert: BelayCertificateExpiring
        expr: belay_trouble{kind="certificate-expiring"}
        labels: { severity: ticket }
        annotations:
          summary: "A certificate of {{ $labels.instance }} expires soon."
          runbook_url: https://github.com/meridian-network/belay/blob/main/docs/running/runbook.md#belaycertificateexpiring

  # Each trouble that has no alert of its own raises one of these.
  - name: belay-other-troubles
    rules:
      - alert: BelayTrouble
        expr: >
          max by (cluster, chain, chain_name, kind, name) (belay_trouble{warning="false",
          kind!~"halted|ignores-halt|rebuild-owed|silent|stalled|not-posting|not-finalizing|diverged|no-quorum",
          kind!~"no-agreement|unrecordable|unreadable|oversize|backlog|awaits-settlement|awaits-next-block|in-doubt|unread-rival|no-safe-head|no-activation|safe-invalid"})
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "Something is held up: {{ $labels.kind }} {{ $labels.name }} {{ or $labels.chain_name $labels.chain }}."
          runbook_url: https://github.com/meridian-network/belay/blob/main/docs/running/runbook.md#belaytrouble
      - alert: BelayWarning
        expr: >
          max by (cluster, chain, chain_name, kind, name) (belay_trouble{warning="true",
          kind!~"readings-differ|panicked|archive-damaged|index-failing|index-over-budget",
          kind!~"abandoned|dissenting|validator-down|validator-slow|archive-failing|log-copy-failing|certificate-expiring"})
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "Something needs attention: {{ $labels.kind }} {{ $labels.name }} {{ or $labels.chain_name $labels.chain }}."
          runbook_url: https://github.com/meridian-network/belay/blob/main/docs/running/runbook.md#belaywarning
