# For `promtool test rules`. Two validators, a and b, sampled each minute.
rule_files: [../alerts.yaml]
tests:
  - name: one validator goes down, and then the other loses its quorum
    interval: 1m
    input_series:
      - { series: 'up{job="belay", instance="a"}', values: 1 0x9 }
      - { series: 'belay_ready{job="belay", instance="a"}', values: 1 stale }
      - { series: 'up{job="belay", instance="b"}', values: 1x10 }
      - { series: 'belay_ready{job="belay", instance="b"}', values: 1x4 0x5 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples: [{ labels: '{alertname="BelayValidatorDown"}', value: 1 }]
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples:
          - { labels: '{alertname="BelayValidatorDown"}', value: 2 }
          - { labels: '{alertname="BelayUnavailable"}', value: 1 }

  - name: v2 stays slow, and v1 is slow once
    interval: 1m
    input_series:
      - { series: 'belay_trouble{instance="a", name="v1", kind="validator-slow", warning="true"}', values: _x3 1 stale }
      - { series: 'belay_trouble{instance="a", name="v2", kind="validator-slow", warning="true"}', values: 1x5 }
      - { series: 'belay_trouble{instance="b", name="v2", kind="validator-slow", warning="true"}', values: 1x5 }
    promql_expr_test:
      - expr: count by (name) (ALERTS{alertstate="firing", alertname="BelayValidatorSlow"})
        eval_time: 4m
        exp_samples: [{ labels: '{name="v2"}', value: 1 }]

  - name: every validator is down
    interval: 1m
    input_series:
      - { series: 'up{job="belay", instance="a"}', values: 0x2 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples: [{ labels: '{alertname="BelayUnavailable"}', value: 1 }]

  - name: chain 1 is silent to all, and chain 2 to one
    interval: 1m
    input_series:
      - { series: 'belay_applied_index{instance="a"}', values: 9x6 }
      - { series: 'belay_applied_index{instance="b"}', values: 9x6 }
      - { series: 'belay_trouble{instance="a", chain="1", kind="silent", warning="false"}', values: 1x6 }
      - { series: 'belay_trouble{instance="b", chain="1", kind="silent", warning="false"}', values: 1x6 }
      - { series: 'belay_trouble{instance="a", chain="2", kind="silent", warning="false"}', values: 1x6 }
    promql_expr_test:
      - expr: count by (alertname, chain) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - { labels: '{alertname="BelayChainSilent", chain="1"}', value: 1 }
          - { labels: '{alertname="BelayEndpointSilent", chain="2"}', value: 1 }

  - name: chain 1 is stuck at local-unsafe, chain 2 only for a moment, and chain 3 has stopped posting
    interval: 15s
    input_series:
      - { series: 'belay_trouble{chain="1", kind="stalled", warning="false"}', values: _ 1x9 }
      - { series: 'belay_trouble{chain="2", kind="stalled", warning="false"}', values: _ 1 stale }
      - { series: 'belay_trouble{chain="3", kind="not-posting", warning="false"}', values: _ 1x9 }
      - { series: 'belay_trouble{chain="settlement", kind="not-finalizing", warning="false"}', values: _ 1x9 }
    promql_expr_test:
      - expr: count by (alertname, chain) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - { labels: '{alertname="BelayCrossUnsafeStalled", chain="1"}', value: 1 }
          - { labels: '{alertname="BelayFinalityStalled", chain="3"}', value: 1 }
          - { labels: '{alertname="BelayFinalityStalled", chain="settlement"}', value: 1 }

  - name: chain 1 has an oversize block, and chain 2 is silent until it is abandoned
    interval: 1m
    input_series:
      - { series: 'belay_applied_index{instance="a"}', values: 9x6 }
      - { series: 'belay_trouble{instance="a", chain="1", kind="oversize", warning="false"}', values: 1x6 }
      - { series: 'belay_trouble{instance="a", chain="2", kind="silent", warning="false"}', values: 1x2 stale }
      - { series: 'belay_trouble{instance="a", chain="2", kind="abandoned", warning="true"}', values: _x3 1x3 }
    promql_expr_test:
      - expr: count by (alertname, chain, kind) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - { labels: '{alertname="BelayCannotFollow", chain="1", kind="oversize"}', value: 1 }
          - { labels: '{alertname="BelayChainSilent", chain="2"}', value: 1 }
      - expr: count by (alertname, chain) (ALERTS{alertstate="firing", chain="2"})
        eval_time: 5m
        exp_samples: [{ labels: '{alertname="BelayChainAbandoned", chain="2"}', value: 1 }]

  - name: one of chain 1's three nodes dissents, chain 2 has only one, and chain 3's three are well
    interval: 1m
    input_series:
      - { series: 'belay_nodes_must_agree{instance="a", chain="1"}', values: 2x6 }
      - { series: 'belay_node_state{instance="a", chain="1", node="x", state="healthy"}', values: 1x6 }
      - { series: 'belay_node_state{instance="a", chain="1", node="y", state="healthy"}', values: 1x6 }
      - { series: 'belay_node_state{instance="a", chain="1", node="z", state="healthy"}', values: 1 0x5 }
      - { series: 'belay_trouble{instance="a", chain="1", name="z", kind="dissenting", warning="true"}', values: _ 1x5 }
      - { series: 'belay_nodes_must_agree{instance="a", chain="2"}', values: 1x6 }
      - { series: 'belay_node_state{instance="a", chain="2", node="x", state="healthy"}', values: 1x6 }
      - { series: 'belay_nodes_must_agree{instance="a", chain="3"}', values: 2x6 }
      - { series: 'belay_node_state{instance="a", chain="3", node="x", state="healthy"}', values: 1x6 }
      - { series: 'belay_node_state{instance="a", chain="3", node="y", state="healthy"}', values: 1x6 }
      - { series: 'belay_node_state{instance="a", chain="3", node="z", state="healthy"}', values: 1x6 }
    promql_expr_test:
      - expr: count by (alertname, chain, name) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples:
          - { labels: '{alertname="BelayNodeDissents", chain="1", name="z"}', value: 1 }
          - { labels: '{alertname="BelayNoNodeToSpare", chain="1"}', value: 1 }

  - name: troubles that have no alert of their own
    interval: 1m
    input_series:
      - { series: 'belay_trouble{instance="a", kind="restored", warning="false"}', values: 1x20 }
      - { series: 'belay_trouble{instance="a", kind="frozen", warning="true"}', values: 1x20 }
    promql_expr_test:
      - expr: count by (alertname, kind) (ALERTS{alertstate="firing"})
        eval_time: 16m
        exp_samples:
          - { labels: '{alertname="BelayTrouble", kind="restored"}', value: 1 }
          - { labels: '{alertname="BelayWarning", kind="frozen"}', value: 1 }

  - name: a's certificate is about to expire
    interval: 1m
    input_series:
      - { series: 'belay_trouble{instance="a", kind="certificate-expiring", warning="true"}', values: 1x2 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples: [{ labels: '{alertname="BelayCertificateExpiring", instance="a"}', value: 1 }]

  - name: a rollback's notice comes late, and a forgery's in time
    interval: 1m
    input_series:
      - { series: 'belay_doubt_to_notice_seconds_count{instance="a", cause="rollback"}', values: 0 1 2 2 }
      - { series: 'belay_doubt_to_notice_seconds_bucket{instance="a", cause="rollback", le="10.0"}', values: 0 1 1 1 }
      - { series: 'belay_doubt_to_notice_seconds_count{instance="a", cause="invalid-message"}', values: 0 1 2 2 }
      - { series: 'belay_doubt_to_notice_seconds_bucket{instance="a", cause="invalid-message", le="10.0"}', values: 0 1 2 2 }
    promql_expr_test:
      - expr: count by (cause) (ALERTS{alertstate="firing", alertname="BelayLateNotice"})
        eval_time: 3m
        exp_samples: [{ labels: '{cause="rollback"}', value: 1 }]

  - name: c is cut off with settlement's nodes, has missed a notice to chain 1, and cannot record chain 2
    interval: 1m
    input_series:
      - { series: 'belay_applied_index{instance="a"}', values: 9x6 }
      - { series: 'belay_applied_index{instance="b"}', values: 9x6 }
      - { series: 'belay_applied_index{instance="c"}', values: 5x6 }
      - { series: 'belay_ready{instance="a"}', values: 1x6 }
      - { series: 'belay_ready{instance="b"}', values: 1x6 }
      - { series: 'belay_ready{instance="c"}', values: 0x6 }
      - { series: 'belay_trouble{instance="a", chain="settlement", kind="silent", warning="false"}', values: 1x6 }
      - { series: 'belay_trouble{instance="b", chain="settlement", kind="silent", warning="false"}', values: 1x6 }
      - { series: 'belay_trouble{instance="a", chain="1", kind="rebuild-owed", warning="false"}', values: 1x6 }
      - { series: 'belay_trouble{instance="b", chain="1", kind="rebuild-owed", warning="false"}', values: 1x6 }
      - { series: 'belay_trouble{instance="c", chain="2", kind="unrecordable", warning="false"}', values: 1x6 }
    promql_expr_test:
      - expr: count by (alertname, chain) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - { labels: '{alertname="BelayChainSilent", chain="settlement"}', value: 1 }
          - { labels: '{alertname="BelayRebuildOwed", chain="1"}', value: 1 }
          - { labels: '{alertname="BelayValidatorDown"}', value: 1 }
