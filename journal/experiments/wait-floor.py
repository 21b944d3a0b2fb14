#!/usr/bin/env python3
"""The least waits at target.yaml, for validators that do nothing but hash the oldest published block.

All chains publish together, so the model has one queue of heights. See ../a-simulator-that-fits.md.
"""
import math

STEP, BLOCK_TIME, DURATION, NODE_LAG, REBUILD_DELAY = 0.005, 2, 180, 0.03, 0.1
PLAIN_LOGS, CONSUMING_LOGS = 1.6e6, 0.8e6  # at one height; the first after a rewind consumes nothing
OTHER_CORES = 0.45  # the floor for checks and polls
FRESH_BLOCKS, FRESH_SHARE = 3, 0.9 * 0.93 * 0.95  # real, fresh, and below cross-safe
LEFT_OUT = 0.06  # of wait_ms: the halt, and checks with no true answer within 10 s
REWINDS = {21: 5, 51: 5, 81: 5, 111: 5, 141: 5, 36.2: 1, 96.2: 1, 156.2: 1, 70.1: 1}


def cores(t):
    return 12 if 111 <= t < 131 else 18


def run(micros_per_log, speed):
    """Returns the p99 of waits and of freshness, in ms."""
    rewinds = {round(at / STEP): depth for at, depth in REWINDS.items()}
    branch, queue, blocks, asked = [], [], [], []
    earliest, bare, behind = 0, False, False
    for step in range(round(DURATION / STEP)):
        t = step * STEP
        if step in rewinds:
            del branch[-rewinds[step]:]
            earliest, bare, behind = t + REBUILD_DELAY, True, True
        while t >= max(earliest, BLOCK_TIME * (len(branch) + 1)):
            # A block that is on schedule has been pushed ahead, and hashed by the time that it is published.
            logs = (PLAIN_LOGS + (0 if bare else CONSUMING_LOGS)) if behind else 0
            block = {"published": t, "left": logs * micros_per_log / 1e6}
            for each in (branch, queue, blocks):
                each.append(block)
            bare, behind = False, behind and BLOCK_TIME * (len(branch) + 1) <= t + BLOCK_TIME / speed
            earliest = t + BLOCK_TIME / speed if behind else 0
        # Hashing ahead for the next block can wait, so only published ones take the cores.
        budget = (cores(t) - OTHER_CORES) * STEP
        while queue and queue[0]["left"] <= budget:
            budget -= queue[0]["left"]
            done = queue.pop(0)
            done["ready"] = max(t, done["published"] + NODE_LAG)
        if queue:
            queue[0]["left"] -= budget
        asked += [(t, block) for block in branch[-FRESH_BLOCKS:]]
    waits = sorted((max(0, block.get("ready", t) - t) for t, block in asked), reverse=True)
    fresh = sorted((b["ready"] - b["published"] for b in blocks if "ready" in b), reverse=True)
    return round(1000 * waits[int(len(waits) * 0.01 * (1 - LEFT_OUT) / FRESH_SHARE)]), round(1000 * fresh[len(fresh) // 100])


for micros in (1.55, 2, 3, 4):
    print(f"{micros} µs a log:", {speed: run(micros, speed) for speed in (math.inf, 4, 3, 2)})
