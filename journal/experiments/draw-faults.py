# Prints a workload at peak, with three rollbacks that each overlap four faulty replicas and a slow validator.
# python3 draw-faults.py SEED > drawn.yaml; scripts/measure.sh drawn.yaml --validator-cores 2
import random,sys
seed=int(sys.argv[1]); r=random.Random(seed)
ev=[]
for t0 in (10,28,46):
    c=r.randrange(4)
    ev.append(f"{{at: {t0+r.uniform(2,5):.2f}s, do: rollback, chain: {c}, depth: {r.randint(2,4)}}}")
    for k,n in enumerate(r.sample(['settlement']+[f'chain-{i}' for i in range(5)],4)):
        node=f"{n}-replica-{r.randrange(2)}"; at=f"at: {t0+r.uniform(0,4):.2f}s, node: {node}, for: {r.uniform(5,9):.2f}s"
        ev.append("{"+r.choice([f"do: kill, {at}, behind: 5, catch_up: 2s",f"do: pause, {at}",f"do: freeze, {at}",f"do: lag, {at}, delay: 3s",f"do: slow_link, {at}, delay: 300ms",f"do: lie, {at}, how: fork",f"do: lie, {at}, how: receipts"])+"}")
    at=f"at: {t0+r.uniform(-2,0):.2f}s, node: validator-{r.randrange(3)}, for: 12s"
    ev.append("{"+r.choice([f"do: slow_link, {at}, delay: 50ms",f"do: slow_cpu, {at}, share: 0.6",f"do: slow_link, {at}, delay: 150ms"])+"}")
print(f"""name: drawn-{seed}
seed: {seed}
duration: 64s
network: {{chains: 12, block_time: 2s, users: 3000000, nodes: {{per_chain: 3, settlement: 3, lag: 30ms}}, announce_rewinds: {r.choice(['true','false'])}}}
settlement: {{block_time: 12s, batch_interval: 30s, finality_delay: 48s}}
cluster: {{voters: 3, readers: 0, entry_points: 3}}
traffic:
  messages_per_second: 40000
  chain_skew: 1.0
  other_logs_per_message: 1.0
  message_age: {{fresh: 0.9, minutes: 0.09, oldest: 0.01}}
  same_timestamp_share: 0.01
  accept_at: cross-unsafe
  logs_per_transaction: 1
checks:
  per_second: 40000
  messages_per_check: {{1: 0.97, 8: 0.029, 200: 0.001}}
  min_level: {{local-unsafe: 0.05, cross-unsafe: 0.88, cross-safe: 0.05, finalized: 0.02}}
  mix: {{real: 0.95, forged: 0.02, future: 0.01, rolled_back: 0.01, expired: 0.005, malformed: 0.005}}
events:""")
import re
for e in sorted(ev,key=lambda e:float(re.search(r'at: ([\d.]+)',e)[1])): print("  -",e)
