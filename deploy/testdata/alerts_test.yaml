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

  - name: chain 1 is stuck at local-unsafe, chain 2 is idle, and chain 3 is well
    interval: 15s
    input_series:
      - { series: 'belay_head{chain="1", level="local-unsafe"}', values: 0+7x300 }
      - { series: 'belay_head{chain="1", level="cross-unsafe"}', values: 0x300 }
      - { series: 'belay_head{chain="1", level="finalized"}', values: 0x300 }
      - { series: 'belay_head{chain="2", level="local-unsafe"}', values: 5x300 }
      - { series: 'belay_head{chain="2", level="cross-unsafe"}', values: 5x300 }
      - { series: 'belay_head{chain="3", level="local-unsafe"}', values: 9+7x300 }
      - { series: 'belay_head{chain="3", level="cross-unsafe"}', values: 8+7x300 }
      - { series: 'belay_head{chain="3", level="finalized"}', values: 0+7x300 }
    promql_expr_test:
      - expr: count by (alertname, chain) (ALERTS{alertstate="firing"})
        eval_time: 70m
        exp_samples:
          - { labels: '{alertname="BelayCrossUnsafeStalled", chain="1"}', value: 1 }
          - { labels: '{alertname="BelayFinalityStalled", chain="1"}', value: 1 }
