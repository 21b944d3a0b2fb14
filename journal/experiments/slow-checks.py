#!/usr/bin/env python3
"""Groups the slow checks by when and how they ended. See slow-checks.patch.

    slow-checks.py SAMPLE GROUPS    # the largest groups, in the order of time
"""
import collections, statistics, sys

groups = collections.defaultdict(list)
for due, took, touched, _, _, _, *attempts in map(str.split, open(sys.argv[1])):
    said = [a.split(",")[3] for a in attempts] or ["-"]
    groups[(int(due) + int(took)) // 500 / 2, "fell" if touched == "true" else "stood", said[0], said[-1]].append(int(took))
print(sum(map(len, groups.values())), "slow checks")
for key in sorted(sorted(groups, key=lambda key: -len(groups[key]))[: int(sys.argv[2])]):
    print(*key, len(groups[key]), "median", round(statistics.median(groups[key])))
