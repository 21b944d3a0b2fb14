#!/usr/bin/env python3
"""Records and judges what Meridian's judge and the strict check leave out, beside a `meridian run`.

    agreed-recorder.py record DIR SECONDS    # waits for DIR/endpoints.json, and writes DIR.jsonl
    agreed-recorder.py judge DIR.jsonl       # also plants a lie for each rule, and fails unless that is caught

Its clients race to change a rebuild's record and the agreed settings, use credentials as those are revoked, and follow
streams of blocks. Each call goes to a validator drawn at random. It needs PyYAML, and shares no code with Belay.
"""
import base64, bisect, collections, copy, hashlib, hmac, http.client, json, os, random, sys, threading, time, urllib.parse

import yaml

LEVELS = ["local-unsafe", "cross-unsafe", "cross-safe", "finalized"]
REFUSALS = (-32011, -32012, -32602, 401)  # After any other error, a change may yet take effect.
FAR = 3_600_000  # abandon_after counts the changes of the settings, in seconds above this


def token(secret):
    b64 = lambda b: base64.urlsafe_b64encode(b).rstrip(b"=")
    text = b64(b'{"alg":"HS256","typ":"JWT"}') + b"." + b64(json.dumps({"iat": int(time.time())}).encode())
    return (text + b"." + b64(hmac.digest(secret, text, hashlib.sha256))).decode()


def seconds(text):
    total, digits = 0, ""
    for c in str(text or ""):
        total, digits = (total, digits + c) if c.isdigit() else (total + int(digits) * {"h": 3600, "m": 60, "s": 1}[c], "")
    return total


def record(folder, length):
    for _ in range(1200):
        if os.path.exists(folder + "/endpoints.json"):
            break
        time.sleep(0.2)
    ends = json.load(open(folder + "/endpoints.json"))
    root = bytes.fromhex(open(ends["jwt_secret_file"]).read().strip().removeprefix("0x"))
    validators, chains = ends["validators"], ends["chains"]
    voters = [v for v in validators if v["name"].startswith("validator")]
    out, lock, local, start = open(folder + ".jsonl", "w"), threading.Lock(), threading.local(), time.monotonic()

    def call(kind, at, url, method, *params, key=None, timeout=1.5, keep=lambda result: result, **facts):
        open_ones = local.__dict__.setdefault("connections", {})
        connection = open_ones.pop(url, None) or http.client.HTTPConnection(urllib.parse.urlsplit(url).netloc, timeout=timeout)
        headers = {"Content-Type": "application/json"} | ({"Authorization": "Bearer " + key} if key else {})
        line, result = dict(kind=kind, at=at, sent=time.monotonic() - start, **facts), None
        try:
            if connection.sock:
                connection.sock.settimeout(timeout)
            connection.request("POST", "/", json.dumps({"jsonrpc": "2.0", "id": 1, "method": method, "params": params}), headers)
            reply = connection.getresponse()
            body, open_ones[url] = reply.read(), connection
            error = {"code": reply.status} if reply.status != 200 else json.loads(body).get("error")
            result = None if error else json.loads(body)["result"]
            line |= dict(error=error["code"], why=error.get("message", "")[:160]) if error else dict(result=keep(result))
        except (OSError, http.client.HTTPException):
            connection.close()
            line["error"] = 0
        line["got"] = time.monotonic() - start
        with lock:
            out.write(json.dumps(line) + "\n")
        return result

    def public(kind, method, *params, **facts):
        v = random.choice(validators)
        return call(kind, v["name"], v["rpc"], method, *params, **facts)

    def admin(kind, method, *params, secret=root, **facts):
        v = random.choice(voters)
        return call(kind, v["name"], v["admin"], method, *params, key=token(secret), **facts)

    rebuilt, secrets, keys = chains[-1]["id"], [], []

    def read_record():
        return public("record", "belay_rebuildRecord", rebuilt)

    def change_record():
        if not keys and (issued := admin("key", "admin_issueKey", {"name": os.urandom(4).hex(), "chainID": rebuilt}, keep=bool)):
            keys.append(issued["key"])
        if seen := read_record():
            new = {"version": hex(int(seen["version"], 16) + 1), "stage": "closed", "writer": os.urandom(8).hex()}
            change = {"chainID": rebuilt, "after": seen["version"], "record": new}
            if keys and random.random() < 0.3:
                public("set-record", "belay_setRebuildRecord", change, key=keys[0], new=new)
            else:
                admin("set-record", "admin_setRebuildRecord", change, new=new)

    def summary(settings):
        text = yaml.safe_load(settings["yaml"])
        names = sorted(a["name"] for a in text.get("admins", []))
        return {"version": hex(max(0, seconds(text.get("abandon_after")) - FAR)), "writer": ",".join(names)}

    def read_settings():
        return admin("settings", "admin_settings", keep=summary)

    def change_settings():
        """Adds a credential, revokes the oldest, and now and then gives a replica another URL."""
        if not (seen := read_settings()):
            return
        text, secret = yaml.safe_load(seen["yaml"]), os.urandom(32)
        name = "passing-" + os.urandom(4).hex()
        gone = [a["name"] for a in text["admins"] if a["name"].startswith("passing-")][:-2]
        text["admins"] = [a for a in text["admins"] if a["name"] not in gone] + [{"name": name, "role": "read", "secret": secret.hex()}]
        text["abandon_after"] = f"{max(FAR, seconds(text.get('abandon_after'))) + 1}s"
        nodes = random.choice(text["chains"])["nodes"]
        if len(nodes) > 2 and os.environ.get("CHANGE_NODES") and random.random() < 0.25:
            url = urllib.parse.urlsplit(nodes[-1])
            nodes[-1] = f"{url.scheme}://{url.netloc}/?{name}"
        edited = {"yaml": yaml.safe_dump(text)}
        secrets.append((name, secret))
        admin("set-settings", "admin_applySettings", edited, timeout=4, new=summary(edited), revokes=gone)

    def use_secret():
        if secrets:
            name, secret = random.choice(secrets[-14:])
            admin("use", "admin_keys", secret=secret, keep=bool, name=name)

    def follower(chain, level):
        held = []

        def step():
            if not held:
                report = public("start", "belay_block", chain["id"], "finalized", keep=bool)
                held.extend([report["block"]] if report and report.get("block") else [])
                return
            request = {"chainID": chain["id"], "minLevel": level, "after": held[0]}
            for event in public("page", "belay_blocks", request, **request) or []:
                held[0] = event["block"] if event["type"] == "apply" else event["to"]

        return step

    told = [0]

    def read_notices():
        for notice in public("notices", "belay_notices", hex(told[0]), timeout=0.3) or []:
            told[0] = max(told[0], int(notice["number"], 16))

    def repeat(step, pause):
        while time.monotonic() < start + length:
            step()
            time.sleep(random.uniform(0, 2 * pause))

    followed = chains[:3]
    work = [(change_record, 0.1)] * 4 + [(read_record, 0.03)] * 4 + [(change_settings, 1)] * 2 + [(read_settings, 0.4)] * 2
    work += [(use_secret, 0.05)] * 4 + [(read_notices, 0.02)] * 2 + [(follower(c, level), 0.1) for c in followed for level in LEVELS]
    threads = [threading.Thread(target=repeat, args=w) for w in work]
    [t.start() for t in threads], [t.join() for t in threads]
    for chain in followed:
        number, brief = "latest", lambda b: b and {k: b[k] for k in ("number", "hash")}
        while (b := call("truth", "", chain["rpc"], "eth_getBlockByNumber", number, False, keep=brief, chainID=chain["id"])) and int(b["number"], 16):
            number = hex(int(b["number"], 16) - 1)
            if int(b["timestamp"], 16) < time.time() - length - 200:
                break
    out.close()


def judge(lines):
    rules = collections.defaultdict(lambda: [0, []])
    of = lambda kind: sorted((l for l in lines if l["kind"] == kind), key=lambda l: l["got"])
    done = lambda kind: [l for l in of(kind) if "result" in l]
    number = lambda block: int(block["number"], 16)

    def expect(rule, holds, line):
        rules[rule][0] += 1
        rules[rule][1] += [] if holds else [line]

    for kind in "record", "settings":
        value = lambda l: (int((l.get("new") or l["result"])["version"], 16), (l.get("new") or l["result"]).get("writer"))
        changes, seen = {value(l): l for l in of("set-" + kind)}, sorted(done(kind) + done("set-" + kind), key=lambda l: l["got"])
        times, highest, first = [], [0], {}
        for l in seen:
            version, writer = value(l)
            expect(kind + ": one value for each version", first.setdefault(version, writer) == writer, l)
            known = highest[bisect.bisect_left(times, l["sent"])]
            expect(kind + ": nothing older than what anyone had been told", version > known if "new" in l else version >= known, l)
            if version and "new" not in l:
                change = changes.get((version, writer))
                expect(kind + ": only what was sent, and not refused", change and change["sent"] < l["got"] and change.get("error") not in REFUSALS, l)
            times.append(l["got"]), highest.append(max(highest[-1], version))

    made = {l["result"]["writer"] for l in done("settings")} | {l["new"]["writer"] for l in done("set-settings")}
    revoked = {name: l["got"] for l in reversed(done("set-settings")) for name in l["revokes"]}
    refused = {name for l in of("set-settings") if l.get("error") in REFUSALS for name in l["new"]["writer"].split(",")}
    refused -= {name for names in made for name in names.split(",")} | {n for l in of("set-settings") if l.get("error") not in REFUSALS for n in l["new"]["writer"].split(",")}
    for l in of("use"):
        if l["sent"] > revoked.get(l["name"], 1e9) or l["name"] in refused:
            expect("a credential that was revoked or refused is not obeyed", "result" not in l, l)

    notices = {}
    for l in done("notices"):
        for n in l["result"]:
            notices.setdefault(n["number"], (l["got"], n))
    truth = {(l["chainID"], number(l["result"])): l["result"]["hash"] for l in done("truth") if l["result"]}
    falls = [(got, n, f) for got, n in notices.values() for f in n["chains"]]
    last, end = {}, max(l["got"] for l in of("page"))
    for l in of("page"):
        chain, level, cursor = l["chainID"], l["minLevel"], l["after"]
        expect("stream: a cursor has a place", l.get("error") != -32010, l)
        for e in l.get("result") or []:
            if e["type"] == "apply":
                expect("stream: no gap", e["parentHash"] == cursor["hash"] and number(e["block"]) == number(cursor) + 1, l)
                canonical = truth.get((chain, number(e["block"]))) == e["block"]["hash"]
                if level in LEVELS[2:]:
                    expect("stream: a cross-safe or finalized block is canonical", canonical, l)
                undone = any(got < l["sent"] and f["chainID"] == chain and e["block"] in (f["firstReplaced"], f["lastReplaced"]) for got, _, f in falls)
                expect("stream: no block that a notice had undone", canonical or not undone, l)
                cursor = e["block"]
            else:
                named = [f for _, n, f in falls if n["number"] == e.get("notice") and f["chainID"] == chain]
                fell = any(f["new"][level] and number(f["new"][level]) < number(cursor) for f in named)
                expect("stream: an undo has its notice, and is not final", level != "finalized" and fell and number(e["to"]) < number(cursor), l)
                cursor = e["to"]
        if "result" in l:
            last[chain, level] = l | {"cursor": cursor}
    for (chain, level), l in last.items():
        head = max(n for c, n in truth if c == chain)
        level_of_truth = truth.get((chain, number(l["cursor"]))) == l["cursor"]["hash"]
        expect("stream: it ends on the chain", level_of_truth and l["got"] > end - 3 and (level in LEVELS[2:] or number(l["cursor"]) >= head - 3), l)
    return rules


def lies(lines):
    """Each changes a copy of the record, and names the rule that must catch it."""
    def last(kind, holds=lambda l: True):
        return lambda ls: [l for l in ls if l["kind"] == kind and "result" in l and holds(l)][-1]

    def page(kind, level):
        return last("page", lambda l: l["minLevel"] == level and l["result"] and l["result"][0]["type"] == kind)

    for kind in "record", "settings":
        yield kind + ": one value", lambda ls: last("set-" + kind)(ls)["new"].update(version="0x1")
        yield kind + ": nothing older", lambda ls: last(kind)(ls)["result"].update(version="0x1")
        yield kind + ": only what", lambda ls: last(kind)(ls)["result"].update(writer="nobody")
    yield "a credential", lambda ls: last("use")(ls).update(name=next(l for l in ls if l.get("revokes") and "result" in l)["revokes"][0])
    yield "stream: a cursor", lambda ls: last("page")(ls).update(error=-32010)
    yield "stream: no gap", lambda ls: page("apply", "cross-unsafe")(ls)["result"][0].update(parentHash="0x0")
    yield "stream: a cross-safe", lambda ls: page("apply", "cross-safe")(ls)["result"][0]["block"].update(hash="0x0")
    yield "stream: an undo", lambda ls: page("undo", "cross-unsafe")(ls)["result"][0].update(notice="0x0")
    yield "stream: no block", lambda ls: [l.update(got=0) for l in ls if l["kind"] == "notices"]
    yield "stream: it ends", lambda ls: [l["result"].update(hash="0x0") for l in ls if l["kind"] == "truth" and l.get("result")]


if sys.argv[1] == "record":
    record(sys.argv[2], float(sys.argv[3]))
else:
    lines, failed = [json.loads(l) for l in open(sys.argv[2])], False
    print(dict(sorted(collections.Counter(f"{l['kind']} {l.get('error', 'ok')}" for l in lines).items())))
    found = judge(lines)
    for rule, (examined, broken) in sorted(found.items()):
        print(f"{examined:7} {len(broken):5}  {rule}", *(f"\n      {str(l)[:600]}" for l in broken[:3]))
        failed |= bool(broken)
    for rule, lie in lies(lines):
        falsified = copy.deepcopy(lines)
        lie(falsified)
        if not any(name.startswith(rule) and len(broken) > len(found[name][1]) for name, (_, broken) in judge(falsified).items()):
            failed = not print("A planted lie was missed:", rule)
    sys.exit(failed)
