#!/usr/bin/env python3
"""Where a run's time goes. phases.sh records FOLDER. See ../where-the-time-goes.md.

    phases.py blocks|checks|cores|seconds FOLDER
    phases.py limit FOLDER MICROS                      # against validators that only hash, at so many µs a log
    phases.py profile FOLDER ROLE FROM TO [FUNCTION]   # seconds of the run; with a function, what that calls
"""
import collections, datetime, glob, gzip, json, os, re, sys, time

def role(pid):
    words = open(f"/proc/{pid}/cmdline").read().split("\0")
    program = os.path.basename(words[0])
    if program == "belay":
        return "agent" if words[1] == "agent" else re.search(r"validator-\d+", " ".join(words))[0]
    return words[1] if program == "meridian" else "other"

def sample(folder):
    """Writes the kernel's counts for each processor, and for the validators' threads, four times a second."""
    out, roles, names = open(f"{folder}/kernel", "w", 1), {}, open(f"{folder}/roles", "w", 1)
    for step in range(10**6):
        now, threads = time.time(), {}
        for pid in filter(str.isdigit, os.listdir("/proc")):
            try:
                if roles.get(pid, "other") == "other" and (pid not in roles or step % 8 == 0):
                    roles[pid] = "other"
                    roles[pid] = role(pid)
                    if roles[pid] != "other":
                        print(pid, roles[pid], file=names)
                if roles[pid].startswith("validator"):
                    sums = threads[pid] = [0] * 4  # ns running and ns runnable, of the other threads and of the workers
                    for tid in os.listdir(f"/proc/{pid}/task"):
                        ran, waited, _ = open(f"/proc/{pid}/task/{tid}/schedstat").read().split()
                        k = 2 * (os.sched_getscheduler(int(tid)) == os.SCHED_BATCH)
                        sums[k] += int(ran)
                        sums[k + 1] += int(waited)
            except (OSError, TypeError, IndexError):
                threads.pop(pid, None)
        cpus = [list(map(int, line.split()[1:9])) for line in open("/proc/stat") if re.match(r"cpu\d", line)]
        print(json.dumps([now, cpus, threads]), file=out)
        time.sleep(0.25)

def start_of(folder):
    return datetime.datetime.fromisoformat(json.load(open(f"{folder}/report.json"))["start"].replace("Z", "+00:00")).timestamp()

def fold(folder):
    """Counts perf's stacks by role and second."""
    roles, start, counts = dict(map(str.split, open(f"{folder}/roles"))), start_of(folder), collections.Counter()
    head, stack = None, []
    for line in sys.stdin:
        words = line.split(None, 1)
        if not words:
            if head and 0 <= head[1] < 200:
                counts[(*head, ";".join(reversed(stack)))] += 1
            head, stack = None, []
        elif line[0] != "\t":
            head = words[0] in roles and (roles[words[0]], int((float(words[1].strip(": \n")) - start) // 1))
        elif head:
            stack.append(words[-1].strip().replace("github.com/meridian-network/belay/", "").replace(" ", ""))
    with gzip.open(f"{folder}/stacks.gz", "wt", 4) as out:
        for key, count in sorted(counts.items()):
            print(*key, count, file=out)

# The target's spans, in seconds. Each deep rollback has 8 s.
SPANS = {
    "calm": [(6, 20), (44, 50), (64, 69), (104, 110), (158, 165)],
    "rollback": [(21, 29), (51, 59), (81, 89)], "leader dead": [(111, 131)], "return": [(131, 141)], "rollback after": [(141, 149)],
    "all": [(0, 180)],
}

def within(span, at):
    return any(a <= at < b for a, b in SPANS[span])

def quantiles(values, shares=(0.5, 0.9, 1)):
    values = sorted(values)
    return "; ".join(f"{values[min(int(s * len(values)), len(values) - 1)]:,.0f}" for s in shares) if values else "-"

def events(folder):
    """Yields the second of the run, the process, the kind and the fields."""
    start = start_of(folder)
    for path in glob.glob(f"{folder}/*.events"):
        for line in open(path):
            if line.endswith("\n"):
                at, kind, *fields = line.split()
                yield int(at) / 1e6 - start, os.path.basename(path).split(".")[0], kind, fields

def read_blocks(folder):
    """Returns each block's events by kind, the earliest first."""
    found = collections.defaultdict(lambda: collections.defaultdict(list))
    for at, pid, kind, fields in sorted(events(folder)):
        if kind in ("publish", "seen", "agreed", "begin", "hashed", "shared", "indexed", "looked", "cross", "read"):
            found[fields[0]][kind].append((at, pid, *fields[1:]))
    return [b for b in found.values() if b["publish"] and b["cross"] and b["shared"] and b["publish"][0][0] > 0]

def blocks(folder):
    start, phases = start_of(folder), collections.defaultdict(list)
    for b in read_blocks(folder):
        published, (shared, pid) = b["publish"][0][0], b["shared"][0]
        own = lambda kind: max(e[0] for e in b[kind] if e[1] == pid and e[0] <= shared)
        matched = min([e[0] for e in b["looked"] if e[2] == "true"] or [b["cross"][0][0]])
        for span in filter(lambda span: within(span, published), SPANS):
            for name, seconds in {
                "published after it was due": published - (int(b["publish"][0][4]) / 1e6 - start), "seen": own("seen") - published,
                "waited for room": own("begin") - own("seen"), "fetched and hashed": own("hashed") - own("begin"),
                "agreed and shared": shared - own("hashed"), "sources matched": matched - shared, "cross-unsafe": b["cross"][0][0] - matched,
                "on a second validator": b["cross"][:2][-1][0] - b["cross"][0][0], "in all": b["cross"][0][0] - published,
                "hashed again": min([e[0] for e in b["read"] if e[1] != pid] or [200]) - shared,
            }.items():
                phases[name, span].append(1000 * seconds)
    print("", *SPANS, sep=" | ")
    for name in dict.fromkeys(name for name, _ in phases):
        print(name, *(quantiles(phases[name, span]) for span in SPANS), sep=" | ")
    for span in SPANS:
        streams = [f for at, _, kind, f in events(folder) if kind == "stream" and f[0] == "0" and within(span, at)]
        print(span, "share of a published block's stream spent on awaiting the agent:", round(sum(int(f[2]) for f in streams) / max(1, sum(int(f[1]) for f in streams)), 2))
    print("cascades:", *({k: round(c[k]) for k in ("at_s", "notice_ms", "told_ms", "stale_valid_ms", "resume_ms", "blocks")} for c in json.load(open(f"{folder}/report.json"))["cascades"]), sep="\n")

def limit(folder, micros):
    """Replays the run's own publications through one queue. A block that is on schedule has been hashed ahead."""
    found, free = sorted(read_blocks(folder), key=lambda b: b["publish"][0][0]), 0
    for b in found:
        at, rebuilt, logs = b["publish"][0][0], b["publish"][0][6] == "true", int(b["hashed"][0][2])
        free = max(free, at) + rebuilt * logs * float(micros) / 1e6 / ((12 if 111 <= at < 131 else 18) - 0.45)
        b["ideal"] = max(free, at + 0.03)
    print(sum(int(b["hashed"][0][2]) for b in found if b["publish"][0][0] < 180), "logs")
    for span in SPANS:
        print(span, quantiles([1000 * (b["ideal"] - b["publish"][0][0]) for b in found if within(span, b["publish"][0][0])], (0.5, 0.9, 0.99, 1)))
    for rewind in (21, 51, 81, 111, 141):
        some = [b for b in found if rewind <= b["publish"][0][0] < rewind + 10 and b["publish"][0][6] == "true"]
        since = lambda when: quantiles([1000 * (when(b) - rewind) for b in some])
        shares = {pid: [b["shared"][0][0] for b in some if b["shared"][0][1] == pid] for pid in sorted({b["shared"][0][1] for b in some})}
        print(rewind, len(some), "published", since(lambda b: b["publish"][0][0]), "| ideal", since(lambda b: b["ideal"]), "| cross-unsafe", since(lambda b: b["cross"][0][0]),
              "| each validator's blocks and last:", *(f"{len(times)} {max(times) - rewind:.1f}" for times in shares.values()))

def checks(folder):
    """One check in 256 was noted."""
    counted = [f for _, _, kind, f in events(folder) if kind == "check" and f[2] == "counted" and f[3] == "false"]
    for span in SPANS:
        some = sorted((f for f in counted if within(span, int(f[0]) / 1e6)), key=lambda f: int(f[1]))
        slowest = some[len(some) * 99 // 100:]
        print(span, "ms at 50, 90, 99 and 100%:", quantiles([int(f[1]) / 1000 for f in some], (0.5, 0.9, 0.99, 1)), "; before it was sent:", quantiles([int(f[6]) / 1000 for f in some], (0.5, 0.9, 0.99, 1)))
        kinds = collections.defaultdict(list)
        for f in slowest:
            kinds[f[7], f[8], "one attempt" if f[5] == "1" else "more"].append(f)
        for kind, fs in sorted(kinds.items(), key=lambda kv: -len(kv[1]))[:6]:
            print(f"  {len(fs) / len(slowest):4.0%}", *kind, "ms", quantiles([int(f[1]) / 1000 for f in fs]), "age", quantiles([int(f[10]) for f in fs]), dict(collections.Counter(f[9] for f in fs)))

def kernel_steps(folder):
    """Yields the second, its length, each processor's seconds by state, and each validator's threads' seconds."""
    start, rows = start_of(folder), [json.loads(line) for line in open(f"{folder}/kernel") if line.endswith("\n")]
    for (t0, cpus0, threads0), (t1, cpus1, threads1) in zip(rows, rows[1:]):
        yield (t0 - start, t1 - t0, [[(b - a) / 100 for a, b in zip(*pair)] for pair in zip(cpus0, cpus1)],
               {pid: [max(0, b - a) / 1e9 for a, b in zip(threads0[pid], now)] for pid, now in threads1.items() if pid in threads0})

def stacks(folder, prefix):
    for line in gzip.open(f"{folder}/stacks.gz", "rt"):
        if line.startswith(prefix):
            name, second, *stack, count = line.split()
            yield name, int(second), "".join(stack), int(count) / 49

# The first that is in a stack names it.
PARTS = {
    "disk": r"ext4|xfs_|_pwrite|_pread|do_preadv|do_fsync", "sockets": r"sock_(read|write)_iter|_sendmsg|_recvmsg|net_rx_action|do_epoll",
    "collector": r"gcBgMark|bgsweep|gcAssist|bgscav", "transfers": r"internal/transfers", "hashing": r"bulk\.\(\*queue\)\.work|bulk\.goLong",
    "matching": r"digest\.\(\*Digester\)\.decide", "checks": r"internal/check\.|checkstream|internal/rpc\.\(\*[cC]heck",
    "other calls": r"internal/rpc\.|fasthttp", "polls and gate": r"ingest/watch|ethrpc\.\(\*Node\)|websocket", "fetching": r"internal/ethrpc|agentlink",
    "planning": r"ingest/digest", "index": r"logindex", "agreed log": r"internal/(cluster|raftlog|safety|quorum|validator)",
    "peers": r"internal/peer|net/http|crypto/tls", "Go's scheduler": r"runtime\.(mcall|schedule|sysmon|morestack|mstart)", "other": "",
}

def cores(folder):
    """The validators have the last 18 processors."""
    table = collections.defaultdict(collections.Counter)
    for at, length, cpus, threads in kernel_steps(folder):
        for span in filter(lambda span: within(span, at), SPANS):
            user, nice, system, idle, iowait, irq, softirq, steal = map(sum, zip(*cpus[14:]))
            ran, waited, workers_ran, workers_waited = map(sum, zip([0] * 4, *threads.values()))
            for name, seconds in {
                "user": user + nice, "kernel": system + irq + softirq, "idle": idle, "idle, awaiting the disk": iowait, "stolen": steal,
                "workers running": workers_ran, "workers awaiting a core": workers_waited, "others running": ran, "others awaiting a core": waited,
                "simulator's and agents' idle": sum(c[3] for c in cpus[:14]),
            }.items():
                table[name][span] += seconds
    for _, second, stack, seconds in stacks(folder, "validator"):
        part = next(name for name, pattern in PARTS.items() if re.search(pattern, stack))
        for span in filter(lambda span: within(span, second), SPANS):
            table["of that, " + part][span] += seconds
    print("", *SPANS, sep=" | ")
    for name, row in table.items():
        print(name, *(f"{row[span] / sum(b - a for a, b in SPANS[span]):.2f}" for span in SPANS), sep=" | ")

def seconds(folder):
    """Each second: every validator's busy cores, the workers' cores by class, and how many second hashings wait."""
    busy, worked, last, waiting = collections.defaultdict(lambda: [0] * 6), collections.defaultdict(lambda: [0] * 4), {}, collections.Counter()
    for at, length, cpus, _ in kernel_steps(folder):
        for k, some in enumerate((cpus[14:20], cpus[20:26], cpus[26:], cpus[:5], cpus[5:14])):
            busy[at // 1][k] += sum(sum(c) - c[3] - c[4] for c in some) / max(sum(map(sum, some)), 1e-9) * len(some) * length
        busy[at // 1][5] += sum(c[7] for c in cpus)
    for at, pid, kind, f in events(folder):
        if kind == "workers":
            now = list(map(int, f))
            for k in range(4):
                worked[at // 1][k] += (now[k] - last.get(pid, now)[k]) / 1e6
            last[pid], waiting[at // 1] = now, max(waiting[at // 1], now[4] + now[5])
    published = collections.Counter(at // 1 for at, _, kind, _ in events(folder) if kind == "publish")
    for p in json.load(open(f"{folder}/report.json"))["timeline"]["checks"]:
        s = p["at_s"]
        print(int(s), *(f"{x:.1f}" for x in busy[s]), "|", *(f"{x:.1f}" for x in worked[s]), waiting[s], "|", published[s], *(round(p[k]) for k in ("p50", "p99", "wait_p99", "freshness_p99")))

def profile(folder, prefix, first, end, under=""):
    own, total, length = collections.Counter(), collections.Counter(), int(end) - int(first)
    for _, second, stack, seconds in stacks(folder, prefix):
        if int(first) <= second < int(end) and under in stack:
            calls = stack[stack.find(under):].replace("internal/", "").split(";")
            own[calls[-1]] += seconds
            for call in set(calls):
                total[call] += seconds
    for counts, most in ((own, 25), (total, int(os.getenv("MOST", 70)))):
        print(*(f"{seconds / length:.3f} {call}" for call, seconds in counts.most_common(most)), "", sep="\n")

if __name__ == "__main__":
    globals()[sys.argv[1]](*sys.argv[2:])
