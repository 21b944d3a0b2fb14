#!/usr/bin/env python3
"""What the slowest checks waited for. See slowest-checks.patch.

    slowest-checks.py SAMPLE NAME:FROM:TO...    # seconds of the run
"""
import collections, statistics, sys

rows = [(c, int(due) / 1e3, int(took) / 1e3, int(unsent) / 1e3, int(n), first, last) for c, due, took, unsent, n, first, last in map(str.split, open(sys.argv[1]))]
held = [due + took for c, due, took, *_ in rows if c == "halt"]
if held:
    ends = statistics.quantiles(held, n=100)
    print("a halt's checks end at ms, 1, 50 and 99%:", *(round(ends[k]) for k in (0, 49, 98)))
for name, begin, end in (span.split(":") for span in sys.argv[2:]):
    some = sorted((r for r in rows if r[0] == "counted" and float(begin) <= r[1] / 1e3 < float(end)), key=lambda r: r[2])
    slowest, kinds = some[len(some) * 99 // 100:], collections.defaultdict(list)
    print(name, "p50, p90, p99:", *(round(some[len(some) * k // 100][2]) for k in (50, 90, 99)))
    for r in slowest:
        kinds[r[5], r[6], min(r[4], 2)].append(r)
    for kind, rs in sorted(kinds.items(), key=lambda kv: -len(kv[1]))[:4]:
        middle = lambda of: round(statistics.median(map(of, rs)))
        print(f" {len(rs) / len(slowest):.0%}", *kind, "ms", middle(lambda r: r[2]), "unsent", middle(lambda r: r[3]), "after a height", middle(lambda r: r[1] % 2000))
