#!/usr/bin/env python3
"""Asks about transfers while `meridian run` is under way: transfers-probe.py RUN_FOLDER SECONDS.

The workload must have a transaction for each log. Each delivery that a node shows must be listed for its source
transaction, unless the answer says that it is incomplete. See journal/transfers.md.
"""
import collections, json, os, random, sys, time, urllib.request

path = sys.argv[1] + "/endpoints.json"
while not os.path.exists(path):
    time.sleep(0.2)
endpoints = json.load(open(path))
nodes = {int(str(c["id"]), 0): c["rpc"].replace("ws:", "http:") for c in endpoints["chains"]}
validators = [v["rpc"] for v in endpoints["validators"]]


def call(url, method, *params):
    body = json.dumps({"jsonrpc": "2.0", "id": 1, "method": method, "params": params}).encode()
    request = urllib.request.Request(url, body, {"Content-Type": "application/json"})
    reply = json.load(urllib.request.urlopen(request, timeout=10))
    if "error" in reply:
        raise OSError(reply["error"]["message"][-40:])
    return reply["result"]


def follow_a_delivery():
    # Only the smallest chains' receipts are quick to read. Their sources are of any size.
    chain, belay = random.choice(list(nodes)[-4:]), random.choice(validators)
    block = call(nodes[chain], "eth_getBlockByNumber", "latest", False)
    receipts = call(nodes[chain], "eth_getBlockReceipts", block["parentHash"])
    receipt = random.choice([r for r in receipts if r["logs"] and r["logs"][0]["address"].endswith("0000022")])
    words = receipt["logs"][0]["data"][2:]
    _, number, index, _, source = (int(words[k : k + 64], 16) for k in range(0, 320, 64))
    sent = call(nodes[source], "eth_getBlockByNumber", hex(number), False)["transactions"][index]
    began = time.time()
    report = call(belay, "belay_transaction", hex(source), sent)
    took.append(round(1000 * (time.time() - began)))
    if report["status"] != "live":
        return report["status"]
    listed = any(d["transaction"] == receipt["transactionHash"] for d in report["messages"][0]["deliveries"])
    if report.get("incomplete"):
        return "incomplete"
    if listed:
        return "right"
    return "WRONG" if call(belay, "belay_block", hex(chain), block["parentHash"])["status"] == "live" else "undone"


outcomes, took, end = collections.Counter(), [], time.time() + float(sys.argv[2])
time.sleep(8)
while time.time() < end:
    try:
        outcomes[follow_a_delivery()] += 1
    except (OSError, IndexError, TypeError) as error:
        outcomes[str(error)] += 1
    time.sleep(0.5)
print(dict(outcomes), "ms:", sorted(took)[len(took) // 2 :][:1], max(took, default=0))
for url in validators:
    lines = urllib.request.urlopen(url + "/metrics").read().decode().splitlines()
    print([line[16:] for line in lines if line.startswith("belay_transfers")])
