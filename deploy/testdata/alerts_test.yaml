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
      - { series: 'belay_member_slow{instance="a", member="v1"}', values: 0 0 0 1 0 0 }
      - { series: 'belay_member_slow{instance="a", member="v2"}', values: 1x5 }
      - { series: 'belay_member_slow{instance="b", member="v2"}', values: 1x5 }
    promql_expr_test:
      - expr: count by (member) (ALERTS{alertstate="firing", alertname="BelayValidatorSlow"})
        eval_time: 4m
        exp_samples: [{ labels: '{member="v2"}', value: 1 }]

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
      - { series: 'belay_chain_silent{instance="a", chain="1"}', values: 1x6 }
      - { series: 'belay_chain_silent{instance="b", chain="1"}', values: 1x6 }
      - { series: 'belay_chain_silent{instance="a", chain="2"}', values: 1x6 }
      - { series: 'belay_chain_silent{instance="b", chain="2"}', values: 0x6 }
    promql_expr_test:
      - expr: count by (alertname, chain) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - { labels: '{alertname="BelayChainSilent", chain="1"}', value: 1 }
          - { labels: '{alertname="BelayEndpointSilent", chain="2"}', value: 1 }

  - name: chain 1 is stuck at local-unsafe, chain 2 only for a moment, and chain 3 has stopped posting
    interval: 15s
    input_series:
      - { series: 'belay_chain_overdue{chain="1", kind="stalled"}', values: 0 1x9 }
      - { series: 'belay_chain_overdue{chain="2", kind="stalled"}', values: 0 1 0x8 }
      - { series: 'belay_chain_overdue{chain="2", kind="not-posting"}', values: 0x10 }
      - { series: 'belay_chain_overdue{chain="3", kind="not-posting"}', values: 0 1x9 }
      - { series: 'belay_chain_overdue{chain="settlement", kind="not-finalizing"}', values: 0 1x9 }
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
      - { series: 'belay_chain_problem{instance="a", chain="1", kind="oversize"}', values: 1x6 }
      - { series: 'belay_chain_problem{instance="b", chain="1", kind="oversize"}', values: 0x6 }
      - { series: 'belay_chain_problem{instance="a", chain="2", kind="silent"}', values: 1x6 }
      - { series: 'belay_chain_silent{instance="a", chain="2"}', values: 1x6 }
      - { series: 'belay_chain_abandoned{instance="a", chain="2"}', values: 0x2 1x3 }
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
      - { series: 'belay_node_state{instance="a", chain="1", node="z", state="dissenting"}', values: 0 1x5 }
      - { series: 'belay_nodes_must_agree{instance="a", chain="2"}', values: 1x6 }
      - { series: 'belay_node_state{instance="a", chain="2", node="x", state="healthy"}', values: 1x6 }
      - { series: 'belay_nodes_must_agree{instance="a", chain="3"}', values: 2x6 }
      - { series: 'belay_node_state{instance="a", chain="3", node="x", state="healthy"}', values: 1x6 }
      - { series: 'belay_node_state{instance="a", chain="3", node="y", state="healthy"}', values: 1x6 }
      - { series: 'belay_node_state{instance="a", chain="3", node="z", state="healthy"}', values: 1x6 }
    promql_expr_test:
      - expr: count by (alertname, chain, node) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples:
          - { labels: '{alertname="BelayNodeDissents", chain="1", node="z"}', value: 1 }
          - { labels: '{alertname="BelayNoNodeToSpare", chain="1"}', value: 1 }

  - name: a's certificate has 29 days left, b's has 31, and c has none
    interval: 1m
    input_series:
      - { series: 'belay_certificate_expiry_timestamp_seconds{instance="a"}', values: 2505600x2 }
      - { series: 'belay_certificate_expiry_timestamp_seconds{instance="b"}', values: 2678400x2 }
      - { series: 'belay_certificate_expiry_timestamp_seconds{instance="c"}', values: Inf Inf Inf }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples: [{ labels: '{alertname="BelayCertificateExpiring", instance="a"}', value: 1 }]
